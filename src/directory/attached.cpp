#include "directory/attached.hpp"

#include "base/fixed.hpp"

namespace pset {
namespace {

constexpr size_t kRequestBytes = sizeof(RequestId::value);

// Gives the numbers of a column in turn.
class Cursor {
 public:
  explicit Cursor(const Runs& column) : run_(column.data()) {}

  uint32_t next() {
    const uint32_t number = run_->at(position_);
    if (++position_ == run_->count) {
      ++run_;
      position_ = 0;
    }
    return number;
  }

 private:
  const Run* run_;
  uint32_t position_ = 0;
};

bool carries_on(const Cohort& cohort, const Cohort& one) {
  return one.first == cohort.process(cohort.count) && one.node == cohort.node &&
         one.spare == cohort.spare && one.label == cohort.label_of(one.first) &&
         cohort.count < Cohort::kMostProcesses;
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
  for_each_number(contact_sizes, [&](uint32_t size) { contact_bytes += size; });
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
  Cursor contact_sizes(table.contact_sizes);
  Cursor spares(table.spares);
  const size_t first = size();
  requests_.resize(first + table.requests.size() / kRequestBytes);
  for (size_t row = first; row < size(); ++row) {
    requests_[row] = RequestId(load_fixed<uint64_t>(table.requests, (row - first) * kRequestBytes));
    add_to_cohorts({.first = ProcessId(processes.next()),
                    .label = {launches.next(), ranks.next()},
                    .node = NodeId(nodes.next()),
                    .spare = spares.next() != 0});
    note_contact(row, contact_sizes.next());
  }
  contacts_ += table.contacts;
}

inline void Attachments::add_to_cohorts(const Cohort& one) {
  if (cohorts_.empty() || !carries_on(cohorts_.back(), one)) return cohorts_.push_back(one);
  ++cohorts_.back().count;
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
