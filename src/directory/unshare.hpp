// Copy on write.
#pragma once

#include <memory>

namespace pset {

// Makes `pointer` the only owner of its object, by copying the object or making one if need be.
template <class T>
T& unshare(std::shared_ptr<T>& pointer) {
  if (pointer.use_count() == 1) {
    // use_count() is a relaxed load. Dropping a reference acquires, which puts our writes after the
    // reads of a thread that has just dropped its own.
    std::shared_ptr<T>(pointer).reset();
  } else {
    pointer = pointer ? std::make_shared<T>(*pointer) : std::make_shared<T>();
  }
  return *pointer;
}

}  // namespace pset
