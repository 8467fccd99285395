// A folder in memory, and tasks on it that can be stopped before any call and continued later.
#pragma once

#include <any>
#include <functional>
#include <map>
#include <set>

#include "flush/commit.hpp"

namespace pset::flush {

using Files = std::map<std::string, std::string>;

// Makes one call at a time. For each it runs the task again, with the answers that it has had.
class SteppedTask final : public Disk {
 public:
  using Work = std::function<Result<Findings>(Disk&)>;

  SteppedTask(Files& files, Work work) : files_(files), work_(std::move(work)) {}

  // Nothing until the task is over. With `fails`, a call that could fail does so.
  std::optional<Result<Findings>> step(bool fails = false) {
    calls_ = 0;
    has_called_ = false;
    fails_ = fails;
    Result<Findings> outcome = work_(*this);
    return calls_ > answers_.size() ? std::nullopt : std::optional(std::move(outcome));
  }

  Result<Findings> finish() {
    while (true) {
      if (std::optional<Result<Findings>> outcome = step()) return *outcome;
    }
  }

  Result<std::vector<std::string>> list(const std::string& folder) override {
    return call<std::vector<std::string>>([&] {
      const std::string prefix = folder == "." ? "" : folder + "/";
      std::set<std::string> names;
      for (const auto& [path, bytes] : files_) {
        if (path.starts_with(prefix))
          names.insert(path.substr(prefix.size(), path.find('/', prefix.size()) - prefix.size()));
      }
      return std::vector(names.begin(), names.end());
    });
  }

  Result<std::string> read(const std::string& path) override {
    return call<std::string>([&]() -> Result<std::string> {
      if (!files_.contains(path)) return fail(PSET_NOT_FOUND, "{} is missing", path);
      return files_.at(path);
    });
  }

  Result<uint64_t> size_of(const std::string& path) override {
    return read(path).map([](const std::string& bytes) { return uint64_t{bytes.size()}; });
  }

  Result<bool> publish(const std::string& path, const std::string& bytes) override {
    return call<bool>([&] { return files_.try_emplace(path, bytes).first->second == bytes; });
  }

  void remove(const std::string& path) override {
    std::ignore = call<bool>([&] {
      return 0 < std::erase_if(files_, [&](const auto& file) {
               return file.first == path || file.first.starts_with(path + "/");
             });
    });
  }

 private:
  // Calls beyond this step's one fail with no effect, and what follows from them is thrown away.
  template <class Value, class Act>
  Result<Value> call(Act act) {
    const Result<Value> failure = fail(PSET_SYSTEM_ERROR, "the disk is full");
    if (calls_ == answers_.size() && !std::exchange(has_called_, true))
      answers_.emplace_back(fails_ ? failure : Result<Value>(act()));
    const size_t number = calls_++;
    return number < answers_.size() ? std::any_cast<Result<Value>>(answers_[number]) : failure;
  }

  Files& files_;
  Work work_;
  std::vector<std::any> answers_;
  size_t calls_ = 0;
  bool has_called_ = false;
  bool fails_ = false;
};

}  // namespace pset::flush
