// Waits on a word of shared memory. std::atomic's own don't reach across processes.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <climits>
#include <cstdint>
#include <ctime>

namespace pset::bench {

using Word = std::atomic<uint32_t>;

// May return early.
inline void wait_while(Word& word, uint32_t value, const timespec* patience = nullptr) {
  ::syscall(SYS_futex, &word, FUTEX_WAIT, value, patience);
}

inline void wake_all(Word& word) { ::syscall(SYS_futex, &word, FUTEX_WAKE, INT_MAX); }

inline void wait_until(Word& word, uint32_t least) {
  for (uint32_t seen = word; seen < least; seen = word) wait_while(word, seen);
}

}  // namespace pset::bench
