// The PMI-1 and PMI-2 wire protocols, which MPICH and its relatives speak, for one node's ranks of
// one world. Requests in, replies out.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <unordered_map>

#include "inject/common/pmi2_message.hpp"
#include "launch/pmi/server_events.hpp"
#include "launch/policy/world.hpp"

namespace pset::launch {

class PmiServer {
 public:
  // MPICH 5 cuts its addresses into values of this size, and asks for each.
  static constexpr size_t kMaxValueBytes = 65536;
  // PMI-2's limit. MVAPICH2 takes a larger offer on trust, and loses what does not fit its buffer.
  static constexpr size_t kShortValueBytes = 1024;
  static constexpr size_t kMaxRequestBytes = kMaxValueBytes + 1024;

  using Replies = std::map<uint32_t, std::string>;  // by rank

  struct Answer {
    std::string reply;  // empty if there is none yet
    std::optional<ProtocolEvent> event;
    bool is_in_barrier = false;
    Replies late_replies;  // to earlier requests
  };

  // `world` must outlive it.
  explicit PmiServer(const World& world);

  // The size of the first request in `bytes`, once all of it is there.
  [[nodiscard]] static std::optional<size_t> whole_request_in(std::string_view bytes);
  [[nodiscard]] Answer serve(const LocalRank& rank, std::string_view request);
  // What one node gave to a fence. The bytes must outlive the server.
  void learn(std::string_view part);
  // Once the oldest fence is over.
  [[nodiscard]] Replies leave_barrier();
  // If that fence only answered other nodes' sessions, this node's ranks enter the next at once.
  [[nodiscard]] std::optional<FenceEntered> take_full_barrier();
  // Whether a rank waits for what can no longer come, now that so many others have exited.
  [[nodiscard]] bool waits_in_vain(size_t exited) const;

 private:
  struct Spawn {
    std::string so_far;
    std::string total;
  };

  // A wrapper may run several programs in turn, and each has node attributes of its own.
  using NodeKey = std::pair<uint32_t, std::string>;

  [[nodiscard]] Answer serve_v1(const LocalRank& rank, std::string_view line);
  [[nodiscard]] Answer serve_v2(const LocalRank& rank, const Pmi2Message& request);
  [[nodiscard]] std::optional<std::string> job_value(std::string_view key) const;
  [[nodiscard]] Answer get_node_value(uint32_t rank, const Pmi2Message& request);
  [[nodiscard]] Answer put_node_value(uint32_t putter, const Pmi2Message& request);

  // False if a fence could not carry it.
  [[nodiscard]] bool put(std::string_view key, std::string_view value);
  [[nodiscard]] std::optional<std::string_view> get(std::string_view key) const;
  [[nodiscard]] Answer enter_barrier(uint32_t rank, std::string reply);

  const World& world_;
  std::unordered_map<std::string_view, std::string_view> values_;
  std::deque<std::string> own_;       // holds this node's part of values_
  std::string unshared_;              // "KEY VALUE\n" for each put since the last fence
  std::map<uint32_t, Spawn> spawns_;  // by rank
  Replies in_barrier_;
  std::deque<Replies> in_fences_;
  bool will_all_wait_ = false;
  size_t waiting_ = 0;  // of the world's ranks, those that say in the oldest fence that they will

  size_t asking_ = 0;  // of the world's ranks in the oldest fence, by the parts so far
  std::map<uint32_t, uint32_t> turns_;          // how many programs each rank has finalized
  std::map<NodeKey, std::string> node_values_;  // which no fence carries
  std::multimap<NodeKey, std::pair<uint32_t, Pmi2Message>> awaited_;  // ranks' requests for one
};

}  // namespace pset::launch
