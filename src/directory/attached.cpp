#include "directory/attached.hpp"

#include "base/fixed.hpp"

namespace pset {
namespace {

constexpr size_t kRequestBytes = sizeof(RequestId::value);

}  // namespace

Attached::Table Attached::Table::of(std::span<const Attached> rows) {
  Table table;
  for (const Attached& row : rows) {
    append_fixed(table.requests, row.request.value);
    append(table.processes, row.process.value);
    append(table.nodes, row.node.value);
    append(table.launches, row.label.launch);
    append(table.ranks, row.label.rank);
    append(table.contact_sizes, row.contact.size());
    table.contacts += row.contact;
    append(table.spares, row.spare ? 1 : 0);
  }
  return table;
}

bool Attached::Table::valid() const {
  for (const Runs* column : {&processes, &nodes, &launches, &ranks, &contact_sizes, &spares}) {
    if (length(*column) * kRequestBytes != requests.size()) return false;
  }
  uint64_t contact_bytes = 0;
  for_each_number(contact_sizes, [&](uint32_t size) { contact_bytes += size; });
  return contact_bytes == contacts.size();
}

void Attached::Table::append_to(std::vector<Attached>& rows) const {
  const size_t first = rows.size();
  rows.resize(first + requests.size() / kRequestBytes);
  for (size_t row = first; row < rows.size(); ++row) {
    rows[row].request = RequestId(load_fixed<uint64_t>(requests, (row - first) * kRequestBytes));
  }
  const auto fill = [&](const Runs& column, auto store) {
    Attached* row = rows.data() + first;
    for_each_number(column, [&](uint32_t number) { store(*row++, number); });
  };
  fill(processes, [](Attached& row, uint32_t id) { row.process = ProcessId(id); });
  fill(nodes, [](Attached& row, uint32_t node) { row.node = NodeId(node); });
  fill(launches, [](Attached& row, uint32_t launch) { row.label.launch = launch; });
  fill(ranks, [](Attached& row, uint32_t rank) { row.label.rank = rank; });
  fill(spares, [](Attached& row, uint32_t spare) { row.spare = spare != 0; });
  if (contacts.empty()) return;
  std::string_view rest = contacts;
  fill(contact_sizes, [&](Attached& row, uint32_t size) {
    row.contact = rest.substr(0, size);
    rest.remove_prefix(size);
  });
}

}  // namespace pset
