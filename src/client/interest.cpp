#include "client/interest.hpp"

#include <utility>

namespace pset {

void Interest::insert(std::string_view name) {
  if (names_.size() <= kMostNames && !names_.contains(name)) {
    names_.emplace(name);
    changed_ = true;
  }
  last_ = name;
}

void Interest::reconnect() {
  told_ = 0;
  changed_ = true;
}

void Interest::tell(std::vector<ToDesk>& out) {
  const bool narrow = reasons_.empty() && names_.size() <= kMostNames;
  const size_t count = narrow ? names_.size() : 0;
  if (count != told_) out.emplace_back(narrow ? Follow{{names_.begin(), names_.end()}} : Follow());
  told_ = count;
  changed_ = false;
}

}  // namespace pset
