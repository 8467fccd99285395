// The launcher's standard input, as each world's rank 0 reads it: from the same place.
#pragma once

#include <memory>
#include <thread>

#include "base/descriptor.hpp"
#include "launch/spooler.hpp"

namespace pset::launch {

// One world's reading.
class Input {
 public:
  // `spool` is for the Spooler, and must outlive the result.
  [[nodiscard]] static Result<std::unique_ptr<Input>> open(const Descriptor& spool);
  Input(const Input&) = delete;
  Input& operator=(const Input&) = delete;
  ~Input();

  // For the rank's standard input.
  [[nodiscard]] int descriptor() const { return outlet_.get(); }

 private:
  Input() = default;
  [[nodiscard]] Result<> begin_feeding(int file, off_t offset);
  void feed(int file, off_t offset);
  [[nodiscard]] ssize_t offer_kept(int file, off_t offset) const;
  [[nodiscard]] ssize_t offer_fresh() const;
  [[nodiscard]] bool await(int descriptor, int16_t events) const;

  std::unique_ptr<Spooler> spooler_;  // for a pipe or a socket
  Descriptor outlet_;
  Descriptor inlet_;  // the thread's
  Descriptor stop_;
  std::thread thread_;
};

}  // namespace pset::launch
