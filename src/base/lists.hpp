// Vectors used as short sets, and as queues.
#pragma once

#include <algorithm>
#include <iterator>
#include <vector>

namespace pset {

// False if the item was there already.
template <class T>
bool add_once(std::vector<T>& list, const T& item) {
  const bool fresh = std::ranges::find(list, item) == list.end();
  if (fresh) list.push_back(item);
  return fresh;
}

template <class T>
void move_onto(std::vector<T>& target, std::vector<T>& source) {
  target.insert(target.end(), std::move_iterator(source.begin()), std::move_iterator(source.end()));
}

}  // namespace pset
