// The distinct integer types, and time.
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <functional>

namespace pset {

// An integer that converts to nothing by itself. Zero means "none" unless its type says otherwise.
template <class Tag, class Integer>
struct Tagged {
  Integer value = 0;

  constexpr Tagged() = default;
  constexpr explicit Tagged(Integer number) : value(number) {}
  constexpr auto operator<=>(const Tagged&) const = default;
  [[nodiscard]] constexpr Tagged next() const { return Tagged(value + 1); }
  [[nodiscard]] constexpr Tagged previous() const { return Tagged(value - 1); }
};

using JobId = Tagged<struct JobTag, uint64_t>;                // random
using Incarnation = Tagged<struct IncarnationTag, uint64_t>;  // random: one start of one daemon
using Term = Tagged<struct TermTag, uint64_t>;                // one candidacy
using Index = Tagged<struct IndexTag, uint64_t>;              // a place in the log, from 1
using Epoch = Tagged<struct EpochTag, uint64_t>;              // a change to the sets, from 1
using Version = Tagged<struct VersionTag, uint64_t>;          // of one name, from 1
using NodeId = Tagged<struct NodeTag, uint32_t>;              // a seat in the roster, from 0
using ProcessId = Tagged<struct ProcessTag, uint32_t>;        // from 1; 0 is a vacant rank
using RequestId = Tagged<struct RequestTag, uint64_t>;        // random
using Ticket = Tagged<struct TicketTag, uint64_t>;            // one ask for 'latest', from 1
using Address = Tagged<struct AddressTag, uint64_t>;          // IPv4 address << 16 | port

constexpr uint32_t kMaxHosts = 1U << 16;            // in a list
constexpr uint32_t kMaxNodes = 1U << 20;            // seats ever given out in one job
constexpr uint32_t kMaxProcesses = 1U << 22;        // in a list, and in a job at one time
constexpr uint32_t kMaxProcessId = (1U << 30) - 1;  // no id is given twice in one job

// The state machines never read a clock: they are told the time.
using Duration = std::chrono::microseconds;
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;
constexpr Time kNever = Time::max();

}  // namespace pset

template <class Tag, class Integer>
struct std::hash<pset::Tagged<Tag, Integer>> {
  size_t operator()(pset::Tagged<Tag, Integer> number) const noexcept { return number.value; }
};
