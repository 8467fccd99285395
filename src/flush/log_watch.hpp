// Follows the log for all of a launcher's worlds, with one thread and one question to the daemon at
// a time: see local/flush_news.hpp. Any thread may call any method.
#pragma once

#include <filesystem>
#include <list>
#include <memory>

#include "keep/threads.hpp"
#include "local/flush_news.hpp"

namespace pset::flush {

class LogWatch {
 public:
  // What a daemon that is in touch has last told.
  struct Look {
    Time asked_at;  // the log was read after that
    std::shared_ptr<const flush_news::Job> job;
    std::shared_ptr<const flush_news::World> world;
  };

  // Follows one world for as long as it lasts. The watch must outlive it.
  class Follower {
   public:
    Follower(LogWatch& watch, std::string world);
    Follower(const Follower&) = delete;
    Follower& operator=(const Follower&) = delete;
    ~Follower();

    // Nothing while the daemon is silent or out of touch.
    [[nodiscard]] std::optional<Look> look() const;
    // Has the log read at once, and the bell rung then.
    void refresh();
    // An event descriptor, which is rung whenever the world changes or the job ends.
    [[nodiscard]] int bell() const { return bell_.get(); }

   private:
    friend LogWatch;

    LogWatch& watch_;
    const std::string name_;
    const Descriptor bell_;
    // These need the watch's lock.
    std::shared_ptr<const flush_news::World> world_;
    std::optional<Time> refreshed_at_;  // until it has been answered
  };

  // `dir` is the daemon's.
  explicit LogWatch(std::filesystem::path dir);
  LogWatch(const LogWatch&) = delete;
  LogWatch& operator=(const LogWatch&) = delete;
  ~LogWatch();

 private:
  void run();
  [[nodiscard]] flush_news::Question next_question();
  // Returns the pause before the next question.
  [[nodiscard]] std::chrono::milliseconds take(Result<flush_news::Answer> answer);

  const std::filesystem::path dir_;
  const Descriptor bell_;  // it cancels a question that waits
  std::mutex mutex_;       // for the rest
  std::list<Follower*> followers_;
  std::shared_ptr<const flush_news::Job> job_;
  Time asked_at_;      // for the last answer
  Time asking_since_;  // for the next
  keep::Threads threads_;
};

}  // namespace pset::flush
