// The records of processes that have attached. Every daemon reads one for each process of the job,
// so a crowd of them is stored by columns, and worked on by cohorts.
#pragma once

#include <initializer_list>
#include <span>
#include <string>
#include <vector>

#include "base/runs.hpp"
#include "directory/request.hpp"

namespace pset {

struct Attached {
  RequestId request;  // this record is that request's outcome
  ProcessId process;
  NodeId node;
  Label label;
  std::string contact;
  bool spare = false;
  PSET_FIELDS(request, process, node, label, contact, spare)
};

// Processes of one node and one launch, whose ids and ranks each rise by one.
struct Cohort {
  static constexpr uint32_t kMostProcesses = Attach::kMostProcesses;

  ProcessId first;
  Label label;  // of the first
  NodeId node;
  uint8_t count = 1;
  bool spare = false;

  [[nodiscard]] ProcessId process(uint32_t member) const { return ProcessId(first.value + member); }
  [[nodiscard]] Label label_of(ProcessId id) const {
    return {label.launch, label.rank + (id.value - first.value)};
  }
};

// A list of Attached.
class Attachments {
 public:
  using Row = Attached;

  struct Table {
    static constexpr size_t kFewestRows = 16;
    static constexpr size_t kUsualRowBytes = 12;  // without the contact

    [[nodiscard]] static Table of(const Attachments& rows);

    // 8 bytes for each of `sharers`: a request's id less its rank. Without them, each row's id.
    std::string requests;
    Runs processes;
    Runs nodes;
    Runs launches;
    Runs ranks;
    Runs contact_sizes;
    std::string contacts;
    Runs spares;
    Runs sharers;  // so many rows in turn share those 8 bytes
    [[nodiscard]] bool valid() const;
    PSET_FIELDS(requests, processes, nodes, launches, ranks, contact_sizes, contacts, spares,
                sharers)
  };

  Attachments() = default;
  Attachments(std::initializer_list<Attached> rows);

  // `followers` and `contacts` are as an Attach's, with process ids that rise too.
  void push_back(const Attached& row, uint32_t followers = 0,
                 std::span<const std::string> contacts = {});
  void push_back(const Table& table);
  void append(const Attachments& more);

  [[nodiscard]] size_t size() const { return bases_.empty() ? 0 : bases_.back().end_row; }
  [[nodiscard]] bool empty() const { return bases_.empty(); }
  // About what it takes when encoded, if it is long.
  [[nodiscard]] size_t bytes() const {
    return bases_.size() * Table::kUsualRowBytes + contacts_.size();
  }

  // The rows in order, as cohorts.
  [[nodiscard]] std::span<const Cohort> cohorts() const { return cohorts_; }
  [[nodiscard]] bool has(RequestId request) const;
  [[nodiscard]] std::string_view contact(size_t row) const {
    if (row >= contact_ends_.size()) return {};
    const size_t begin = row == 0 ? 0 : contact_ends_[row - 1];
    return std::string_view(contacts_).substr(begin, contact_ends_[row] - begin);
  }

  // Calls `visit(const Cohort&, ProcessId, size_t row)` for each row of a node for which
  // `wanted(NodeId)` is true.
  template <class Wanted, class Visit>
  void for_each_on(Wanted wanted, Visit visit) const {
    size_t row = 0;
    for (const Cohort& cohort : cohorts_) {
      const uint32_t count = wanted(cohort.node) ? cohort.count : 0;
      for (uint32_t member = 0; member < count; ++member)
        visit(cohort, cohort.process(member), row + member);
      row += cohort.count;
    }
  }
  static bool any_node(NodeId /*node*/) { return true; }

  [[nodiscard]] std::vector<Attached> rows() const { return rows_on(any_node); }
  template <class Wanted>
  [[nodiscard]] std::vector<Attached> rows_on(Wanted wanted) const {
    std::vector<Attached> rows;
    for_each_on(wanted, [&](const Cohort& cohort, ProcessId process, size_t row) {
      const Label label = cohort.label_of(process);
      rows.push_back({request(row, label), process, cohort.node, label, std::string(contact(row)),
                      cohort.spare});
    });
    return rows;
  }

 private:
  // Neighbouring rows whose request ids are this number plus their ranks: see AttachIds.
  struct Base {
    uint64_t number = 0;
    size_t end_row = 0;
  };

  [[nodiscard]] RequestId request(size_t row, Label label) const;
  void add_rows(uint64_t base, size_t count);
  void add_to_cohorts(const Cohort& one);
  void note_contact(size_t row, size_t size);

  std::vector<Cohort> cohorts_;
  std::vector<Base> bases_;
  std::string contacts_;
  std::vector<size_t> contact_ends_;  // by row, up to the last that has a contact
};

}  // namespace pset
