#include "directory/attached.hpp"

#include <algorithm>
#include <utility>

#include "base/fixed.hpp"

namespace pset {
namespace {

constexpr size_t kRequestBytes = sizeof(RequestId::value);

// Gives the numbers of a column in turn.
class Cursor {
 public:
  explicit Cursor(const Runs& column) : run_(column.data()) {}

  [[nodiscard]] uint32_t number() const { return run_->at(position_); }
  // How many numbers from here on are sure to go up by `stride`.
  [[nodiscard]] uint32_t steady(int32_t stride) const {
    return run_->stride == stride ? run_->count - position_ : 1;
  }
  // No more than steady().
  void skip(uint32_t count) {
    position_ += count;
    if (position_ < run_->count) return;
    ++run_;
    position_ = 0;
  }

 private:
  const Run* run_;
  uint32_t position_ = 0;
};

// No cohort's ids or ranks wrap around, since no Run's may.
bool carries_on(const Cohort& cohort, const Cohort& one) {
  return one.first == cohort.process(cohort.count) && one.node == cohort.node &&
         one.spare == cohort.spare && one.label == cohort.label_of(one.first) &&
         cohort.count + one.count <= Cohort::kMostProcesses && one.first != ProcessId() &&
         one.label.rank != 0;
}

// For a stride of 0 or 1. After three of its numbers the column's last run has that stride.
void append_run(Runs& column, Run run) {
  const uint32_t singly = std::min(run.count, 3U);
  for (uint32_t position = 0; position < singly; ++position) append(column, run.at(position));
  column.back().count += run.count - singly;
}

uint64_t sum_of(const Runs& column) {
  uint64_t sum = 0;
  for (const Run& run : column)
    sum += (uint64_t{run.first} + run.at(run.count - 1)) * run.count / 2;
  return sum;
}

}  // namespace

Attachments::Table Attachments::Table::of(const Attachments& rows) {
  Table table{.contacts = rows.contacts_};
  for (const Cohort& cohort : rows.cohorts_) {
    append_run(table.processes, {cohort.first.value, cohort.count, 1});
    append_run(table.nodes, {cohort.node.value, cohort.count, 0});
    append_run(table.launches, {cohort.label.launch, cohort.count, 0});
    append_run(table.ranks, {cohort.label.rank, cohort.count, 1});
    append_run(table.spares, {cohort.spare ? 1U : 0U, cohort.count, 0});
  }
  uint32_t row = 0;
  for (; row < rows.contact_ends_.size(); ++row)
    pset::append(table.contact_sizes, rows.contact(row).size());
  if (const uint32_t bare = rows.size() - row; bare != 0)
    append_run(table.contact_sizes, {0, bare, 0});
  row = 0;
  for (const auto& [base, end_row] : rows.bases_) {
    while (row < end_row) {
      const uint32_t count = std::min<size_t>(end_row - row, Cohort::kMostProcesses);
      append_fixed(table.requests, base);
      pset::append(table.sharers, count);
      row += count;
    }
  }
  return table;
}

// The limit on sharers keeps a few bytes from standing for millions of rows.
bool Attachments::Table::valid() const {
  for (const Run& run : sharers) {
    const auto [least, most] = std::minmax({run.first, run.at(run.count - 1)});
    if (least == 0 || most > Cohort::kMostProcesses) return false;
  }
  const uint64_t rows = sharers.empty() ? length(processes) : sum_of(sharers);
  for (const Runs* column : {&processes, &nodes, &launches, &ranks, &contact_sizes, &spares}) {
    if (length(*column) != rows) return false;
  }
  return (sharers.empty() ? rows : length(sharers)) * kRequestBytes == requests.size() &&
         sum_of(contact_sizes) == contacts.size();
}

Attachments::Attachments(std::initializer_list<Attached> rows) {
  for (const Attached& row : rows) push_back(row);
}

void Attachments::push_back(const Attached& row, uint32_t followers,
                            std::span<const std::string> contacts) {
  add_to_cohorts(
      {row.process, row.label, row.node, static_cast<uint8_t>(1 + followers), row.spare});
  note_contact(size(), row.contact.size());
  contacts_ += row.contact;
  for (size_t follower = 0; follower < contacts.size(); ++follower) {
    note_contact(size() + 1 + follower, contacts[follower].size());
    contacts_ += contacts[follower];
  }
  add_rows(row.request.value - row.label.rank, 1 + followers);
}

void Attachments::append(const Attachments& more) {
  for (const Cohort& cohort : more.cohorts_) add_to_cohorts(cohort);
  for (size_t row = 0; row < more.contact_ends_.size(); ++row)
    note_contact(size() + row, more.contact(row).size());
  contacts_ += more.contacts_;
  const size_t first = size();
  for (const auto& [base, end_row] : more.bases_) add_rows(base, first + end_row - size());
}

void Attachments::push_back(const Table& table) {
  Cursor processes(table.processes);
  Cursor nodes(table.nodes);
  Cursor launches(table.launches);
  Cursor ranks(table.ranks);
  Cursor spares(table.spares);
  const size_t first = size();
  size_t offset = 0;
  const auto next = [&] {
    return load_fixed<uint64_t>(table.requests, std::exchange(offset, offset + kRequestBytes));
  };
  if (table.sharers.empty())
    for_each_number(table.ranks, [&](uint32_t rank) { add_rows(next() - rank, 1); });
  for_each_number(table.sharers, [&](uint32_t count) { add_rows(next(), count); });
  for (size_t row = first; row < size();) {
    const uint32_t count = std::min({processes.steady(1), nodes.steady(0), launches.steady(0),
                                     ranks.steady(1), spares.steady(0), Cohort::kMostProcesses});
    add_to_cohorts({.first = ProcessId(processes.number()),
                    .label = {launches.number(), ranks.number()},
                    .node = NodeId(nodes.number()),
                    .count = static_cast<uint8_t>(count),
                    .spare = spares.number() != 0});
    for (Cursor* column : {&processes, &nodes, &launches, &ranks, &spares}) column->skip(count);
    row += count;
  }
  if (table.contacts.empty()) return;
  size_t row = first;
  for_each_number(table.contact_sizes, [&](uint32_t size) { note_contact(row++, size); });
  contacts_ += table.contacts;
}

inline void Attachments::add_to_cohorts(const Cohort& one) {
  if (cohorts_.empty() || !carries_on(cohorts_.back(), one)) return cohorts_.push_back(one);
  cohorts_.back().count += one.count;
}

inline void Attachments::note_contact(size_t row, size_t size) {
  if (size == 0) return;
  const size_t begin = contact_ends_.empty() ? 0 : contact_ends_.back();
  contact_ends_.resize(row, begin);
  contact_ends_.push_back(begin + size);
}

void Attachments::add_rows(uint64_t base, size_t count) {
  if (bases_.empty() || bases_.back().number != base) bases_.push_back({base, size()});
  bases_.back().end_row += count;
}

RequestId Attachments::request(size_t row, Label label) const {
  return RequestId(std::ranges::upper_bound(bases_, row, {}, &Base::end_row)->number + label.rank);
}

bool Attachments::has(RequestId request) const {
  const auto is_near = [&](const Base& base) { return request.value - base.number <= UINT32_MAX; };
  if (std::ranges::none_of(bases_, is_near)) return false;
  bool found = false;
  for_each_on(any_node, [&](const Cohort& cohort, ProcessId process, size_t row) {
    found = found || this->request(row, cohort.label_of(process)) == request;
  });
  return found;
}

}  // namespace pset
