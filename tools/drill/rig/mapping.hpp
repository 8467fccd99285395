// A file mapped for reading and writing, shared with every process that maps it.
#pragma once

#include <filesystem>
#include <memory>

namespace pset::drill {

class Mapping {
 public:
  // A new sparse file of zeros.
  static Mapping create(const std::filesystem::path& file, size_t size);
  static Mapping open(const std::filesystem::path& file);

  [[nodiscard]] size_t size() const { return size_; }
  template <class T>
  [[nodiscard]] T* at(size_t offset) const {
    return reinterpret_cast<T*>(bytes_.get() + offset);
  }

 private:
  Mapping(const std::filesystem::path& file, size_t size, int flags);

  size_t size_;
  std::shared_ptr<char> bytes_;
};

}  // namespace pset::drill
