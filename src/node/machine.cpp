#include "node/machine.hpp"

#include <algorithm>

#include "base/overloaded.hpp"

namespace pset {
namespace {

using namespace std::chrono_literals;

constexpr int kStepsInAFlush = 8;
// After so long without a coordinator the trouble is not a launch, and mending must go at full
// pace.
constexpr int kLaunchTrustedInTimeouts = 4;

}  // namespace

Node::Machine::Machine(NodeConfig config, const Recovered& recovered, LogReader& disk, Time now)
    : self_(std::move(config.self)),
      wall_offset_(config.wall_offset),
      hosts_digest_(digest_of(config.hosts)),
      log_(Membership(self_.address, config.incarnation, config.hosts), recovered, disk),
      voter_(log_, hosts_digest_),
      catch_up_(log_, self_.address, now),
      election_(log_, now),
      tree_(log_, outbox_),
      relay_(log_, voter_, tree_, outbox_),
      upstream_(log_, self_.address, outbox_),
      applier_(log_),
      tenure_(log_, catch_up_, upstream_, outbox_, self_, recovered.readable),
      deadline_(now) {}

void Node::Machine::receive(Time now, Address from, const Message& message) {
  const JobId job = voter_.reserved_for(now).value_or(log_.genesis().job);
  if (job != JobId() && message.job != JobId() && message.job != job) return;
  tree_.heard(from);
  std::visit(Overloaded{
                 [&](const Down& down) { receive_wave(now, from, down); },
                 [&](const Up& up) {
                   relay_.receive(now, from, up);
                   if (!up.tally.no.empty()) catch_up_.suggest(from);
                 },
                 [&](const Ping&) { outbox_.send(from, Pong{}); },
                 [&](const Pong&) { relay_.receive_pong(now, from); },
                 [&](const Upward& upward) { upstream_.add(now, from, upward); },
                 [&](const AskAnswer& answer) { upstream_.answer(answer); },
                 [&](const Pull& pull) { catch_up_.serve(now, from, pull); },
                 [&](const Pulled& pulled) { catch_up_.receive(now, from, pulled); },
             },
             message.body);
}

void Node::Machine::receive_wave(Time now, Address from, const Down& down) {
  const Wave& wave = *down.wave;
  if (!relay_.receive(now, from, down) || wave.job == JobId()) return;
  if (!log_.empty() && wave.job != log_.genesis().job) return;
  if (log_.empty()) {
    catch_up_.want(now, from, Index(1), Index(1));
  } else if (const Segment* segment = wave.segment(); segment && segment->term == log_.term()) {
    catch_up_.want(now, from, segment->last(), segment->commit);
    follow_coordinator(now, from, wave, down.route);
  } else if (const auto* shortfall = std::get_if<Shortfall>(&wave.question)) {
    if (!in_touch(now)) last_count_ = *shortfall;
  }
  election_.heard(now, wave);  // last, since a Beat may have said that the next comes later
}

void Node::Machine::follow_coordinator(Time now, Address from, const Wave& wave, uint64_t route) {
  if (wave.id.origin == newest_.origin && wave.id.number < newest_.number) return;
  newest_ = wave.id;
  voter_.heard_coordinator(now, wave.origin);
  upstream_.follow(now, from, route);
  if (const auto* beat = std::get_if<Beat>(&wave.question)) {
    bulletin_ = beat->bulletin;
    bulletin_at_ = now;
    note_launch(now);
    last_count_ = {bulletin_.turnout};
    // If another daemon ever sends a wave, this coordinator has probably failed.
    Bitmap doubtful = bulletin_.late;
    doubtful.set(wave.origin);
    tree_.avoid(std::move(doubtful));
  }
}

void Node::Machine::link_lost(Time now, Address peer) {
  tree_.lost(now, peer);
  if (upstream_.lost(peer)) relay_.break_route();
}

Result<> Node::Machine::init(Time now, const Genesis& genesis, const Layout& layout,
                             Duration patience) {
  if (!log_.empty()) {
    return fail(PSET_CONFLICT, "this daemon already belongs to job {:016x}",
                log_.genesis().job.value);
  }
  if (founding_ && !founding_->fate()) return fail(PSET_CONFLICT, "another init is under way");
  if (!log_.membership().self()) {
    return fail(PSET_BAD_ARGUMENT, "this daemon's own address is not in its host list");
  }
  return genesis.settings.check().and_then([&] { return check_layout(layout); }).map([&] {
    Entry first{.time = now.time_since_epoch() + wall_offset_,
                .genesis = genesis,
                .batch = encode(Batch{{Change{.layout = layout}}})};
    founding_.emplace(log_, std::move(first), hosts_digest_, now, patience);
  });
}

void Node::Machine::force_recovery(Time now) {
  if (log_.empty()) return;
  Vouch vouch = recovery_.next(now, log_.settings().election_timeout);
  const bool first = !vouch.seats.empty() && !voter_.vouched();
  questions_.push_back({std::move(vouch)});
  if (first && !in_touch(now) && !election_.is_standing()) election_.stand(now, questions_);
}

Effects Node::Machine::flush(Time now) {
  notice_stall(now);
  note_launch(now);
  tenure_.ask_for_seat(now, in_touch(now));
  bool unfinished = true;
  for (int steps = 0; unfinished && steps < kStepsInAFlush; ++steps) unfinished = step(now);

  // Observers may still pass waves to a daemon that has lost its seat; it must pull to get another.
  const bool served = in_touch(now) && log_.membership().self();
  if (auto pull = catch_up_.take_pull(now, served)) outbox_.send(pull->first, pull->second);
  for (auto& [peer, pulled] : catch_up_.take_replies(now)) outbox_.send(peer, std::move(pulled));
  if (auto reason = tenure_.reason_to_stop(now, applier_.directory().ended()))
    effects_.stop = std::move(reason);

  effects_.sends = outbox_.take(log_.genesis().job);
  effects_.write = log_.take_write(now);
  effects_.confirmed = upstream_.take_confirmed(applier_.index());
  effects_.rerouted = upstream_.take_rerouted();
  deadline_ = unfinished || applier_.behind() ? now : next_deadline(now);
  return std::exchange(effects_, {});
}

void Node::Machine::note_launch(Time now) {
  const Duration trust = kLaunchTrustedInTimeouts * log_.settings().election_timeout;
  log_.note_launch(now < bulletin_at_ + std::min(bulletin_.launch_left, trust));
}

void Node::Machine::notice_stall(Time now) {
  if (now - deadline_ > log_.settings().beat_interval()) election_.excuse_stall(now);
}

// One pass over the parts. True if it gave them more to do.
bool Node::Machine::step(Time now) {
  tree_.tick(now);
  relay_.flush(now);
  relay_.collect([&](const Wave& wave, const Tally& tally, const Tally& fresh) {
    if (steward_) steward_->heard(wave, fresh);
    count(now, wave, tally);
  });
  if (auto applied = applier_.advance(effects_.applied); !applied) effects_.stop = applied.error();
  auto upward = upstream_.flush(now, tree_.working_children(now));
  if (upward && steward_) steward_->receive(now, std::move(*upward));
  run_role(now);

  const bool launching = !questions_.empty();
  for (Launch& launch : std::exchange(questions_, {})) {
    const Wave& wave = relay_.launch(now, std::move(launch));
    if (wave.segment()) follow_coordinator(now, self_.address, wave, log_.term().value);
  }
  return launching;
}

void Node::Machine::count(Time now, const Wave& wave, const Tally& tally) {
  if (const auto* census = std::get_if<Census>(&wave.question)) {
    if (founding_) founding_->count(now, *census, tally);
    return;
  }
  log_.adopt(tally.term);
  if (std::holds_alternative<Vouch>(wave.question)) {
    recovery_.count(now, tally);
  } else if (steward_) {
    const bool quorum = log_.membership().quorum(tally, true);
    if (const auto confirmed = steward_->count(now, wave, tally, quorum)) {
      upstream_.answer({{wave.id.origin, confirmed->ticket}, confirmed->index});
    }
  } else if (election_.count(now, wave, tally, voter_.vouched(), questions_)) {
    const bool unbroken = voter_.coordinator(now, 2 * log_.settings().election_timeout).has_value();
    steward_.emplace(log_, applier_, now, wall_offset_, unbroken);
    steward_->inherit(now, bulletin_, bulletin_at_);
    ++elections_won_;
    effects_.notes.push_back(fmt::format("elected coordinator at entry {}", log_.last().value));
  }
}

void Node::Machine::run_role(Time now) {
  if (founding_ && founding_->tick(now, questions_)) election_.stand(now, questions_);
  if (steward_ && steward_->must_step_down(now)) {
    steward_.reset();
    effects_.notes.emplace_back("no longer the coordinator");
    // If only a failed candidate's term deposed it, the others will have it back at once.
    election_.stand(now, questions_);
  }
  if (steward_) {
    steward_->tick(now, questions_);
    return;
  }
  election_.tick(now, bulletin_.late, questions_);
  for (const Launch& launch : questions_) {
    if (const auto* shortfall = std::get_if<Shortfall>(&launch.question)) last_count_ = *shortfall;
  }
}

Time Node::Machine::next_deadline(Time now) const {
  return std::min({log_.deadline(), catch_up_.deadline(), tree_.deadline(), relay_.deadline(),
                   upstream_.deadline(), steward_ ? steward_->deadline(now) : election_.deadline(),
                   founding_ ? founding_->deadline() : kNever, tenure_.deadline()});
}

bool Node::Machine::in_touch(Time now) const {
  return voter_.coordinator(now, 3 * log_.settings().election_timeout / 2).has_value();
}

NodeStatus Node::Machine::status(Time now) const {
  const bool founding = founding_ && log_.empty();
  const Turnout turnout = founding ? founding_->turnout() : last_count_.turnout;
  return {.job = log_.genesis().job,
          .self = log_.membership().self(),
          .good_standing = log_.membership().good_standing(),
          .in_touch = in_touch(now),
          .coordinator = voter_.coordinator(now, log_.settings().election_timeout),
          .term = log_.term(),
          .last = log_.last(),
          .commit = log_.commit(),
          .applied = applier_.index(),
          .children = tree_.working_children(now),
          .late = bulletin_.late,
          .stuck = bulletin_.stuck,
          .answering = turnout.answering,
          .standing = turnout.standing,
          .readable = turnout.readable,
          .awaited = last_count_.awaited,
          .elections_won = elections_won_,
          .init = founding_ ? founding_->fate() : std::nullopt};
}

}  // namespace pset
