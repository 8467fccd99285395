#include "directory/process_table.hpp"

#include <algorithm>

namespace pset {
namespace {

void append_ids(std::vector<ProcessId>& ids, WordNumber word, uint64_t bits) {
  for (; bits != 0; bits &= bits - 1) ids.push_back(id_at(word, std::countr_zero(bits)));
}

uint64_t bit_of(ProcessId id) { return uint64_t{1} << place_in_word(id); }

}  // namespace

template <class Visit>
void ProcessTable::for_each_origin(WordNumber word, uint64_t bits, Visit visit) const {
  const uint64_t starts = records_.origins.starts(word);
  while (bits != 0) {
    const uint32_t from = std::countr_zero(bits);
    const uint32_t to = std::countr_zero((starts | ~bits) & ~bits_below(from + 1));
    visit(records_.origins.get(id_at(word, from)), bits_between(from, to));
    bits &= ~bits_below(to);
  }
}

Result<> ProcessTable::check_free(ProcessId first, uint32_t count) const {
  bool free = first.value != 0 && uint64_t{first.value} + count - 1 <= kMaxProcessId;
  ProcessId taken = first;
  for_each_word(first, count, [&](WordNumber word, uint32_t from, uint32_t to) {
    const uint64_t used = records_.states.get(word).used() & bits_between(from, to);
    if (used != 0 && std::exchange(free, false)) taken = id_at(word, std::countr_zero(used));
  });
  if (free) return {};
  return fail(PSET_BAD_ARGUMENT, "the process id {} is not free", taken.value);
}

bool ProcessTable::are_live(const Run& ids) const {
  const uint32_t neighbours = ids.stride == 1 ? ids.count : 1;
  uint64_t others = 0;
  for (uint32_t position = 0; position < ids.count; position += neighbours) {
    for_each_word(ProcessId(ids.at(position)), neighbours,
                  [&](WordNumber word, uint32_t from, uint32_t to) {
                    others |= bits_between(from, to) & ~records_.states.get(word).live();
                  });
  }
  return others == 0;
}

Result<> ProcessTable::attach(const Cohort& cohort) {
  if (cohort.node.value >= kMaxNodes) {
    return fail(PSET_BAD_ARGUMENT, "there is no node {}", cohort.node.value);
  }
  if (Result<> free = check_free(cohort.first, cohort.count); !free) return free;
  records_.origins.assign(
      cohort.first, cohort.count,
      {cohort.node, cohort.label.launch, cohort.label.rank - cohort.first.value});
  for_each_word(cohort.first, cohort.count, [&](WordNumber word, uint32_t from, uint32_t to) {
    States& states = records_.states[word];
    states.attached |= bits_between(from, to);
    if (cohort.spare) states.spare |= bits_between(from, to);
    count_in(cohort.node, word, to - from);
  });
  highest_ = std::max(highest_, cohort.process(cohort.count - 1));
  if (cohort.spare) spare_count_ += cohort.count;
  return {};
}

void ProcessTable::count_in(NodeId node, WordNumber word, uint32_t count) {
  Tenants& tenants = tenants_[node];
  const auto next = std::ranges::lower_bound(tenants.words, word);
  if (next == tenants.words.end() || *next != word) tenants.words.insert(next, word);
  tenants.live += count;
  live_count_ += count;
}

Result<> ProcessTable::depart(ProcessId id, Cause cause) {
  if (cause > kLastCause) return fail(PSET_BAD_ARGUMENT, "a departure has an unknown cause");
  const bool live = is_live(id);
  if (!live && cause != Cause::kNeverCame) {
    return fail(PSET_BAD_ARGUMENT, "process {} departs but is not in the job", id.value);
  }
  if (Result<> free = live ? Result<>() : check_free(id, 1); !free) return free;
  if (is_spare(id)) --spare_count_;
  States& states = records_.states[word_of(id)];
  states.gone |= bit_of(id);
  states.spare &= ~bit_of(id);
  if (records_.causes.get(id) != cause) records_.causes.assign(id, 1, cause);
  highest_ = std::max(highest_, id);
  if (!live) return {};

  --live_count_;
  const NodeId node = records_.origins.get(id).node;
  Tenants& tenants = tenants_[node];
  if (--tenants.live == 0) {
    tenants = {};
  } else if (tenants.words.size() > size_t{2} * tenants.live) {
    std::erase_if(tenants.words, [&](WordNumber word) { return live_bits_on(node, word) == 0; });
  }
  return {};
}

Result<> ProcessTable::enlist(ProcessId spare) {
  if (!is_spare(spare)) return fail(PSET_BAD_ARGUMENT, "process {} is not a spare", spare.value);
  records_.states[word_of(spare)].spare &= ~bit_of(spare);
  --spare_count_;
  return {};
}

Result<> ProcessTable::release(ProcessId member) {
  if (!is_live(member) || is_spare(member)) {
    return fail(PSET_BAD_ARGUMENT, "process {} can't become a spare", member.value);
  }
  records_.states[word_of(member)].spare |= bit_of(member);
  ++spare_count_;
  return {};
}

std::optional<ProcessRecord> ProcessTable::find(ProcessId id) const {
  const States& found = states(id);
  if (!has(found.attached, id)) return std::nullopt;
  const Origin origin = records_.origins.get(id);
  return ProcessRecord{origin.node,
                       {origin.launch, origin.rank_less_id + id.value},
                       has(found.live(), id),
                       has(found.spare, id)};
}

uint64_t ProcessTable::live_bits_on(NodeId node, WordNumber word) const {
  uint64_t own = 0;
  for_each_origin(word, records_.states.get(word).live(), [&](const Origin& origin, uint64_t bits) {
    if (origin.node == node) own |= bits;
  });
  return own;
}

std::vector<ProcessId> ProcessTable::live_on(NodeId node) const {
  std::vector<ProcessId> ids;
  for (const WordNumber word : tenants_.get(node).words) {
    append_ids(ids, word, live_bits_on(node, word));
  }
  return ids;
}

std::vector<ProcessId> ProcessTable::spares() const {
  std::vector<ProcessId> ids;
  ids.reserve(spare_count_);
  for (WordNumber word; ids.size() < spare_count_; word = word.next()) {
    append_ids(ids, word, records_.states.get(word).spare);
  }
  return ids;
}

// Spares mostly have the highest ids, so the walk begins there.
void ProcessTable::for_each_spare_run(const std::function<void(const Run&)>& visit) const {
  uint32_t left = spare_count_;
  for (WordNumber word = word_of(highest_); left > 0; --word.value) {
    for_each_origin(word, records_.states.get(word).spare, [&](const Origin&, uint64_t bits) {
      const auto count = static_cast<uint32_t>(std::popcount(bits));
      visit({id_at(word, std::countr_zero(bits)).value, count});
      left -= count;
    });
  }
}

void ProcessTable::for_each_cohort(const std::function<void(const Cohort&)>& visit) const {
  records_.states.for_each([&](WordNumber word, const States& states) {
    for_each_origin(word, states.attached, [&](const Origin& origin, uint64_t bits) {
      const ProcessId first = id_at(word, std::countr_zero(bits));
      visit({.first = first,
             .label = {origin.launch, origin.rank_less_id + first.value},
             .node = origin.node,
             .count = static_cast<uint8_t>(std::popcount(bits))});
    });
  });
}

bool ProcessTable::Encoded::valid() const {
  bool in_range = (states.get(WordNumber()).used() & 1) == 0;
  states.for_each([&](WordNumber word, const States& /*states*/) {
    in_range = in_range && word <= word_of(ProcessId(kMaxProcessId));
  });
  return in_range;
}

ProcessTable ProcessTable::decoded(Encoded encoded) {
  ProcessTable table;
  table.records_ = std::move(encoded);
  table.records_.states.for_each([&](WordNumber word, const States& states) {
    table.highest_ = id_at(word, std::bit_width(states.used()) - 1);
    table.spare_count_ += std::popcount(states.spare);
    table.for_each_origin(word, states.live(), [&](const Origin& origin, uint64_t bits) {
      table.count_in(origin.node, word, std::popcount(bits));
    });
  });
  return table;
}

}  // namespace pset
