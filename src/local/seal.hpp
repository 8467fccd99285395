// What a rank asks of its launcher to seal a checkpoint. $PSET_KEEP is a folder that is named after
// the rank, and the socket lies beside it. A connection carries one request, ended by closing that
// direction, and then one reply.
#pragma once

#include <string>

#include "base/codec.hpp"
#include "base/descriptor.hpp"

namespace pset::seal {

constexpr const char* kSocketName = "seal.sock";

struct Request {
  uint32_t rank = 0;
  int64_t number = 0;
  PSET_FIELDS(rank, number)
};

// The defaults are what a launcher that hangs up has said.
struct Reply {
  pset_status status = PSET_SUPERSEDED;
  std::string message = "this rank's world is over";
  PSET_FIELDS(status, message)
};

// Sends a short message, and closes that direction. A peer that has gone is no error.
void send_last(const Descriptor& socket, std::string_view bytes);
// All that the peer sends. It gives up when `stop` is readable, if that is a descriptor.
[[nodiscard]] std::string receive_all(const Descriptor& socket, int stop = -1);

}  // namespace pset::seal
