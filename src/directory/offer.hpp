// A standing offer: some processes count as having come, with no value, to the first meeting on
// every version of a name that has them as members. It travels as an Arrival for no version, and
// like one it is not logged: daemons repeat it to each coordinator.
#pragma once

#include "directory/request.hpp"

namespace pset {

[[nodiscard]] inline Arrival make_offer(std::string name, Runs processes) {
  return {.set = {std::move(name)}, .processes = std::move(processes)};
}

[[nodiscard]] inline bool is_offer(const Arrival& arrival) {
  return arrival.set.version == Version() && !arrival.set.name.empty();
}

// The word that some processes, whatever arrivals and offers of theirs stand, have waited at no
// meeting for the whole meeting limit. It travels as an Arrival for no name, again and again for as
// long as it is true.
[[nodiscard]] inline Arrival make_truancy(Runs processes) {
  return {.processes = std::move(processes)};
}

[[nodiscard]] inline bool is_truancy(const Arrival& arrival) {
  return arrival.set.name.empty() && arrival.meeting == 0;
}

// A daemon's word that its processes can't come to an open meeting, since it lacks entries before
// that. It is repeated too.
[[nodiscard]] inline Arrival make_excuse(Runs processes) {
  return {.meeting = 1, .processes = std::move(processes)};
}

[[nodiscard]] inline bool is_excuse(const Arrival& arrival) {
  return arrival.set.name.empty() && arrival.meeting != 0;
}

// The word that some processes wait for a version that only other processes can bring: they sleep
// in pset_wait as members of this one, which has a vacancy, or they rebuild on it and it has no
// member. It travels as an Arrival for no meeting, this often for as long as it is true.
// It has a value if one of those waits has a timeout, since that process may then go on by itself.
constexpr Duration kVigilInterval = std::chrono::seconds(1);
[[nodiscard]] inline Arrival make_vigil(SetName set, Runs processes, bool may_wake) {
  return {std::move(set), 0, std::move(processes), may_wake ? 0 : PSET_NO_VALUE};
}

[[nodiscard]] inline bool is_vigil(const Arrival& arrival) {
  return arrival.set.version != Version() && arrival.meeting == 0;
}

}  // namespace pset
