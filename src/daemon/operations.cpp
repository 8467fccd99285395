#include "daemon/operations.hpp"

#include <algorithm>

#include "desk/requests.hpp"
#include "planning/drain.hpp"
#include "wire/key.hpp"

namespace pset {
namespace {

using namespace std::chrono_literals;

// Operators are promised an answer within 2 s. Without a majority they are refused as soon as
// processes are.
constexpr Duration kPatience = 1800ms;

std::optional<Result<>> find_outcome(RequestId id, const Effects& effects) {
  for (const Applied& applied : effects.applied) {
    for (const Change& change : applied.batch.changes) {
      const auto found = std::ranges::find(change.outcomes, id, &Outcome::request);
      if (found == change.outcomes.end()) continue;
      if (found->status == PSET_OK) return Result<>();
      return tl::unexpected(Error{found->status, found->message});
    }
  }
  return std::nullopt;
}

// The caller's roster may be older than this one.
Result<> check_seat(const Roster& roster, NodeId node) {
  if (node.value >= roster.seats()) {
    return fail(PSET_BAD_ARGUMENT, "there is no node {}: the job has had {}, numbered from 0",
                node.value, roster.seats());
  }
  if (roster.voters().test(node)) return {};
  const NodeId newest = roster.seat_at(roster.host(node).address).value_or(node);
  if (!roster.voters().test(newest)) return {};
  const std::string& name = roster.host(node).name;
  if (roster.host(newest).name != name) {
    return fail(PSET_BAD_ARGUMENT, "node {} ({}) is retired, and node {} ({}) has its address now",
                node.value, name, newest.value, roster.host(newest).name);
  }
  return fail(PSET_BAD_ARGUMENT, "node {} is retired, and {} has joined again as node {}",
              node.value, name, newest.value);
}

Result<> check_seats(const Roster& roster, const Bitmap& nodes) {
  Result<> checked;
  nodes.for_each([&](NodeId node) {
    if (checked) checked = check_seat(roster, node);
  });
  return checked;
}

Result<> check_retirement(const Node& node, Time now, const admin::Retire& retire) {
  Bitmap leaving;
  for (const NodeId seat : retire.nodes) {
    if (Result<> known = check_seat(node.roster(), seat); !known) return known;
    leaving.set(seat);
  }
  const Bitmap staying = node.roster().voters() - leaving;
  if (staying.empty()) return fail(PSET_BAD_ARGUMENT, "at least one node must stay in the job");
  const NodeStatus status = node.status(now);
  const Bitmap& late = status.late;
  if (!is_majority(staying - late, staying)) {
    return fail(PSET_NO_QUORUM, "that would leave no majority: {} of the other {} nodes answer",
                (staying - late).count(), staying.count());
  }
  if (!is_majority(staying - late - status.voteless, staying)) {
    return fail(PSET_NO_QUORUM,
                "that would leave no majority: {} of the other {} nodes can't write their logs; "
                "`pset status --json` names them as voteless",
                (staying & status.voteless).count(), staying.count());
  }
  if (retire.forced) return {};
  const auto wall_time = std::chrono::system_clock::now().time_since_epoch();
  return check_dispensable(leaving, node.directory(), std::chrono::floor<Duration>(wall_time),
                           late);
}

}  // namespace

void Operations::start(Time now, const admin::Init& init, Answer answer) {
  if (init_) return answer(fail(PSET_CONFLICT, "another `pset init` is under way on this daemon"));
  if (init.patience < 0s || init.patience > 24h) {
    return answer(fail(PSET_BAD_ARGUMENT, "the time to wait for hosts must be from 0 to 24h"));
  }
  const Result<> begun = check_layout(init.layout).and_then([&] {
    return node_.init(now, {JobId(random_id()), init.settings}, init.layout, init.patience);
  });
  if (!begun) return answer(begun);
  init_ = std::move(answer);
}

void Operations::start(Time now, const admin::Retire& retire, Answer answer) {
  enqueue(now, retire, std::move(answer));
}

void Operations::start(Time now, const admin::Submit& submit, Answer answer) {
  Request request{.id = RequestId(random_id())};
  std::visit([&](const auto& action) { request.action = action; }, submit.action);
  if (const auto* dead = std::get_if<DeclareDead>(&request.action))
    node_.told_dead(now, dead->nodes);
  enqueue(now, std::move(request), std::move(answer), submit.patience);
  // A node that asks to be swapped may be too far away for a majority's word to come in time.
  pending_.back().approved = std::holds_alternative<Swap>(submit.action) && node_.in_touch(now);
}

void Operations::enqueue(Time now, Action action, Answer answer, Duration patience) {
  pending_.push_back({std::move(action), std::move(answer), node_.ask_latest(now), now, patience});
}

Time Operations::Pending::give_up() const {
  return since + (approved ? kPatience + extension : DeskRequests::kPatience);
}

void Operations::before_flush(Time now) {
  for (Pending& pending : pending_) {
    if (is_due(pending)) send(now, pending);
  }
}

bool Operations::is_due(const Pending& pending) const {
  const auto* request = std::get_if<Request>(&pending.action);
  return pending.approved && node_.spell() != Spell() && pending.sent_in != node_.spell() &&
         (request == nullptr || node_.can_submit(*request));
}

void Operations::send(Time now, Pending& pending) {
  pending.sent = true;
  pending.sent_in = node_.spell();
  if (auto* request = std::get_if<Request>(&pending.action)) {
    request->base = node_.applied();
    node_.submit(now, *request);
  } else {
    const auto& [nodes, forced] = std::get<admin::Retire>(pending.action);
    node_.retire(now, nodes, forced);
  }
}

void Operations::after_flush(Time now, const Effects& effects) {
  if (init_) {
    if (const auto fate = node_.status(now).init) std::exchange(init_, nullptr)(*fate);
  }
  pending_.remove_if([&](Pending& pending) {
    const std::optional<Result<>> fate = advance(now, pending, effects);
    if (fate) pending.answer(*fate);
    return fate.has_value();
  });
}

std::optional<Result<>> Operations::advance(Time now, Pending& pending, const Effects& effects) {
  if (pending.sent) {
    if (auto fate = outcome(pending.action, effects)) return fate;
    // The snapshot may have passed over its outcome, so a repeat could apply it twice.
    if (effects.restored) return unanswered(pending);
  } else if (effects.confirmed && *effects.confirmed >= pending.ticket) {
    if (Result<> checked = check(now, pending.action); !checked) return checked;
    pending.approved = true;
  }
  const auto* request = std::get_if<Request>(&pending.action);
  const bool bears_on_status =
      request != nullptr && (std::holds_alternative<End>(request->action) ||
                             std::holds_alternative<Hold>(request->action) ||
                             std::holds_alternative<MemoryCheckpoint>(request->action) ||
                             std::holds_alternative<FlushNote>(request->action));
  if (bears_on_status ? node_.directory().concluded() : node_.directory().ended())
    return fail(PSET_ENDED, "the job has ended");
  if (now < pending.give_up()) return std::nullopt;
  const Duration spent = now - pending.since;
  if (!pending.sent || spent >= pending.patience || !node_.in_touch(now))
    return unanswered(pending);
  pending.extension = spent - kPatience + node_.settings().beat_interval();
  return std::nullopt;
}

Result<> Operations::check(Time now, const Action& action) const {
  if (const auto* retire = std::get_if<admin::Retire>(&action)) {
    return check_retirement(node_, now, *retire);
  }
  const auto& asked = std::get<Request>(action).action;
  if (const auto* drain = std::get_if<Drain>(&asked)) {
    return check_seat(node_.roster(), drain->node).and_then([&] {
      return check_seats(node_.roster(), drain->others);
    });
  }
  const auto* dead = std::get_if<DeclareDead>(&asked);
  return dead != nullptr ? check_seats(node_.roster(), dead->nodes) : Result<>();
}

std::optional<Result<>> Operations::outcome(const Action& action, const Effects& effects) const {
  if (const auto* request = std::get_if<Request>(&action))
    return find_outcome(request->id, effects);
  const auto retired = [&](NodeId node) { return node_.roster().is_retired(node); };
  if (!std::ranges::all_of(std::get<admin::Retire>(action).nodes, retired)) return std::nullopt;
  return Result<>();
}

Result<> Operations::unanswered(const Pending& pending) const {
  if (pending.sent) {
    return fail(PSET_UNKNOWN, "the request was sent, but its outcome is not known; repeat it");
  }
  if (node_.job() == JobId()) {
    return fail(PSET_NO_QUORUM, "this daemon knows of no job; `pset init` begins one");
  }
  return fail(PSET_NO_QUORUM, "no majority of the {} daemons is in reach; nothing was sent",
              node_.roster().voters().count());
}

Time Operations::deadline() const {
  Time earliest = kNever;
  for (const Pending& pending : pending_) {
    earliest = std::min(earliest, is_due(pending) ? Time() : pending.give_up());
  }
  return earliest;
}

void Operations::abandon() {
  if (init_) {
    std::exchange(init_, nullptr)(fail(PSET_UNKNOWN, "the daemon stopped during `pset init`"));
  }
  for (const Pending& pending : std::exchange(pending_, {})) pending.answer(unanswered(pending));
}

}  // namespace pset
