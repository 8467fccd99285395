// One OS process: the real Client of libpset, with any number of attachments.
#pragma once

#include <deque>
#include <set>

#include "client/client.hpp"
#include "sim/answer_checker.hpp"

namespace pset::sim {

class Program;

constexpr Duration kForever = 10000h;

// One attachment.
class Process {
 public:
  using Then = std::function<void(const Answer&)>;

  Process(Program& program, AttachmentPointer attachment, AnswerChecker checker)
      : program_(program), attachment_(std::move(attachment)), checker_(std::move(checker)) {}

  // A frozen program makes the call when it wakes, and a dead one never.
  void call(Call call, Duration timeout, Then then);

  // As pset_check, in a program that is awake.
  [[nodiscard]] pset_state check(const SetName& set);

  // As pset_follow.
  void follow(const std::string& name);

  // As a thread that sleeps on pset_descriptor: runs whenever the program has heard something.
  void on_waking(Timeline::Action action) { on_waking_ = std::move(action); }

  [[nodiscard]] ProcessId id() const { return attachment_->id; }
  [[nodiscard]] bool in() const { return attachment_->state == Attachment::State::kIn; }
  [[nodiscard]] Epoch given() const { return checker_.epoch(); }
  [[nodiscard]] const Attachment& attachment() const { return *attachment_; }
  [[nodiscard]] Program& program() const { return program_; }

 private:
  friend class Program;

  Program& program_;
  AttachmentPointer attachment_;
  AnswerChecker checker_;
  Timeline::Action on_waking_;
  std::set<std::string> named_;  // the sets that it has followed or checked
  bool follows_ = false;
};

class Program : public LocalPeer {
 public:
  // Its attachments' contact is `number`, so that the log says whose each process is.
  Program(Cluster& cluster, Machine machine, size_t number);

  // The first call must be a JoinCall.
  Process& open(uint32_t rank, pset_role role = PSET_ROLE_LAYOUT);
  void kill();
  void pause();
  void resume();
  // A pause that is too short to excuse an eviction.
  void stall();
  // From now on nobody sleeps on its descriptor. Between calls only the library's thread reads
  // what the daemon has left: twice a second, or at once while it has to catch up.
  void take_long_steps() { takes_long_steps_ = true; }
  // The next entry is gone from shared memory before it is read. `then` runs before it is fetched.
  void miss_next_entry(Timeline::Action then) { on_miss_ = std::move(then); }

  [[nodiscard]] Machine machine() const { return daemon_.machine(); }
  [[nodiscard]] bool alive() const override { return alive_; }
  [[nodiscard]] bool awake() const override { return alive_ && !paused_; }
  // Whether it was ever killed or frozen, which excuses an eviction.
  [[nodiscard]] bool harmed() const { return harmed_; }
  // How often its daemon has woken it with news.
  [[nodiscard]] uint64_t wake_ups() const { return wake_ups_; }
  [[nodiscard]] const Client& client() const { return client_; }
  [[nodiscard]] const std::deque<Process>& processes() const { return processes_; }

  void hear(std::vector<News> news, std::vector<ToClient> replies) override;
  void sleep_through(std::vector<News> news) override;
  void hung_up() override;
  void clock_changed() override { alarm_.ring_by(timeline_.now()); }

 private:
  friend class Process;
  struct Open {
    Process* process;
    Question question;
    Process::Then then;
  };

  struct Mail {
    std::vector<News> news;
    std::vector<ToClient> replies;
  };

  [[nodiscard]] bool is_computing() const;
  void read(Mail mail, bool lapped);
  void read_unread();
  void check_sleep();
  [[nodiscard]] std::vector<std::string> what_would_wake() const;
  void post(Timeline::Action event);
  void start(Process& process, Call call, Duration timeout, Process::Then then);
  void step();
  void connect();
  void collect_answers();
  void tell_daemon(std::function<void(LocalLinks&, ConnectionId)> event);

  Cluster& cluster_;
  Timeline& timeline_;
  Daemon& daemon_;
  size_t number_;
  Client client_;
  Alarm alarm_;
  std::deque<Process> processes_;
  std::map<CallId, Open> calls_;
  bool alive_ = true;
  bool paused_ = false;
  bool harmed_ = false;
  bool takes_long_steps_ = false;
  uint64_t wake_ups_ = 0;
  uint32_t letters_ = 0;  // that are on their way to the daemon
  Time acted_at_{};       // when the program last did anything, or its daemon got a letter
  Timeline::Action on_miss_;
  std::deque<Mail> unread_;
  std::vector<Timeline::Action> backlog_;
  ConnectionId connection_;  // 0 while there is none
  Incarnation connected_to_;
  std::shared_ptr<const Time> in_touch_until_;
  Index announced_;  // by that incarnation
};

}  // namespace pset::sim
