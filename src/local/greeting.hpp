// All that crosses client.sock: the daemon's greeting, which carries descriptors, and then a byte
// from the process whenever the daemon must look at its mailbox.
#pragma once

#include <optional>

#include "base/descriptor.hpp"

namespace pset {

constexpr std::string_view kClientSocket = "client.sock";
constexpr char kDoorbell = '\a';

// An eventfd that is never read. Any number of edge-triggered epolls hear each ring.
[[nodiscard]] Result<Descriptor> create_bell();
void ring_bell(int bell);

template <class File>
struct Greeting {
  File board;
  File common_bell;  // rung for all of the node's processes
  File mailbox;
  File own_bell;
};

[[nodiscard]] Result<> send_greeting(int socket, const Greeting<int>& greeting);
// Nothing if it has not come yet. PSET_BAD_ARGUMENT if the daemon is of another version.
[[nodiscard]] Result<std::optional<Greeting<Descriptor>>> receive_greeting(int socket);

}  // namespace pset
