// What the library's other calls owe to a rank's checkpoints.
#pragma once

#include <cstdint>

namespace pset {

// Whether a thread is blocked in a call about checkpoints, which is a sign of life like any other.
[[nodiscard]] bool is_asking_launcher();

// With the MPI library a rank's leave ends its world, and a seal that is not committed is lost with
// the world. So this waits until the seal is settled, for at most the timeout and the launcher's
// --grace. It returns at once in a process that has sealed nothing.
void settle_last_seal(int64_t timeout_ms);

}  // namespace pset
