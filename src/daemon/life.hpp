// One incarnation of a daemon: a Node, joined to its log, its links and its processes. A failed
// write ends it, and nothing of it is used by the next.
#pragma once

#include "daemon/local_server.hpp"
#include "daemon/log_writer.hpp"
#include "daemon/logger.hpp"
#include "daemon/operations.hpp"
#include "daemon/options.hpp"
#include "wire/prober.hpp"
#include "wire/transport.hpp"

namespace pset {

class Life final : private Transport::Receiver {
 public:
  // All must outlive the incarnation.
  struct Surroundings {
    uv_loop_t* loop;
    const DaemonOptions& options;
    Logger& logger;
    admin::Counters& counters;
  };

  // `resume_at` is as in DurableLog::Options.
  [[nodiscard]] static Result<std::unique_ptr<Life>> begin(const Surroundings& around,
                                                           std::optional<uint64_t> resume_at);
  ~Life() override;

  // Runs the node and carries out its effects. Call it before each poll, and no later than
  // deadline(). It fails if the log could not be written; the incarnation must then be dropped.
  [[nodiscard]] Result<> step(Time now);
  [[nodiscard]] Time deadline() const;

  // Why the node wants the daemon to exit, if it does.
  [[nodiscard]] const std::optional<Error>& verdict() const { return verdict_; }
  // From now on step() only finishes the sends and the write under way, and records the commits.
  void halt();
  [[nodiscard]] bool quiet() const { return !writer_.busy() && transport_->drained(); }

  [[nodiscard]] Node& node() { return node_; }
  [[nodiscard]] Operations& operations() { return operations_; }
  [[nodiscard]] uint64_t synced_bytes() { return writer_.log().synced_bytes(); }

 private:
  Life(const Surroundings& around, std::unique_ptr<DurableLog> log);

  void on_message(Time now, Address from, std::string_view body) override;
  void on_link_lost(Time now, Address peer) override;
  void on_bad_input(Address from, const Error& error) override;

  void on_probed(const Prober::Answer& answer);

  [[nodiscard]] Result<> collect_write(Time now);
  void flush_node(Time now);
  void send(Time now, const std::vector<Send>& sends);

  Surroundings around_;
  LogWriter writer_;
  Node node_;
  Operations operations_{node_};
  std::unique_ptr<Transport> transport_;
  Prober prober_;
  std::unique_ptr<LocalServer> local_;
  std::string body_;  // of the message being sent
  std::optional<Error> verdict_;
  bool halted_ = false;
  bool news_ = false;  // the node has had an event since its last flush
};

}  // namespace pset
