// Real daemons on loopback, for one test. This header keeps the library's inner names away from
// those of pset.hpp.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

namespace pset {
class Scratch;
}

namespace api_test {

struct Timeouts {
  std::chrono::milliseconds process = std::chrono::minutes(1);
  std::chrono::milliseconds node = std::chrono::minutes(1);
};

// A child process, killed when this goes.
class Child {
 public:
  explicit Child(const std::function<void()>& body);
  Child(Child&&) = delete;
  ~Child();
  void signal(int number) const;
  void stop() const;
  // Waits for it to exit.
  int join();
  [[nodiscard]] pid_t pid() const { return pid_; }

 private:
  pid_t pid_;
};

class Cluster {
 public:
  explicit Cluster(size_t nodes);
  ~Cluster();

  void init(const std::string& layout, Timeouts timeouts = {});
  void start(size_t node);
  void kill(size_t node) { daemons_.at(node).reset(); }
  [[nodiscard]] Child& daemon(size_t node) { return *daemons_.at(node); }
  [[nodiscard]] std::filesystem::path directory(size_t node) const;

  void hold(bool held);
  // Each waits until it is so.
  void await_standing(size_t node) const;
  void await_lost_touch(size_t node) const;
  void await_epoch(size_t node, uint64_t epoch) const;
  [[nodiscard]] size_t coordinator() const;

 private:
  [[nodiscard]] std::string address(size_t node) const;

  std::unique_ptr<pset::Scratch> scratch_;
  std::vector<std::unique_ptr<Child>> daemons_;
};

// Waits until `holds`. It throws after a minute, so that a broken build does not hang.
void eventually(const std::function<bool()>& holds);

}  // namespace api_test
