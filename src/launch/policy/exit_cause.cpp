#include "launch/policy/exit_cause.hpp"

#include <csignal>

#include "launch/policy/world.hpp"
#include "os/spawn.hpp"

namespace pset::launch {
namespace {

using Kind = Ending::Kind;

// A packed ending has the sign bit, and then its kind, its rank and its status.
constexpr int kStatusBits = 32;
constexpr int kRankBits = 23;
static_assert(kMaxWorldSize <= 1U << kRankBits);
constexpr int kTimeBits = 56;  // of an order; enough for microseconds since 1970

// Logs up to format 5 have a value above 0: precedence, 28 bits of time, rank, kind and status.
Ending unpack_format_5(uint64_t rest) {
  constexpr uint64_t kDisconnectedPrecedence = 4;
  const auto take = [&](int bits) { return std::exchange(rest, rest >> bits) % (1U << bits); };
  Ending ending;
  ending.status = static_cast<int32_t>(take(8));
  ending.kind = static_cast<Kind>(take(4));
  ending.rank = take(20);
  take(28);
  if (ending.kind == Kind::kAborted && rest == kDisconnectedPrecedence)
    ending.kind = Kind::kDisconnected;
  return ending;
}

// A rank's peers may notice that it was killed, and abort, before its own launcher does. So a kill
// comes before every failure whatever the clocks say, and so does a version that made launchers
// kill their ranks. SIGABRT and SIGPIPE are what those peers may die of, so they are ordered by
// time like exits. Nothing else explains that the program is gone.
int64_t precedence(const Ending& ending) {
  switch (ending.kind) {
    case Kind::kOutOfTouch:
      return 0;
    case Kind::kSignalled:
      return ending.status == status_for(SIGABRT) || ending.status == status_for(SIGPIPE) ? 3 : 1;
    case Kind::kFrozen:
    case Kind::kStoppedFirst:
    case Kind::kServerLost:
      return 1;
    case Kind::kHung:
    case Kind::kRestarted:
    case Kind::kOvertaken:
    case Kind::kPortTaken:
      return 2;
    case Kind::kExited:
      return ending.program_gone ? 1 : 3;
    case Kind::kDisconnected:  // any other failure explains it
      return 4;
    case Kind::kSuperseded:
      return 5;
    case Kind::kFinished:
      return ending.status != 0 ? 6 : 7;
    case Kind::kAbsent:
      return 8;
    default:
      return 3;
  }
}

}  // namespace

bool Ending::is_crash() const {
  return (kind >= Kind::kSignalled && kind <= Kind::kServerLost) || kind == Kind::kVanished ||
         kind == Kind::kDisconnected || is_hang();
}

bool Ending::is_failure() const {
  return (kind >= Kind::kAborted && kind <= Kind::kTooMuchData) || kind == Kind::kNoInput;
}

bool Ending::lacks_program() const {
  return kind == Kind::kExited && (status == kCannotExecute || status == kNotFound);
}

std::string Ending::describe() const {
  switch (kind) {
    case Kind::kSignalled:
    case Kind::kExited:
      return Exit{.status = status, .killed = kind == Kind::kSignalled}.describe();
    case Kind::kFrozen:
      return "was frozen";
    case Kind::kServerLost:
      return "lost its PMIx server, or its files in /dev/shm";
    case Kind::kVanished:
      return "was killed, behind a wrapper that does not show by which signal";
    case Kind::kDisconnected:
      return "lost a connection to another rank";
    case Kind::kAborted:
      return fmt::format("called MPI_Abort with status {}", status);
    case Kind::kUnfinalized:
      return "exited without calling MPI_Finalize";
    case Kind::kNoInit:
      return "exited without calling MPI_Init, where other ranks wait for it";
    case Kind::kSingleton:
      return "has an MPI library that never called the launcher, as in a world of size 1: the "
             "library must speak PMI-1 or PMIx, Open MPI needs pset-pmix beside pset, a wrapper "
             "must pass on the environment, and a static MPI_Init must come within --init-limit";
    case Kind::kOtherMpi:
      return "has another kind of MPI library than other ranks";
    case Kind::kTooMuchData:
      return "gave more to MPI's start-up exchange than a fence can carry";
    case Kind::kOutOfTouch:
      return "was out of touch";
    case Kind::kStoppedFirst:
      return "stopped first in a hang";
    case Kind::kStuck:
      return "hung, and did not come to pset_mpi_rebuild";
    case Kind::kPortTaken:
      return "was given a PSET_ROOT_PORT that another program had";
    case Kind::kNoInput:
      return "could not be given its input";
    default:
      return "did not fail";
  }
}

std::string Ending::explain(std::string_view culprit) const {
  return kind == Kind::kHung ? "the world hung" : fmt::format("{} {}", culprit, describe());
}

int Ending::exit_status() const {
  return std::max(status & 0xff, status != 0 || is_failure() ? 1 : 0);
}

int64_t Ending::order() const {
  const int64_t time = std::clamp<int64_t>(wall_time.count(), 0, (int64_t{1} << kTimeBits) - 1);
  return INT64_MIN + (precedence(*this) << kTimeBits) + time;
}

int64_t Ending::pack() const {
  const int64_t high = static_cast<int64_t>(kind) << kRankBits | rank % kMaxWorldSize;
  return INT64_MIN | high << kStatusBits | static_cast<uint32_t>(status);
}

Ending Ending::unpack(int64_t value) {
  if (value >= 0) return unpack_format_5(value);
  const auto high = static_cast<uint32_t>((value & INT64_MAX) >> kStatusBits);
  return {static_cast<Kind>(high >> kRankBits), high % (1U << kRankBits),
          static_cast<int32_t>(value)};
}

std::string name_rank(uint32_t rank, std::span<const Place> places, uint32_t node) {
  constexpr size_t kAmpleBytes = 200;
  std::string text;
  for (const Place& place : places) {
    if (text.size() <= kAmpleBytes) text += fmt::format("{}/{}, ", place.set, place.rank);
  }
  return fmt::format("rank {} ({}on node {})", rank, text, node);
}

}  // namespace pset::launch
