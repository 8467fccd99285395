// What a rank asks of its launcher to seal a checkpoint, to wait for one or to reject one.
// $PSET_KEEP is a folder that is named after the rank, and the socket lies beside it. A connection
// carries one request, ended by closing that direction, and then one reply.
#pragma once

#include <string>

#include "base/codec.hpp"
#include "base/descriptor.hpp"

namespace pset::seal {

constexpr const char* kSocketName = "seal.sock";

enum class Verb : uint8_t { kSeal, kAwaitMemory, kAwaitDisk, kReject, kLeave };

struct Request {
  uint32_t rank = 0;
  int64_t number = 0;
  Verb verb = Verb::kSeal;
  int64_t timeout_ms = PSET_FOREVER;  // of a wait
  std::string reason;                 // for a rejection
  PSET_FIELDS(rank, number, verb, timeout_ms, reason)
};

// The defaults are what a launcher that hangs up has said.
struct Reply {
  pset_status status = PSET_SUPERSEDED;
  std::string message = "this rank's world is over";
  int64_t reached = PSET_NO_VALUE;  // by a wait
  PSET_FIELDS(status, message, reached)
};

// Sends a short message, and closes that direction. A peer that has gone is no error.
void send_last(const Descriptor& socket, std::string_view bytes);
// All that the peer sends. It gives up when `stop` is readable, if that is a descriptor.
[[nodiscard]] std::string receive_all(const Descriptor& socket, int stop = -1);

}  // namespace pset::seal
