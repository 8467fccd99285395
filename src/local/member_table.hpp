// What pset_describe() says of each process, in memory that one daemon writes and its processes
// read without a lock. All zeros is an empty table.
//
// Neighbours on one node share a record. Records go into a ring, so a job of any age fits: when it
// is full the oldest give way, and those of live processes are written again.
#pragma once

#include <atomic>
#include <bit>
#include <cstring>
#include <optional>

#include "directory/process_table.hpp"
#include "local/ring.hpp"

namespace pset {

// Ids in a row, of which all or none are known. Known ones have one node and launch, and ranks that
// rise by one. Only the first may have a contact.
struct MemberRun {
  std::optional<pset_member_info> first;
  uint32_t count = 1;
};

template <size_t Bytes>
class MemberTable {
 public:
  // `contact_of(uint32_t member)` gives a string_view. Ids that the table has already are skipped.
  template <class ContactOf>
  void add(const Cohort& cohort, ContactOf contact_of, const ProcessTable& processes);
  [[nodiscard]] std::optional<pset_member_info> describe(ProcessId process) const {
    return describe_run(process).first;
  }
  // One that begins there. It need not be the longest.
  [[nodiscard]] MemberRun describe_run(ProcessId process) const;

 private:
  static constexpr uint32_t kGroupIds = 32;
  static constexpr size_t kBuckets = size_t{1} << 17;

  // Some ids of one group. If any has a contact, each one's follows, after a byte for its length.
  struct Record {
    uint32_t members = 0;  // a bit for each id
    uint32_t group = 0;
    uint32_t node : 20 = 0;
    uint32_t contact_bytes : 12 = 0;
    uint32_t launch = 0;
    uint32_t rank_less_id = 0;  // may wrap
    uint32_t back = 0;          // to the record before it in its bucket; 0 if there is none

    [[nodiscard]] size_t size() const { return sizeof(Record) + (contact_bytes + 3U) / 4 * 4; }
    [[nodiscard]] auto origin() const { return std::tuple(group, +node, launch, rank_less_id); }
  };
  static constexpr size_t kLongestRecord = sizeof(Record) + kGroupIds * (PSET_MAX_CONTACT + 4);
  static_assert(kMaxNodes <= 1U << 20 && kLongestRecord < 1U << 12 && Bytes % 4 == 0);

 public:
  // Live processes must never fill the ring.
  static constexpr size_t kMostLive = Bytes / (sizeof(Record) + PSET_MAX_CONTACT + 4) * 3 / 4;

 private:
  // Calls `visit(uint64_t position, const Record&)` for the records of a group, newest first.
  template <class Visit>
  void walk(uint32_t group, Visit visit) const;
  [[nodiscard]] Record read(uint64_t position) const;
  [[nodiscard]] std::string contact_in(uint64_t position, const Record& record,
                                       uint32_t place) const;
  // Of the record's members, those with a contact.
  [[nodiscard]] uint32_t with_contacts(uint64_t position, const Record& record) const;
  template <class ContactAt>
  [[nodiscard]] static std::string list_contacts(uint32_t members, ContactAt contact_at);
  void append(Record record, std::string_view contacts);
  void make_room(const ProcessTable& processes);

