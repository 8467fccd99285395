// All that crosses client.sock: the daemon's greeting, which carries descriptors. After that the
// socket only tells each end that the other has gone.
#pragma once

#include <optional>

#include "base/descriptor.hpp"

namespace pset {

constexpr std::string_view kClientSocket = "client.sock";

// An eventfd. Any number of edge-triggered epolls hear each ring, and need never read it.
[[nodiscard]] Result<Descriptor> create_bell();
void ring_bell(int bell);
// For a poll that is not edge-triggered.
void silence_bell(int bell);

template <class File>
struct Greeting {
  File board;
  File common_bell;  // rung for all of the node's processes
  File mailbox;
  File own_bell;
  File doorbell;  // the process rings it when the daemon must look at the mailbox
};

[[nodiscard]] Result<> send_greeting(int socket, const Greeting<int>& greeting);
// Nothing if it has not come yet. PSET_BAD_ARGUMENT if the daemon is of another version.
[[nodiscard]] Result<std::optional<Greeting<Descriptor>>> receive_greeting(int socket);

}  // namespace pset
