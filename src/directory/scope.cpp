#include "directory/scope.hpp"

#include <tuple>

namespace pset {
namespace {

template <class Field>
bool is_filled(const Field& field) {
  if constexpr (requires { field.empty(); }) {
    return !field.empty();
  } else {
    return field != Field();
  }
}

template <class Value>
bool is_filled(const std::optional<Value>& field) {
  return field.has_value();
}

constexpr auto kCountFilled = [](const auto&... fields) { return (int{is_filled(fields)} + ...); };

}  // namespace

bool is_confined(const Change& change) {
  return std::apply(kCountFilled, change.fields()) ==
         kCountFilled(change.departed, change.sets, change.met, change.outcomes, change.author,
                      change.enlisted, change.kept, change.origin, change.delay, change.commits);
}

}  // namespace pset
