// The standard input of one world's rank 0. Every world reads the same bytes, or else the job
// fails: a rank 0 is given no byte, and no end, until the log has a mark that covers it, and later
// worlds' launchers hold their own input against that. While there is no mark, an empty input
// stands only for the launcher that was to run rank 0.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "launch/policy/options.hpp"
#include "launch/stdio/input_recording.hpp"
#include "os/poll_set.hpp"

namespace pset::launch {

class Input {
 public:
  // One that has a file of its own is ended in the background, since a read of that file may hang,
  // and the launcher's other worlds must not wait for it.
  struct Closer {
    void operator()(Input* input) const;
  };
  using Pointer = std::unique_ptr<Input, Closer>;

  // The input is `file` if that is open, and otherwise `source`, which must outlive the result.
  [[nodiscard]] static Result<Pointer> open(const InputSource& source, Descriptor file,
                                            const Plan& plan, const SetName& world);
  Input(const Input&) = delete;
  Input& operator=(const Input&) = delete;
  ~Input();

  // The poller wakes when it has become ready.
  void watch(Poller& poller) const;
  [[nodiscard]] bool is_ready() const { return descriptor() >= 0; }
  // It grows until then, unless a read of the source hangs.
  [[nodiscard]] size_t steps() const { return steps_; }
  // For the rank, once it is ready.
  [[nodiscard]] int descriptor() const { return descriptor_; }
  // Why the job must fail, once: the rank reads, and can't have the right bytes.
  [[nodiscard]] std::optional<std::string> take_failure();

 private:
  Input(const InputSource& source, Descriptor file, const Plan& plan, SetName world);

  // These run on the thread. Those that return bool give false once there is no more to do.
  void run();
  [[nodiscard]] bool agree_with_log();
  [[nodiscard]] bool log_mark(const InputMark& mark);
  [[nodiscard]] bool log_all();
  [[nodiscard]] bool cover(uint64_t size);
  [[nodiscard]] bool await_size(uint64_t size) const;
  [[nodiscard]] std::optional<InputMark> mark(uint64_t size);
  [[nodiscard]] bool feed_recorded();
  [[nodiscard]] bool feed_rest();
  [[nodiscard]] bool give(std::string_view bytes) const;
  [[nodiscard]] bool refuse(std::string why);
  void hand_over(const Descriptor& file);
  [[nodiscard]] bool pause(Duration length) const;
  [[nodiscard]] bool await(int descriptor, int16_t events) const;

  Descriptor own_file_;
  InputSource own_source_ = InputSource::of_file(own_file_);
  const InputSource& source_;
  std::filesystem::path dir_;
  bool is_the_jobs_;
  SetName world_;
  Descriptor direct_;  // the source itself, if the rank can read that
  Descriptor outlet_;  // or else a pipe
  Descriptor inlet_;
  Descriptor stop_;
  Descriptor bell_;
  std::optional<InputMark> logged_;
  Time logged_at_;
  std::atomic<int> descriptor_ = -1;
  mutable std::atomic<size_t> steps_ = 0;
  std::mutex mutex_;  // for refusal_
  std::optional<std::string> refusal_;
  std::thread thread_;
};

}  // namespace pset::launch
