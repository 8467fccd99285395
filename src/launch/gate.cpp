#include "launch/gate.hpp"

#include "launch/submit.hpp"

namespace pset::launch {

constexpr Duration kTimeForRoom = std::chrono::seconds(6);

void Gate::begin(const World& world, const StartRanks& start, Time now) {
  cancel();
  step_ = Step::kPause;
  paused_until_ = now + start.pause;
  room_due_ = paused_until_ + kTimeForRoom;
  spares_due_ = std::min(spares_due_, now + plan_.frozen_limit);
  swap_ = {world.set, start.suspicion};
  serve(now);
}

void Gate::cancel() {
  step_ = Step::kShut;
  check_.reset();
  request_ = {};
  room_request_ = {};
  told_of_room_ = false;
}

void Gate::serve(Time now) {
  if (step_ == Step::kPause && now >= paused_until_) step_ = Step::kRoom;
  if (step_ == Step::kRoom) await_room(now);
  if (step_ == Step::kCheck) check_health(now);
  if (step_ == Step::kSwap && now >= paused_until_ && swap_.world.version != Version()) swap(now);
}

// Ranks would crash at once, and a launcher that left would take its checkpoints in memory along.
// Without a spare they start all the same, since it may be they who must make the room.
void Gate::await_room(Time now) {
  if (!scratch_.lacks_room()) step_ = Step::kCheck;
  if (step_ != Step::kRoom) return;
  const std::optional<Result<>> answer = room_request_.take();
  if (answer && !*answer && answer->error().status == PSET_CONFLICT && scratch_.has_all_files()) {
    output_.say("this node stays, with a full /dev/shm: " + answer->error().message);
    step_ = Step::kCheck;
    return;
  }
  if (now < room_due_) return;
  room_due_ = now + kTimeForRoom;
  if (!std::exchange(told_of_room_, true))
    output_.say("this node's ranks wait for room in /dev/shm, or for a spare in its place");
  submit(room_request_, plan_.dir, {Swap{swap_.world, "its /dev/shm is full"}});
}

void Gate::check_health(Time now) {
  if (const std::string& command = plan_.watch.health_check; !command.empty()) {
    if (!check_) {
      check_.emplace(command, Variables{{"PSET_DIR", plan_.dir}}, output_.errors_of(0),
                     plan_.watch.command_limit);
    }
    const std::optional<Result<>> outcome = check_->outcome(now);
    if (!outcome) return;
    if (!*outcome) swap_.reason = "its health check " + outcome->error().message;
  }
  step_ = swap_.reason.empty() ? Step::kOpen : Step::kSwap;
  if (step_ == Step::kSwap) output_.say("this node asks to be swapped, since " + swap_.reason);
}

void Gate::swap(Time now) {
  if (!request_.is_out()) return submit(request_, plan_.dir, {swap_});
  const std::optional<Result<>> answer = request_.take();
  if (!answer) return;
  if (*answer) {
    step_ = Step::kShut;
  } else if (answer->error().status != PSET_CONFLICT || now < spares_due_) {
    paused_until_ = now + std::chrono::seconds(1);
  } else {
    output_.say("this node stays: " + answer->error().message);
    step_ = Step::kOpen;
  }
}

}  // namespace pset::launch
