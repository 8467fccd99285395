#include "agreement/entry.hpp"

namespace pset {

Result<> Settings::check() const {
  using namespace std::chrono_literals;
  const auto within = [](Duration value, Duration least) { return value >= least && value <= 24h; };
  if (!within(node_timeout, 200ms)) {
    return fail(PSET_BAD_ARGUMENT, "the node timeout must be from 200ms to 24h");
  }
  if (!within(election_timeout, 80ms)) {
    return fail(PSET_BAD_ARGUMENT, "the election timeout must be from 80ms to 24h");
  }
  if (!within(process_timeout, 100ms)) {
    return fail(PSET_BAD_ARGUMENT, "the process timeout must be from 100ms to 24h");
  }
  if (!within(burst_quiet, 0s) || !within(burst_limit, burst_quiet)) {
    return fail(PSET_BAD_ARGUMENT, "a burst's quiet time must be from 0 to its limit, at most 24h");
  }
  if (retire_after < 1s || retire_after > 24h * 365) {
    return fail(PSET_BAD_ARGUMENT,
                "the time before a dead node is retired must be from 1s to 8760h");
  }
  if (arp_wait && !within(*arp_wait, 0s)) {
    return fail(PSET_BAD_ARGUMENT, "the wait for ARP must be from 0 to 24h");
  }
  if (fanout < 2 || fanout > 64) return fail(PSET_BAD_ARGUMENT, "the fan-out must be from 2 to 64");
  return {};
}

size_t weight_of(const Entry& entry) {
  const size_t seats =
      entry.roster ? entry.roster->added.size() + entry.roster->admitted.size() : 0;
  const size_t stages = entry.stages ? entry.stages->size() : 0;
  return sizeof entry + entry.batch.size() + stages + seats * sizeof(NewSeat);
}

}  // namespace pset
