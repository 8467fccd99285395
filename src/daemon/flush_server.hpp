// A daemon's part in its launcher's flushes. It tells the launcher of changes (see
// local/flush_news.hpp), and gives up the claims of a launcher that no longer asks for them.
#pragma once

#include "daemon/exchange_server.hpp"
#include "daemon/operations.hpp"
#include "local/flush_news.hpp"

namespace pset {

class FlushServer {
 public:
  explicit FlushServer(ExchangeServer& exchanges) : exchanges_(exchanges) {}

  // The next step() answers, unless the question may wait.
  void serve(Time now, ExchangeId id, std::string_view question);
  // Call it after each step of the node, and no later than deadline().
  void step(Time now, const Node& node, Operations& operations);
  [[nodiscard]] Time deadline() const;

 private:
  struct Caller {
    ExchangeId id;
    Time answer_by;
    std::optional<Index> checked_at;  // the last entry after which it had nothing to hear
  };

  // False if the caller has yet to wait.
  [[nodiscard]] bool answer(Time now, const Node& node, Caller& caller);
  void watch_launcher(Time now, const Node& node, Operations& operations);

  ExchangeServer& exchanges_;
  flush_news::Question question_;  // the last
  std::optional<Caller> caller_;
  Time check_at_;  // on the launcher; the daemon before this one may have left claims of it
  int silent_checks_ = 0;
};

}  // namespace pset
