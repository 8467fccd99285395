#include "sim/program.hpp"

#include "sim/violation.hpp"

namespace pset::sim {
namespace {

constexpr Duration kLocalDelay = 20us;  // fixed, which keeps each connection in order
constexpr Duration kReconnectInterval = 50ms;
constexpr Duration kKeepersInterval = 500ms;
constexpr size_t kMailInTheRing = 4;
constexpr double kShareOverrun = 0.01;  // of entries: gone from shared memory before they are read

constexpr const char* kCallNames[] = {"join",    "leave",  "end",   "latest",
                                      "lookup",  "wait",   "meet",  "rebuild",
                                      "publish", "commit", "offer", "surrender"};
static_assert(std::size(kCallNames) == std::variant_size_v<Call>);

std::string describe(const Answer& answer) {
  if (answer.status != PSET_OK) return answer.message;
  std::string text = "ok";
  if (answer.view) text += fmt::format(", epoch {}", answer.view->epoch().value);
  if (answer.set) text += fmt::format(", {}@{}", answer.set->id.name, answer.set->id.version.value);
  if (answer.meeting != 0) text += fmt::format(", meeting {}", answer.meeting);
  return text;
}

}  // namespace

void Process::call(Call call, Duration timeout, Then then) {
  program_.post([this, call = std::move(call), timeout, then = std::move(then)]() mutable {
    program_.start(*this, std::move(call), timeout, std::move(then));
  });
}

pset_state Process::check(const SetName& set) {
  program_.read_unread();
  Client& client = program_.client_;
  if (program_.in_touch_until_) client.observe_touch(*program_.in_touch_until_);
  const pset_state state = client.advise(program_.daemon_.now(), *attachment_, set);
  if (named_.insert(set.name).second) program_.post([] {});
  if (state == PSET_STATE_CHANGED) checker_.told_changed(set);
  if (state == PSET_STATE_OUT_OF_TOUCH) checker_.told_out_of_touch(set);
  return state;
}

void Process::follow(const std::string& name) {
  program_.post([this, name] {
    program_.client_.follow(*attachment_, name);
    named_.insert(name);
    follows_ = true;
  });
}

Program::Program(Cluster& cluster, Machine machine, size_t number)
    : cluster_(cluster),
      timeline_(cluster.timeline()),
      daemon_(cluster.daemon(machine)),
      number_(number),
      client_(cluster.random().next()),
      alarm_(timeline_, [this] { step(); }) {}

Process& Program::open(uint32_t rank, pset_role role) {
  return processes_.emplace_back(*this, client_.open({{0, rank}, std::to_string(number_), role}),
                                 AnswerChecker(cluster_, machine()));
}

void Program::kill() {
  if (!std::exchange(alive_, false)) return;
  timeline_.trace(daemon_.name(), "program {} dies", number_);
  harmed_ = true;
  tell_daemon([](LocalLinks& local, ConnectionId connection) { local.close(connection); });
}

void Program::pause() {
  harmed_ = true;
  stall();
}

void Program::stall() {
  if (!awake()) return;
  timeline_.trace(daemon_.name(), "program {} freezes", number_);
  paused_ = true;
  for (auto& [id, open] : calls_) open.question.interrupted = true;
}

void Program::resume() {
  if (!std::exchange(paused_, false)) return;
  timeline_.trace(daemon_.name(), "program {} wakes", number_);
  for (Timeline::Action& event : std::exchange(backlog_, {})) post(std::move(event));
  alarm_.ring_by(timeline_.now());
}

void Program::hear(std::vector<News> news, std::vector<ToClient> replies) {
  if (!news.empty()) ++wake_ups_;
  timeline_.after(kLocalDelay, [this, mail = Mail{std::move(news), std::move(replies)}]() mutable {
    if (is_computing()) {
      unread_.push_back(std::move(mail));
      return alarm_.ring_by(timeline_.now() + kKeepersInterval);
    }
    post([this, mail = std::move(mail)]() mutable { read(std::move(mail), false); });
  });
}

void Program::sleep_through(std::vector<News> news) {
  // An entry without a batch wakes nobody, and is no test of the choice.
  if (std::ranges::all_of(news, &std::string::empty, &News::batch))
    return hear(std::move(news), {});
  timeline_.after(kLocalDelay, [this, news = std::move(news)]() mutable {
    if (!awake()) return post([this, news = std::move(news)] { read({news}, false); });
    // Whatever it has begun lately, the daemon may have yet to hear of.
    const bool at_rest = letters_ == 0 && timeline_.now() > acted_at_ + 10 * kLocalDelay;
    const bool was_up_to_date = unread_.empty();
    unread_.push_back({std::move(news)});
    alarm_.ring_by(timeline_.now() + kKeepersInterval);
    if (at_rest && was_up_to_date && !takes_long_steps_ && cluster_.random().chance(0.75))
      check_sleep();
  });
}

// Reads what it was not woken for, and requires that this changes nothing that it waits for.
void Program::check_sleep() {
  const Session& session = client_.session();
  if (session.stage != Session::Stage::kWelcomed || session.behind()) return;
  for (const Process& process : processes_) {
    const bool outside = process.attachment_->state == Attachment::State::kOutside;
    require(process.follows_ || outside, "p{} follows no set, and was not woken",
            process.id().value);
  }
  const std::vector<std::string> before = what_would_wake();
  read_unread();
  const std::vector<std::string> after = what_would_wake();
  const auto missed = std::ranges::mismatch(before, after).in2;
  if (missed != after.end() && !session.behind())
    require(false, "program {} was not woken, though {}", number_, *missed);
}

std::vector<std::string> Program::what_would_wake() const {
  const Session& session = client_.session();
  std::vector<std::string> facts;
  for (const auto& [id, open] : calls_) {
    const Call& call = open.question.call;
    if (std::holds_alternative<WaitCall>(call)) continue;
    facts.push_back(fmt::format("its {} is {}", kCallNames[call.index()],
                                client_.is_ready(daemon_.now(), id) ? "over" : "open"));
  }
  for (const Process& process : processes_) {
    facts.push_back(fmt::format("p{} is {}", process.id().value, process.in() ? "in" : "out"));
    for (const std::string& name : process.named_) {
      const SetName set{name, session.replica.view().last_version(name)};
      const auto* alarm = session.forewarning.alarm();
      facts.push_back(fmt::format("{} is {}", to_string(set),
                                  alarm && alarm->find(name) ? "doomed" : "current"));
    }
  }
  return facts;
}

bool Program::is_computing() const {
  const Session& session = client_.session();
  return takes_long_steps_ && awake() && calls_.empty() &&
         session.stage == Session::Stage::kWelcomed && !session.behind();
}

void Program::read(Mail mail, bool lapped) {
  if (on_miss_ && !mail.news.empty()) {
    lapped = true;
    timeline_.after(kLocalDelay + 1us, std::exchange(on_miss_, {}));
  }
  for (const News& entry : mail.news) {
    if (entry.alarm || !(lapped || cluster_.random().chance(kShareOverrun))) client_.learn(entry);
    announced_ = entry.index;
  }
  for (ToClient& reply : mail.replies) client_.receive(daemon_.now(), std::move(reply));
}

void Program::read_unread() {
  if (unread_.empty()) return;
  for (; !unread_.empty(); unread_.pop_front()) {
    read(std::move(unread_.front()), unread_.size() > kMailInTheRing);
  }
  client_.observe(announced_, Time());
  alarm_.ring_by(timeline_.now() + kLocalDelay);
}

void Program::hung_up() {
  timeline_.after(kLocalDelay, [this] {
    post([this] {
      connection_ = ConnectionId();
      client_.disconnected(daemon_.now(), "the daemon is gone");
    });
  });
}

void Program::post(Timeline::Action event) {
  if (!alive_) return;
  if (paused_) return backlog_.push_back(std::move(event));
  acted_at_ = timeline_.now();
  read_unread();
  event();
  alarm_.ring_by(timeline_.now() + kLocalDelay);
}

void Program::start(Process& process, Call call, Duration timeout, Process::Then then) {
  timeline_.trace(daemon_.name(), "p{} calls {}", process.id().value, kCallNames[call.index()]);
  Question question = process.checker_.ask(process.id(), call);
  const Time now = daemon_.now();
  const CallId id = client_.start(now, process.attachment_, std::move(call), now + timeout);
  calls_.emplace(id, Open{&process, std::move(question), std::move(then)});
}

void Program::step() {
  if (!awake()) return;
  read_unread();
  const Time now = daemon_.now();
  if (connection_ == ConnectionId()) connect();
  client_.observe(announced_, daemon_.awake() ? now : Time());
  if (in_touch_until_) client_.observe_touch(*in_touch_until_);
  collect_answers();
  for (const Process& process : processes_) {
    if (process.on_waking_) process.on_waking_();
  }
  if (std::vector<ToDesk> messages = client_.flush(now); !messages.empty()) {
    tell_daemon([this, messages = std::move(messages)](LocalLinks& local, ConnectionId from) {
      for (const ToDesk& message : messages) local.desk().receive(daemon_.now(), from, message);
    });
  }
  if (client_.session().closed) {
    tell_daemon([](LocalLinks& local, ConnectionId connection) { local.close(connection); });
    connection_ = ConnectionId();
  }
  const Time deadline = std::min(client_.deadline(), client_.next_give_up_time(now));
  alarm_.ring_by(std::max(daemon_.clock().when(deadline), timeline_.now() + 1us));
}

void Program::connect() {
  if (client_.session().closed) return;
  if (!daemon_.running()) return alarm_.ring_by(timeline_.now() + kReconnectInterval);
  connection_ = daemon_.local().connect(*this);
  connected_to_ = daemon_.incarnation();
  announced_ = Index();
  letters_ = 0;
  in_touch_until_ = daemon_.local().in_touch_until();
  client_.connected(TetherId(), daemon_.boot());
}

// Any thread may poll first, so the order is drawn.
void Program::collect_answers() {
  do {
    std::vector<CallId> ids;
    for (const auto& [id, open] : calls_) ids.push_back(id);
    for (const CallId id : cluster_.random().sample(ids, ids.size())) {
      const std::optional<Answer> answer = client_.poll(daemon_.now(), id);
      if (!answer) continue;
      const Open open = std::move(calls_.extract(id).mapped());
      if (timeline_.tracing()) {
        timeline_.trace(daemon_.name(), "p{} {}: {}", open.process->id().value,
                        kCallNames[open.question.call.index()], describe(*answer));
      }
      open.process->checker_.check(open.process->id(), open.question, *answer);
      open.then(*answer);
    }
  } while (client_.take_stirred());
}

void Program::tell_daemon(std::function<void(LocalLinks&, ConnectionId)> event) {
  if (connection_ == ConnectionId()) return;
  ++letters_;
  timeline_.after(kLocalDelay, [this, event = std::move(event), from = connection_,
                                to = connected_to_]() mutable {
    if (daemon_.incarnation() != to) return;
    daemon_.post([this, event = std::move(event), from] {
      if (from == connection_) --letters_;
      acted_at_ = timeline_.now();
      event(daemon_.local(), from);
    });
  });
}

}  // namespace pset::sim
