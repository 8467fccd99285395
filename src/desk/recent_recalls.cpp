#include "desk/recent_recalls.hpp"

namespace pset {
namespace {

// The newest is kept even if it is larger.
constexpr size_t kMostBytes = size_t{256} << 10;
constexpr size_t kBytesOfAPlace = 256;

}  // namespace

const std::string* RecentRecalls::find(const SetName& set) {
  const auto place = places_.find(set);
  if (place == places_.end()) return nullptr;
  kept_.splice(kept_.begin(), kept_, place->second);
  return &kept_.front().second;
}

void RecentRecalls::keep(const SetName& set, std::string encoded) {
  bytes_ += encoded.size() + kBytesOfAPlace;
  for (; bytes_ > kMostBytes && !kept_.empty(); kept_.pop_back()) {
    bytes_ -= kept_.back().second.size() + kBytesOfAPlace;
    places_.erase(kept_.back().first);
  }
  places_[set] = kept_.emplace(kept_.begin(), set, std::move(encoded));
}

}  // namespace pset
