#include "directory/attached.hpp"

#include <algorithm>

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

bool carries_on(const Cohort& cohort, const Cohort& one) {
  return one.first == cohort.process(cohort.count) && one.node == cohort.node &&
         one.spare == cohort.spare && one.label == cohort.label_of(one.first) &&
         cohort.count + one.count <= Cohort::kMostProcesses;
}

}  // namespace

Attachments::Table Attachments::Table::of(const Attachments& rows) {
  Table table{.contacts = rows.contacts_};
  rows.for_each_on(any_node, [&](const Cohort& cohort, ProcessId process, size_t row) {
    append_fixed(table.requests, rows.requests_[row].value);
    append(table.processes, process.value);
    append(table.nodes, cohort.node.value);
    append(table.launches, cohort.label.launch);
    append(table.ranks, cohort.label_of(process).rank);
    append(table.contact_sizes, rows.contact(row).size());
    append(table.spares, cohort.spare ? 1 : 0);
  });
  return table;
}

bool Attachments::Table::valid() const {
  for (const Runs* column : {&processes, &nodes, &launches, &ranks, &contact_sizes, &spares}) {
    if (length(*column) * kRequestBytes != requests.size()) return false;
  }
  uint64_t contact_bytes = 0;
  for (const Run& run : contact_sizes) {
    contact_bytes += (uint64_t{run.first} + run.at(run.count - 1)) * run.count / 2;
  }
  return contact_bytes == contacts.size();
}

Attachments::Attachments(std::initializer_list<Attached> rows) {
  for (const Attached& row : rows) push_back(row);
}

void Attachments::push_back(const Attached& row) {
  add_to_cohorts({.first = row.process, .label = row.label, .node = row.node, .spare = row.spare});
  note_contact(size(), row.contact.size());
  contacts_ += row.contact;
  requests_.push_back(row.request);
}

void Attachments::push_back(const Table& table) {
  Cursor processes(table.processes);
  Cursor nodes(table.nodes);
  Cursor launches(table.launches);
  Cursor ranks(table.ranks);
  Cursor spares(table.spares);
  const size_t first = size();
  requests_.resize(first + table.requests.size() / kRequestBytes);
  for (size_t row = first; row < size(); ++row) {
    requests_[row] = RequestId(load_fixed<uint64_t>(table.requests, (row - first) * kRequestBytes));
  }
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

std::string_view Attachments::contact(size_t row) const {
  if (row >= contact_ends_.size()) return {};
  const size_t begin = row == 0 ? 0 : contact_ends_[row - 1];
  return std::string_view(contacts_).substr(begin, contact_ends_[row] - begin);
}

}  // namespace pset
