// Joins the fences' machine to DIR/fence.sock, the daemons' links and the directory.
#pragma once

#include <map>

#include "daemon/local_connection.hpp"
#include "fence/machine.hpp"
#include "node/node.hpp"
#include "wire/transport.hpp"

namespace pset {

class FenceServer final : private fence::Surroundings {
 public:
  // `node` must outlive the server.
  FenceServer(uv_loop_t* loop, const Node& node);

  // Call it before the first step(), and again for a socket that replaces this one.
  void listen(Descriptor listener);

  // False if the message is not a fence's.
  [[nodiscard]] bool receive(Time now, Address from, std::string_view body);
  // Does a bounded amount of work. Call it after the node's messages have gone out, before each
  // poll, and no later than deadline().
  void step(Time now, Transport& transport);
  [[nodiscard]] Time deadline() const;
  // Some launcher has entered a fence, and its ranks may want another, as in MPI_Finalize.
  [[nodiscard]] bool is_in_use() const { return !connections_.empty(); }
  [[nodiscard]] bool owes_result() const { return machine_.owes_result(); }

 private:
  struct Connection {
    Descriptor socket;
    std::optional<ReadWatch> watch;
  };
  // The last version of a set that has entered a fence.
  struct Placed {
    SetPointer set;
    bool is_parting = false;  // one of its launchers has left in order
  };

  [[nodiscard]] bool is_superseded(const SetName& set) const override;
  [[nodiscard]] bool has_ended(const SetName& set) const override;
  [[nodiscard]] Result<std::optional<fence::Place>> place_in(const SetName& set) const override;
  [[nodiscard]] Result<std::shared_ptr<fence::Store>> new_store() override;
  [[nodiscard]] Digest digest_of(std::string_view packet) const override;
  [[nodiscard]] bool repair_looms(Time now) const override;

  [[nodiscard]] Placed* find_placed(const SetName& set) const;
  [[nodiscard]] bool is_parting(const SetName& set) const;
  void send(Time now, std::vector<fence::Send> sends);

  void watch_listener(Time now);
  void accept();
  [[nodiscard]] Result<> read(fence::ClientId client, int socket);
  void deliver(const fence::Delivery& delivery);
  void hang_up(fence::ClientId client, const Error& error);

  uv_loop_t* loop_;
  const Node& node_;
  Transport* transport_ = nullptr;  // from the first step, which comes before any message
  // Results that the machine has let go of. Freeing one takes a while, so it waits its turn.
  std::vector<Descriptor> spent_;
  Time free_at_;
  mutable std::map<std::string, Placed> placed_;  // by the set's name
  fence::Machine machine_{*this};
  Descriptor listener_;
  std::optional<ReadWatch> listening_;
  Time listen_at_;  // kNever while it listens
  std::map<fence::ClientId, Connection> connections_;
  std::vector<fence::ClientId> readable_;
  fence::ClientId last_client_;
};

}  // namespace pset
