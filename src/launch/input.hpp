// The launcher's standard input, as each world's rank 0 reads it: from the same place.
#pragma once

#include <atomic>
#include <memory>
#include <thread>

#include "base/descriptor.hpp"
#include "launch/spooler.hpp"

namespace pset::launch {

// One world's reading.
class Input {
 public:
  static constexpr std::string_view kLostPiece =
      "a piece of rank 0's input could not be kept; give it as a file";

  // `spool` is for the Spooler, and must outlive the result.
  [[nodiscard]] static Result<std::unique_ptr<Input>> open(const Descriptor& spool);
  Input(const Input&) = delete;
  Input& operator=(const Input&) = delete;
  ~Input();

  // For the rank's standard input.
  [[nodiscard]] int descriptor() const { return outlet_.get(); }
  // True once, when a piece has been lost. The rank gets no more.
  [[nodiscard]] bool take_break() { return broken_.exchange(false); }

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
  std::atomic<bool> broken_ = false;
  std::thread thread_;
};

}  // namespace pset::launch
