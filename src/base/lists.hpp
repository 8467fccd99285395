// Short vectors used as sets.
#pragma once

#include <algorithm>
#include <vector>

namespace pset {

// False if the item was there already.
template <class T>
bool add_once(std::vector<T>& list, const T& item) {
  const bool fresh = std::ranges::find(list, item) == list.end();
  if (fresh) list.push_back(item);
  return fresh;
}

}  // namespace pset
