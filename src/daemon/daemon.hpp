// psetd's OS process: the event loop, signals, the operators' sockets, and one incarnation after
// another.
#pragma once

#include "daemon/exchange_server.hpp"
#include "daemon/life.hpp"

namespace pset {

class Daemon {
 public:
  // The caller must hold the directory's lock. The loop must run once more after the daemon is
  // destroyed, to free its handles.
  Daemon(uv_loop_t* loop, DaemonOptions options);

  // Serves until the job ends or it is told to stop. Fails if it can't start, or must leave the
  // job.
  [[nodiscard]] Result<> run();

 private:
  [[nodiscard]] Result<> start();
  [[nodiscard]] Handle stop_on_signal(int signal);
  [[nodiscard]] Result<> begin_life();

  void before_poll();
  void step(Time now);
  void recover(Time now);
  void note_disk_error(Time now, const Error& error);
  void stop(std::string_view reason);
  [[nodiscard]] Time deadline() const;
  void wake_by(Time deadline);

  void serve_admin(ExchangeId id, std::string_view bytes);
  void dispatch(const admin::Request& request, const Operations::Answer& answer);
  [[nodiscard]] admin::Status status(bool with_roster) const;

  uv_loop_t* loop_;
  DaemonOptions options_;
  Logger logger_;
  admin::Counters counters_;
  Handle prepare_;
  Handle timer_;
  std::vector<Handle> signals_;
  ExchangeServer admin_;
  ExchangeServer metrics_;

  std::unique_ptr<Life> life_;  // null while the disk fails
  std::string disk_error_;
  std::optional<uint64_t> resume_at_;
  Time retry_at_;

  Time wake_at_ = kNever;
  bool polled_again_ = false;
  Time exit_by_ = kNever;
  Result<> outcome_;
};

}  // namespace pset
