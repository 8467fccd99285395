#include "directory/repair_stages.hpp"

namespace pset {
namespace {

struct Repairs {
  std::vector<RepairStages> all;
  PSET_FIELDS(all)
};

}  // namespace

bool RepairStages::valid() const {
  return times.size() <= kStages && std::ranges::all_of(times, [](Duration time) {
           return time >= Duration() && time <= std::chrono::years(10);
         });
}

std::optional<std::string> encode_stages(std::vector<RepairStages> repairs) {
  if (repairs.empty()) return std::nullopt;
  return encode(Repairs{std::move(repairs)});
}

std::vector<RepairStages> decode_stages(const std::optional<std::string>& bytes) {
  if (!bytes) return {};
  return decode<Repairs>(*bytes).value_or(Repairs()).all;
}

}  // namespace pset
