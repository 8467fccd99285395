// The record of a process that has attached. Every daemon stores and reads one for each process of
// the job, so a crowd of them is kept by columns.
#pragma once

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

  struct Table {
    static constexpr size_t kFewestRows = 16;
    static constexpr size_t kUsualRowBytes = 12;  // without the contact

    [[nodiscard]] static Table of(std::span<const Attached> rows);
    void append_to(std::vector<Attached>& rows) const;

    std::string requests;  // 8 bytes each
    Runs processes;
    Runs nodes;
    Runs launches;
    Runs ranks;
    Runs contact_sizes;
    std::string contacts;
    Runs spares;
    [[nodiscard]] bool valid() const;
    PSET_FIELDS(requests, processes, nodes, launches, ranks, contact_sizes, contacts, spares)
  };
};

}  // namespace pset