  std::atomic<uint64_t> oldest_;  // the bytes before it may have been overwritten
  uint64_t end_;
  std::atomic<uint64_t> newest_[kBuckets];  // one more than a record's position, or 0
  alignas(4) Ring<Bytes> records_;
};

template <size_t Bytes>
template <class ContactOf>
void MemberTable<Bytes>::add(const Cohort& cohort, ContactOf contact_of,
                             const ProcessTable& processes) {
  for (uint32_t done = 0; done < cohort.count;) {
    const uint32_t id = cohort.process(done).value;
    const uint32_t from = id % kGroupIds;
    const uint32_t count = std::min(cohort.count - done, kGroupIds - from);
    Record fresh{.members = static_cast<uint32_t>(bits_between(from, from + count)),
                 .group = id / kGroupIds,
                 .node = cohort.node.value,
                 .launch = cohort.label.launch,
                 .rank_less_id = cohort.label.rank - cohort.first.value};
    std::optional<uint64_t> alike;
    walk(fresh.group, [&](uint64_t position, const Record& record) {
      fresh.members &= ~record.members;
      if (record.origin() == fresh.origin() && record.contact_bytes == 0) alike = position;
    });
    const std::string contacts = list_contacts(
        fresh.members, [&](uint32_t place) { return contact_of(done + place - from); });
    if (alike && contacts.empty()) {
      auto* members = reinterpret_cast<uint32_t*>(records_.bytes + *alike % Bytes);
      std::atomic_ref(*members).fetch_or(fresh.members, std::memory_order_release);
    } else if (fresh.members != 0) {
      make_room(processes);
      append(fresh, contacts);
    }
    done += count;
  }
}

template <size_t Bytes>
MemberRun MemberTable<Bytes>::describe_run(ProcessId process) const {
  const uint32_t place = process.value % kGroupIds;
  for (;;) {
    const uint64_t oldest = oldest_.load(std::memory_order_acquire);
    std::optional<pset_member_info> info;
    uint32_t alike = UINT32_MAX;
    walk(process.value / kGroupIds, [&](uint64_t position, const Record& record) {
      if (info) return;
      alike &= ~record.members;
      if ((record.members >> place & 1) == 0) return;
      info = {record.node, record.launch, record.rank_less_id + process.value};
      contact_in(position, record, place).copy(info->contact, PSET_MAX_CONTACT);
      alike = record.members & ~with_contacts(position, record);
    });
    std::atomic_thread_fence(std::memory_order_acquire);
    if (oldest_.load(std::memory_order_relaxed) == oldest)
      return {info, static_cast<uint32_t>(std::countr_one(alike >> place | 1))};
  }
}

template <size_t Bytes>
template <class Visit>
void MemberTable<Bytes>::walk(uint32_t group, Visit visit) const {
  const uint64_t oldest = oldest_.load(std::memory_order_acquire);
  for (uint64_t after = newest_[group % kBuckets].load(std::memory_order_acquire);
       after > oldest;) {
    const Record record = read(after - 1);
    if (record.group == group) visit(after - 1, record);
    after = record.back == 0 || record.back > after ? 0 : after - record.back;
  }
}

template <size_t Bytes>
auto MemberTable<Bytes>::read(uint64_t position) const -> Record {
  Record record;
  records_.read(position, &record, sizeof record);
  return record;
}

template <size_t Bytes>
std::string MemberTable<Bytes>::contact_in(uint64_t position, const Record& record,
                                           uint32_t place) const {
  std::string contact;
  if (record.contact_bytes == 0) return contact;
  position += sizeof record;
  const auto length = [&] { return static_cast<uint8_t>(records_.bytes[position % Bytes]); };
  for (int before = std::popcount(record.members & bits_below(place)); before > 0; --before) {
    position += 1 + length();
  }
  records_.append_to(contact, position + 1, length());
  return contact;
}

template <size_t Bytes>
uint32_t MemberTable<Bytes>::with_contacts(uint64_t position, const Record& record) const {
  uint32_t found = 0;
  position += sizeof record;
  for (uint32_t rest = record.contact_bytes == 0 ? 0 : record.members; rest != 0;
       rest &= rest - 1) {
    const auto length = static_cast<uint8_t>(records_.bytes[position % Bytes]);
    if (length != 0) found |= 1U << std::countr_zero(rest);
    position += 1 + length;
  }
  return found;
}

// Empty if none of them has one.
template <size_t Bytes>
template <class ContactAt>
std::string MemberTable<Bytes>::list_contacts(uint32_t members, ContactAt contact_at) {
  std::string list;
  size_t bare = 0;  // members since the last that had one
  for (; members != 0; members &= members - 1) {
    const auto contact = contact_at(std::countr_zero(members));
    bare += contact.empty() ? 1 : 0;
    if (contact.empty()) continue;
    const size_t size = std::min<size_t>(contact.size(), PSET_MAX_CONTACT);
    list.append(std::exchange(bare, 0), '\0')
        .append(1, static_cast<char>(size))
        .append(contact, 0, size);
  }
  if (!list.empty()) list.append(bare, '\0');
  return list;
}

template <size_t Bytes>
void MemberTable<Bytes>::append(Record record, std::string_view contacts) {
  std::atomic<uint64_t>& newest = newest_[record.group % kBuckets];
  const uint64_t after = newest.load(std::memory_order_relaxed);
  record.back = after > oldest_.load(std::memory_order_relaxed) ? end_ + 1 - after : 0;
  record.contact_bytes = contacts.size();
  records_.write(end_, {reinterpret_cast<const char*>(&record), sizeof record});
  records_.write(end_ + sizeof record, contacts);
  newest.store(end_ + 1, std::memory_order_release);
  end_ += record.size();
}

// Leaves room for a new record, and after that for one more, so that a live process's new record
// can be written before its old one goes.
template <size_t Bytes>
void MemberTable<Bytes>::make_room(const ProcessTable& processes) {
  while (end_ - oldest_.load(std::memory_order_relaxed) > Bytes - 2 * kLongestRecord) {
    const uint64_t oldest = oldest_.load(std::memory_order_relaxed);
    const Record old = read(oldest);
    Record live = old;
    for (uint32_t place = 0; place < kGroupIds; ++place) {
      if (!processes.is_live(ProcessId(old.group * kGroupIds + place))) {
        live.members &= ~(1U << place);
      }
    }
    if (live.members != 0) {
      append(live, list_contacts(live.members,
                                 [&](uint32_t place) { return contact_in(oldest, old, place); }));
    }
    oldest_.fetch_add(old.size());
    // A reader that sees those bytes overwritten must also see that they had been given up.
    std::atomic_thread_fence(std::memory_order_release);
  }
}

}  // namespace pset
