// A daemon that has waited for a while says for what, once, and says when the wait is over.
#pragma once

#include <functional>

#include "daemon/logger.hpp"
#include "local/admin.hpp"

namespace pset {

class WaitNotice {
 public:
  WaitNotice(Logger& logger, std::function<admin::Status()> status)
      : logger_(logger), status_(std::move(status)) {}

  void step(Time now, bool in_touch);
  [[nodiscard]] Time deadline() const { return told_ ? kNever : tell_at_; }

 private:
  Logger& logger_;
  std::function<admin::Status()> status_;
  Time tell_at_ = kNever;  // while the daemon is out of touch
  bool told_ = false;
};

}  // namespace pset
