// The PMI-1 wire protocol, which MPICH and its relatives speak, for one node's ranks of one world.
// Lines in, lines out.
#pragma once

#include <deque>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <unordered_map>

#include "launch/protocol_events.hpp"
#include "launch/world.hpp"

namespace pset::launch {

class PmiServer {
 public:
  // MPICH 5 cuts its addresses into values of this size, and asks for each.
  static constexpr size_t kMaxValueBytes = 65536;
  static constexpr size_t kMaxLineBytes = kMaxValueBytes + 1024;
  // For each rank, once a fence is over.
  static constexpr std::string_view kBarrierOut = "cmd=barrier_out rc=0\n";

  struct Answer {
    std::string reply;  // with its newline; empty if there is none yet
    std::optional<ProtocolEvent> event;
  };

  // `world` must outlive it.
  explicit PmiServer(const World& world);

  [[nodiscard]] Answer serve(const LocalRank& rank, std::string_view line);
  // What one node gave to a fence. The bytes must outlive the server.
  void learn(std::string_view part);

 private:
  [[nodiscard]] std::string put(std::string_view line);
  [[nodiscard]] std::string get(std::string_view key) const;
  [[nodiscard]] std::optional<ProtocolEvent> enter_barrier(uint32_t rank);

  const World& world_;
  std::unordered_map<std::string_view, std::string_view> values_;
  std::deque<std::string> own_;  // holds this node's part of values_
  std::string unshared_;         // "KEY VALUE\n" for each put since the last fence
  std::set<uint32_t> in_barrier_;
};

}  // namespace pset::launch
