// A log on a memory disk, and the entries that tests put in it.
#pragma once

#include <initializer_list>
#include <vector>

#include "agreement/log.hpp"

namespace pset::test {

constexpr JobId kJob(77);
constexpr Time kStart(std::chrono::seconds(100));

inline Address address_of(uint32_t seat) { return Address(1000 + seat); }
inline Incarnation first_incarnation_of(uint32_t seat) { return Incarnation(500 + seat); }

inline Bitmap seats(std::initializer_list<uint32_t> numbers) {
  Bitmap bitmap;
  for (const uint32_t number : numbers) bitmap.set(NodeId(number));
  return bitmap;
}

inline NewSeat new_seat(uint32_t seat) {
  return {{address_of(seat), fmt::format("node{}", seat), fmt::format("rack{}", seat / 13)},
          first_incarnation_of(seat)};
}

inline EntryPointer entry(uint64_t term, std::optional<RosterChange> change = std::nullopt) {
  return std::make_shared<const Entry>(Entry{
      .term = Term(term), .roster = change ? std::make_shared<RosterChange>(*change) : nullptr});
}

inline EntryPointer genesis(uint32_t size, uint32_t fanout = 16) {
  auto roster = std::make_shared<RosterChange>();
  for (uint32_t seat = 0; seat < size; ++seat) roster->added.push_back(new_seat(seat));
  return std::make_shared<const Entry>(
      Entry{.genesis = Genesis{kJob, {.fanout = fanout}}, .roster = roster});
}

inline Roster roster_of(uint32_t size) { return Roster().changed(*genesis(size)->roster); }

inline Bitmap first_seats(uint32_t count) { return roster_of(count).voters(); }

class MemoryDisk : public LogReader {
 public:
  Result<EntryPointer> read(Index index) override { return entries_.at(index.value - 1); }

  void sync(Log& log) {
    while (const auto write = log.take_write(kStart)) {
      entries_.resize(write->first.value - 1);
      entries_.insert(entries_.end(), write->entries.begin(), write->entries.end());
      state_ = {write->term, write->readable, write->commit, Index(entries_.size())};
      state_.enlisted = write->enlisted;
      log.write_finished();
    }
  }

  Log open(uint32_t seat, Incarnation incarnation) {
    return {Membership(address_of(seat), incarnation, {}), state_, *this};
  }

  // The log of a daemon that `pset init` found.
  Log found(uint32_t seat, const EntryPointer& first) {
    Log log = open(seat, first_incarnation_of(seat));
    log.append(first);
    sync(log);
    return log;
  }

 private:
  std::vector<EntryPointer> entries_;
  Recovered state_;
};

}  // namespace pset::test
