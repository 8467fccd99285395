#include "directory/batch_parts.hpp"

#include <algorithm>

namespace pset {
namespace {

using Skipped = Unread<std::string>;

// The first fields of a Change.
template <class Attached, class Sets, class Outcomes>
struct Part {
  Skipped layout;
  Attached attached;
  Skipped departed;
  Sets sets;
  Skipped met;
  Outcomes outcomes;
  PSET_FIELDS(layout, attached, departed, sets, met, outcomes)
};

template <class Change>
struct Parts {
  std::vector<Change> changes;
  PSET_FIELDS(changes)
};

// The first field of a SetChange.
struct Named {
  SetName set;
  PSET_FIELDS(set)
};

template <class Attached>
Result<bool> has_outcome(std::string_view batch, RequestId request) {
  const auto has_it = [&](const auto& change) {
    if constexpr (std::is_same_v<Attached, Attachments>) {
      if (change.attached.has(request)) return true;
    }
    return std::ranges::count(change.outcomes, request, &Outcome::request) != 0;
  };
  return decode<Parts<Part<Attached, Skipped, std::vector<Outcome>>>>(batch).map(
      [&](const auto& parts) { return std::ranges::any_of(parts.changes, has_it); });
}

}  // namespace

Result<std::vector<std::string_view>> split_batch(std::string_view batch) {
  try {
    std::vector<std::string_view> changes;
    for (protozero::pbf_reader in(batch.data(), batch.size()); in.next(1);) {
      codec::require(in.wire_type() == protozero::pbf_wire_type::length_delimited);
      const protozero::data_view change = in.get_view();
      changes.emplace_back(change.data(), change.size());
    }
    return changes;
  } catch (const protozero::exception&) {
    return fail(PSET_BAD_ARGUMENT, "malformed encoding in {} bytes", batch.size());
  }
}

Result<Batch> decode_versions_of(std::string_view name, std::string_view batch) {
  const auto parts = decode<Parts<Part<Skipped, std::vector<std::string>, Skipped>>>(batch);
  if (!parts) return tl::unexpected(parts.error());
  Batch found;
  for (const auto& change : parts->changes) {
    for (const std::string& bytes : change.sets) {
      if (const auto named = decode<Named>(bytes); named && named->set.name != name) continue;
      Result<SetChange> version = decode<SetChange>(bytes);
      if (!version) return tl::unexpected(version.error());
      found.changes.emplace_back().sets.push_back(*std::move(version));
    }
  }
  return found;
}

Result<bool> settles(std::string_view batch, const Request& request) {
  return std::holds_alternative<Attach>(request.action)
             ? has_outcome<Attachments>(batch, request.id)
             : has_outcome<Skipped>(batch, request.id);
}

}  // namespace pset
