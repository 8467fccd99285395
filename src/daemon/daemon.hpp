// psetd's OS process: the event loop, signals, the operators' sockets, and the node's NodeRunner.
#pragma once

#include "daemon/exchange_server.hpp"
#include "daemon/flush_server.hpp"
#include "daemon/node_runner.hpp"
#include "daemon/poll_limit.hpp"
#include "daemon/waiting.hpp"
#include "wire/working_set.hpp"

namespace pset {

class Daemon {
 public:
  // The loop must run once more after the daemon is destroyed, to free its handles.
  Daemon(uv_loop_t* loop, std::shared_ptr<const DaemonOptions> options);

  // Serves until the job ends or it is told to stop. Fails if it can't start, or must leave the
  // job; see NodeRunner::verdict(). `lock` is the directory's.
  [[nodiscard]] Result<> run(DirectoryLock lock);

 private:
  struct StopRequest {
    std::string reason;
    Time at;
    bool explained = false;
  };

  [[nodiscard]] Result<> start(DirectoryLock lock);
  [[nodiscard]] Handle stop_on_signal(int signal);

  void list_working_set();
  void before_poll();
  void step(Time now);
  void ask_to_stop(std::string_view reason);
  void follow_stop_request(StopRequest& request);
  void stop(std::string_view reason);
  void finish();
  [[nodiscard]] Time deadline() const;
  void wake_by(Time deadline);

  void serve_admin(ExchangeId id, std::string_view bytes);
  void dispatch(const admin::Request& request, const Operations::Answer& answer);
  [[nodiscard]] admin::Status status(const admin::GetStatus& asked) const;

  uv_loop_t* loop_;
  WorkingSet working_set_{loop_};
  std::shared_ptr<const DaemonOptions> options_;  // the disk's thread may outlive the daemon
  std::string note_;                              // the encoded JobNote
  bool shows_end_ = false;
  Logger logger_;
  admin::Counters counters_;
  Handle prepare_;
  PollLimit poll_limit_;
  std::vector<Handle> signals_;
  ExchangeServer admin_;
  ExchangeServer metrics_;
  FlushServer flushes_{admin_};
  std::unique_ptr<NodeRunner> runner_;
  WaitNotice waiting_{logger_, [this] { return status({}); }};

  ExchangeId founder_;  // the caller of the init that is under way
  std::optional<Time> in_touch_at_;
  Time wake_at_ = kNever;
  bool polled_again_ = false;
  std::optional<StopRequest> stop_request_;
  Time exit_by_ = kNever;
  bool finished_ = false;
  Result<> outcome_;
};

}  // namespace pset
