#include "planning/merge_change.hpp"

#include <algorithm>
#include <utility>

#include "base/lists.hpp"

namespace pset {
namespace {

void merge_field(Runs& numbers, Runs& more) {
  for_each_number(more, [&](uint32_t number) { append(numbers, number); });
}

void merge_field(Attachments& attached, Attachments& more) { attached.append(more); }

void merge_field(ProcessId& process, ProcessId& later) {
  if (later != ProcessId()) process = later;
}

void merge_field(std::string& name, std::string& later) {
  if (!later.empty()) name = std::move(later);
}

void merge_field(std::vector<Departed>& groups, std::vector<Departed>& more) {
  for (Departed& departed : more) {
    auto group = std::ranges::find(groups, departed.cause, &Departed::cause);
    if (group == groups.end()) group = groups.insert(group, {{}, departed.cause});
    merge_field(group->processes, departed.processes);
  }
}

template <class Value>
void merge_field(std::vector<Shared<Value>>& groups, std::vector<Shared<Value>>& more) {
  for (auto& [value, processes] : more) {
    if (groups.empty() || groups.back().value != value) groups.push_back({value});
    merge_field(groups.back().processes, processes);
  }
}

template <class Item>
void merge_field(std::vector<Item>& items, std::vector<Item>& more) {
  move_onto(items, more);
}

template <class Value>
void merge_field(std::optional<Value>& value, std::optional<Value>& later) {
  if (later) value = std::move(later);
}

}  // namespace

void merge(Change& change, Change part) {
  const auto into = change.fields();
  const auto from = part.fields();
  [&]<size_t... kField>(std::index_sequence<kField...>) {
    (merge_field(std::get<kField>(into), std::get<kField>(from)), ...);
  }
  (std::make_index_sequence<std::tuple_size_v<decltype(into)>>());
}

}  // namespace pset
