#include "sim/actor.hpp"

namespace pset::sim {
namespace {

constexpr Duration kRetryPause = 100ms;

}  // namespace

Actor::Actor(Cluster& cluster, Process& process, Manner manner)
    : timeline_(cluster.timeline()), random_(cluster.random()), process_(process), manner_(manner) {
  if (!manner.watchful && !manner.plodding) process.on_waking([this] { look_for_change(); });
  if (manner.following) process.follow(kCoupled);
  soon([this] { join(); });
}

void Actor::call(Call call, Duration timeout, Process::Then then) {
  process_.call(std::move(call), timeout, [this, then = std::move(then)](const Answer& answer) {
    if (then) then(answer);
    look_for_change();
  });
}

Epoch Actor::epoch() const {
  return manner_.watchful ? process_.given()
                          : process_.program().client().session().replica.view().epoch();
}

void Actor::meet_again() {
  if (!std::exchange(computing_, false)) return;
  manner_.offering ? rebuild(Version()) : attend(MeetCall{held_, draw_value()});
}

void Actor::meet_without_waiting() {
  if (manner_.offering || !std::exchange(computing_, false)) return;
  const MeetCall meeting{held_, draw_value()};
  call(meeting, 0s, [this, meeting](const Answer& answer) { attended(meeting, answer); });
}

void Actor::ask_for_new_version() {
  if (std::exchange(computing_, false)) rebuild(held_.version);
}

void Actor::leave() {
  if (!std::exchange(computing_, false)) return;
  call(LeaveCall{}, kForever, [this](const Answer&) { soon([this] { join(); }); });
}

void Actor::check() {
  if (!computing_ || !process_.program().awake()) return;
  if (process_.check(held_) != PSET_STATE_OUT_OF_TOUCH) return look_for_change();
  computing_ = false;
  stopped_ = true;
  soon([this] { rebuild(Version()); });
}

void Actor::join() {
  if (shut()) return;
  call(JoinCall{}, kForever, [this](const Answer& answer) {
    if (answer.status != PSET_OK) return timeline_.after(kRetryPause, [this] { join(); });
    if (manner_.offering) call(OfferCall{kCoupled}, kForever);
    if (manner_.watchful && !std::exchange(watching_, true)) watch();
    if (!manner_.pooled) return rebuild(Version());
    stopped_ |= std::exchange(must_rebuild_, false);
    attend(RebuildCall{.prefix = "co"});
  });
}

void Actor::watch() {
  if (shut()) return;
  call(WaitCall{}, kForever, [this](const Answer& answer) {
    if (answer.status == PSET_OK) return watch();
    timeline_.after(kRetryPause, [this] { watch(); });
  });
}

void Actor::look_for_change() {
  if (!computing_) return;
  const pset_state state = process_.program().client().check(process_.attachment(), held_);
  if (state != PSET_STATE_CHANGED && state != PSET_STATE_EVICTED) return;
  computing_ = false;
  stopped_ = process_.check(held_) == PSET_STATE_CHANGED;
  soon([this] {
    const bool stale = manner_.restless && !manner_.offering && random_.chance(0.2);
    if (stale) return attend(MeetCall{held_, draw_value()});
    if (manner_.restless && random_.chance(0.2)) call(LatestCall{}, kForever);
    rebuild(Version());
  });
}

void Actor::rebuild(Version newer_than) {
  stopped_ |= std::exchange(must_rebuild_, false);
  attend(RebuildCall{kCoupled, draw_value(), newer_than});
}

void Actor::attend(const Call& meeting) {
  if (shut()) return;
  const Duration timeout =
      manner_.restless && random_.chance(0.3) ? random_.spread(1ms, 2s) : kForever;
  call(meeting, timeout, [this, meeting](const Answer& answer) { attended(meeting, answer); });
}

void Actor::attended(const Call& meeting, const Answer& answer) {
  switch (answer.status) {
    case PSET_OK:
      if (must_rebuild_) return rebuild(Version());
      held_ = answer.set->id;
      computing_ = true;
      stopped_ = false;
      return;
    case PSET_EVICTED:
      return soon([this] { join(); });
    case PSET_SUPERSEDED:
      return rebuild(Version());
    default:
      return timeline_.after(random_.spread(1ms, kRetryPause),
                             [this, meeting] { attend_again(meeting); });
  }
}

// As a rank that waits at a checkpoint in slices, with a check between them.
void Actor::attend_again(Call meeting) {
  auto* meet = std::get_if<MeetCall>(&meeting);
  if (meet) meet->value = draw_value();
  if (meet && process_.program().awake() && process_.check(held_) == PSET_STATE_OUT_OF_TOUCH) {
    must_rebuild_ = true;
    if (random_.chance(0.5)) return rebuild(Version());
  }
  attend(meeting);
}

void Actor::soon(Timeline::Action action) {
  timeline_.after(manner_.restless ? random_.spread(10us, 100ms) : 0s, std::move(action));
}

int64_t Actor::draw_value() {
  return manner_.offering || random_.chance(0.1) ? PSET_NO_VALUE
                                                 : static_cast<int64_t>(random_.below(1000));
}

}  // namespace pset::sim
