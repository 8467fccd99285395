// Questions that a client has put to its daemon: 'latest', and versions that it does not hold.
// Only a few of each kind are at the daemon at a time, so a flood of calls waits in its own
// process.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "directory/view.hpp"
#include "local/messages.hpp"

namespace pset {

class Queries {
 public:
  // An ask that has not been sent yet, so its answer is no older than this call.
  [[nodiscard]] uint64_t ask_latest() { return wanted_ = sent_ + 1; }
  // Whether a view at `index` answers the ask.
  [[nodiscard]] bool confirmed(uint64_t ask, Index index) const {
    return ask <= confirmed_.ask && index >= confirmed_.index;
  }
  [[nodiscard]] bool refused(uint64_t ask) const { return ask > confirmed_.ask && ask <= refused_; }
  void answer(const LatestAnswer& answer);

  [[nodiscard]] uint64_t recall(const SetName& set);
  [[nodiscard]] const std::optional<Result<SetPointer>>& recalled(uint64_t query) const {
    return recalls_.at(query).answer;
  }
  void answer(const Recalled& recalled);
  void forget(uint64_t query) { recalls_.erase(query); }

  void disconnected();
  void flush_recalls(std::vector<ToDesk>& out);
  void flush_asks(std::vector<ToDesk>& out);

 private:
  struct OpenRecall {
    SetName set;
    std::optional<Result<SetPointer>> answer;
  };

  uint64_t wanted_ = 0;
  uint64_t sent_ = 0;
  uint64_t refused_ = 0;
  uint64_t lost_ = 0;  // with the last daemon
  LatestAnswer confirmed_;
  std::map<uint64_t, OpenRecall> recalls_;
  uint64_t last_recall_ = 0;
  uint64_t sent_recall_ = 0;
  uint64_t recalls_at_desk_ = 0;  // forgotten ones too
};

}  // namespace pset
