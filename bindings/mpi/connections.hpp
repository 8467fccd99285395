// Nothing passes over TCP to or from a rank that has failed. An evicted one may be alive, and would
// get buffers that the program has taken back; a silent one would keep its socket open for ever.
#pragma once

#include <cstdint>
#include <vector>

#include "deadline.hpp"

namespace pset::mpi {

constexpr int kUnreachable = -12;  // OPAL_ERR_UNREACH

// For a rank of MPI_COMM_WORLD that has just been marked as failed.
void disconnect(int rank);

// Whether that is the TCP connection to such a rank, and nothing more can come from it.
bool is_closed_for_good(void* endpoint);
// Frees the buffers that Open MPI leaves on the closed connections of those ranks.
void free_closed_connections();

// Over TCP. Nothing else shows that a long one-sided transfer is moving.
uint64_t fragments_received();
// From now on `hook` runs after each of those, on the thread that has taken it in.
void call_after_each_fragment(void (*hook)());

// These ranks have just met with us, so they live, and their nodes and ours are on the network. A
// connection to one of them that is silent now, and stays so at TCP's next try, is therefore
// broken.
void doubt_silent_connections(const std::vector<int>& members);
// A node that is silent to all is evicted well within `limit`. So a connection that stays
// unanswered for that long, all of it after `excused_until`, is in the same doubt. Call it a few
// times a second.
void doubt_mute_connections(Clock::time_point excused_until, Timeout limit);
// For when a send over such a connection keeps us from the meeting: this node has been in touch
// since then, and no member has been evicted. One that has fallen silent since is broken. If
// it was silent by `excused_until`, as under a hold, a later try must have gone unanswered too.
void break_connections_silent_after(Clock::time_point in_touch_since,
                                    Clock::time_point excused_until);
// Makes the peers of such connections dead to this process. Call it a few times a second.
void fail_silent_connections();

}  // namespace pset::mpi
