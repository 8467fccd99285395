#include "node/machine.hpp"

#include <algorithm>

#include "base/address.hpp"
#include "base/arp.hpp"
#include "base/hash.hpp"
#include "base/overloaded.hpp"

namespace pset {
namespace {

constexpr int kStepsInAFlush = 8;

// Of a wave that comes before an election.
LogPosition last_of_origin(const Wave& wave) {
  if (const auto* pre_vote = std::get_if<PreVote>(&wave.question)) return pre_vote->last;
  const auto* vouch = std::get_if<Vouch>(&wave.question);
  return vouch ? vouch->last : LogPosition();
}

}  // namespace

Node::Machine::Machine(NodeConfig config, const Recovered& recovered, LogReader& disk, Time now)
    : self_(std::move(config.self)),
      wall_offset_(config.wall_offset),
      leased_family_(config.leased_family),
      quiet_work_(config.quiet_work),
      log_(Membership(self_.address, config.incarnation, config.hosts,
                      std::move(config.roster_maker)),
           recovered, disk, config.unwritten_bytes),
      clock_(now),
      patience_(log_.genesis().settings),
      voter_(log_, patience_.settings()),
      catch_up_(log_, patience_.settings(), self_.address, now, std::move(config.contacts)),
      election_(log_, patience_, now),
      tree_(log_.membership(), patience_, outbox_),
      relay_(log_, patience_, voter_, tree_, outbox_),
      applier_(log_, std::move(config.directory)),
      compactor_(log_, config.compaction, config.incarnation.value),
      upstream_(log_.membership(), patience_, applier_.directory(), tree_, self_.address, outbox_),
      freshness_(patience_.settings(), upstream_),
      lease_(log_, patience_.settings()),
      extensions_(log_, applier_, lease_, voter_, outbox_, leased_family_, now),
      ousted_(patience_.settings()),
      roster_dates_(now),
      enrolment_(log_, catch_up_, upstream_, self_,
                 {recovered.readable, config.reinstate,
                  std::ranges::count(config.hosts, self_.address, &Host::address) != 0}),
      lookout_(log_.membership(), patience_, applier_.directory(), tree_),
      keepalive_(log_.membership(), patience_),
      checkup_(log_, patience_, election_, outbox_, std::move(config.processor_time)) {
  if (config.diskless) voter_.note_diskless();
}

Time Node::Machine::enter(Time real) {
  const Duration stall = clock_.advance(real, patience_.settings().beat_interval());
  patience_.tick(clock_.now());
  if (stall > Duration()) patience_.note_stall(stall);
  if (stall > Duration()) lookout_.stalled(stall);
  freshness_.stalled(stall);
  return clock_.now();
}

void Node::Machine::receive(Time now, Address from, const Message& message) {
  const JobId job = voter_.reserved_for(now).value_or(log_.genesis().job);
  if (job != JobId() && message.job != JobId() && message.job != job) return;
  // A daemon with no log may be of the next run on these hosts, which must not inherit this end.
  if (message.job == JobId() && applier_.directory().concluded()) {
    if (coordinator_) coordinator_->give_up_on(from);
    if (std::holds_alternative<Pull>(message.body))
      outbox_.send(from, Pong{.ended = applier_.directory().concluded()->status});
    return;
  }
  if (const auto* pong = std::get_if<Pong>(&message.body); pong && pong->ended) {
    effects_.ended_job = {message.job, *pong->ended};
    return;
  }
  if (const auto* extension = std::get_if<Extension>(&message.body))
    return extensions_.receive(clock_.real(), from, *extension);
  if (const auto* echo = std::get_if<Echo>(&message.body)) return checkup_.receive(now, *echo);
  if (const auto* up = std::get_if<Up>(&message.body)) tree_.note_stuck(now, from, up->stuck);
  // A relay that hears no waves may still be a witness or a candidate, and must be replaced all the
  // same.
  if (!std::holds_alternative<Ping>(message.body) && !std::holds_alternative<Down>(message.body) &&
      !std::holds_alternative<Pull>(message.body) &&
      !std::holds_alternative<Testimonies>(message.body))
    tree_.heard(from);
  lookout_.heard(now, from);
  std::visit(Overloaded{
                 [&](const Down& down) { receive_wave(now, from, down); },
                 [&](const Up& up) {
                   relay_.receive(now, from, up);
                   if (!up.tally.no.empty()) catch_up_.suggest(from);
                 },
                 [&](const Ping& ping) {
                   if (voter_.is_stuck() && in_touch()) return;
                   if (ping.orphan && keepalive_.has_beat(now)) relay_.take_in(now, from);
                   outbox_.send(from, Pong{keepalive_.has_beat(now)});
                 },
                 [&](const Pong& pong) {
                   relay_.receive_pong(now, from);
                   keepalive_.pong(from, pong.has_beat);
                   drop_lapse(from);
                 },
                 [](const Echo&) {},
                 [&](const Upward& upward) { upstream_.receive(now, from, upward); },
                 [&](const Receipt& receipt) { upstream_.receive(now, receipt); },
                 [&](const AskAnswer& answer) { upstream_.answer(answer); },
                 [&](const Pull& pull) {
                   if (pull.commit < log_.commit()) enrolment_.parting().pulled(now);
                   catch_up_.serve(now, from, pull);
                   // Its roster or a firewall may keep this daemon's waves from the puller.
                   const bool ahead = pull.commit > log_.commit() && !log_.empty();
                   if (ahead && !in_touch()) catch_up_.hurry(now, from);
                 },
                 [&](const Pulled& pulled) {
                   catch_up_.receive(now, from, pulled);
                   const bool seated = !log_.empty() && log_.membership().self();
                   if (seated && pulled.in_touch && keepalive_.has_nobody_to_call(now))
                     outbox_.send(from, Ping{.orphan = true});
                 },
                 [&](const Testimonies& testimonies) { lookout_.pass_on(testimonies); },
                 [](const Extension&) {},
             },
             message.body);
}

void Node::Machine::arriving(Time now, Address from, Topic topic) {
  lookout_.heard(now, from);
  catch_up_.arriving(now, from, topic);
  if (topic.kind != Topic::Kind::kParcel && catch_up_.pulls_from(now) != Index())
    voter_.note_busy_link(now);
}

void Node::Machine::overran(Duration length) {
  if (!coordinator_) return;
  patience_.note_overrun(length);
  questions_.push_back({Overrun{length}});
}

// Readers ask between flushes.
void Node::Machine::hasten_borrowing() {
  if (!log_.borrowed().has_wants()) return;
  clock_.expect(std::min(clock_.due(), clock_.to_real(catch_up_.deadline())));
}

void Node::Machine::receive_wave(Time now, Address from, const Down& down) {
  const Wave& wave = *down.wave;
  if (down.receipt) upstream_.receive(now, *down.receipt);
  // Once the entry is committed, others have it, and a slow relay is not worth waiting for.
  if (const Segment* segment = wave.segment(); segment && down.entry_follows) {
    const bool lacks_only_that =
        segment->commit <= log_.matched() && log_.matched() < segment->last();
    if (segment->term == log_.term() && lacks_only_that) log_.expect_next(now);
  }
  const Index matched = log_.matched();
  extensions_.bar(wave.question);
  const bool fresh = relay_.receive(now, from, down);
  if (wave.job == JobId() || (!log_.empty() && wave.job != log_.genesis().job)) return;
  if (!log_.empty() && wave.segment()) catch_up_.pushed(now, *wave.segment(), matched);
  lease_.note_arrival(clock_.real(), wave);
  hear_alarm(wave);
  if (!fresh) return;
  if (log_.empty()) {
    catch_up_.want(now, from, Index(1), Index(1));
  } else if (const Segment* segment = wave.segment(); segment && segment->term == log_.term()) {
    catch_up_.want(now, from, segment->last(), std::max(segment->commit, enrolment_.awaited()));
    follow_coordinator(now, from, wave);
  } else if (const auto* shortfall = std::get_if<Shortfall>(&wave.question)) {
    if (!in_touch()) note_count(now, *shortfall);
  } else if (const auto* overrun = std::get_if<Overrun>(&wave.question)) {
    patience_.note_overrun(overrun->length);
  } else if (last_of_origin(wave) > log_.end() && !in_touch()) {
    catch_up_.hurry(now, from);
  }
  note_vote(wave);
  election_.heard(now, wave);  // last, since a Beat may have lengthened the patience
  if (in_touch() && election_.is_candidates_heir(wave, bulletin_.late))
    lookout_.await_candidate(now, wave.origin);
}

void Node::Machine::note_count(Time now, Shortfall count) {
  last_count_ = std::move(count);
  counted_at_ = now;
}

// Nothing repeats an alarm, so it counts even if a later wave has overtaken it.
void Node::Machine::hear_alarm(const Wave& wave) {
  const auto* decision = std::get_if<Decision>(&wave.question);
  if (decision && decision->alarm && decision->log.term == log_.term())
    upstream_.hear(decision->alarm);
}

void Node::Machine::note_vote(const Wave& wave) {
  const auto* vote = std::get_if<Vote>(&wave.question);
  if (vote && vote->term == log_.term()) freshness_.heard(clock_.real(), wave);
}

void Node::Machine::follow_coordinator(Time now, Address from, const Wave& wave) {
  if (wave.id.origin == newest_.origin && wave.id.number < newest_.number) return;
  newest_ = wave.id;
  if (!in_touch()) upstream_.begin_spell();
  voter_.heard_coordinator({wave.origin, now, clock_.real()});
  upstream_.follow(now, from, wave.segment()->term);
  freshness_.heard(clock_.real(), wave);
  if (const auto* beat = std::get_if<Beat>(&wave.question)) {
    bulletin_ = beat->bulletin;
    bulletin_at_ = now;
    lease_.renew(wave.id.origin, bulletin_);
    extensions_.follow(from, bulletin_);
    ousted_.shorten(clock_.real(), bulletin_.upheaval, bulletin_.lease_left);
    patience_.adopt(bulletin_.delays);
    if (beat->routine) {
      clock_lead_.note(wave.id, bulletin_, wall_time(), log_.membership().self());
      const bool heir = election_.is_heir(wave.origin, bulletin_.late);
      lookout_.beat(now, from, wave, heir);
      voter_.note_arp_wait(lookout_.own_arp_wait(now));
      if (catch_up_.pulls_from(now) != Index()) lookout_.leave_coordinator_to_others();
      checkup_.beat(now, wave, heir);
      keepalive_.beat(now, from, wave.origin);
    }
    note_count(now, {.turnout = bulletin_.turnout, .voteless = bulletin_.voteless});
    // If another daemon ever sends a wave, this coordinator has probably failed.
    Bitmap doubtful = election_.passed_over(bulletin_.late);
    doubtful.set(wave.origin);
    tree_.avoid(std::move(doubtful));
  }
}

void Node::Machine::link_lost(Time now, Address peer) {
  tree_.lost(now, peer);
  upstream_.lost(peer);
}

Result<> Node::Machine::init(const Genesis& genesis, const Layout& layout, Duration wait) {
  if (!log_.empty()) {
    return fail(PSET_CONFLICT, "this daemon already belongs to job {:016x}",
                log_.genesis().job.value);
  }
  if (founding_ && !founding_->fate()) return fail(PSET_CONFLICT, "another init is under way");
  if (!log_.membership().self()) {
    return fail(PSET_BAD_ARGUMENT, "this daemon's own address is not in its host list");
  }
  return genesis.settings.check().and_then([&] { return check_layout(layout); }).map([&] {
    Entry first{.time = wall_time(),
                .genesis = genesis,
                .batch = encode(Batch{{Change{.layout = layout}}})};
    // Loopback needs no ARP, and no other machine can join a job there.
    std::optional<Duration>& arp_wait = first.genesis->settings.arp_wait;
    if (!arp_wait) arp_wait = is_loopback(ip_of(self_.address)) ? Duration() : kArpRetry;
    founding_.emplace(log_, patience_, std::move(first), clock_.real(), wait);
  });
}

void Node::Machine::told_dead(Time now, const Bitmap& nodes) {
  const std::optional<Contact>& contact = voter_.contact();
  if (coordinator_ || election_.is_standing() || !contact || !nodes.test(contact->coordinator))
    return;
  election_.stand(now, questions_, contact->coordinator);
}

void Node::Machine::force_recovery(Time now) {
  if (log_.empty()) return;
  const Roster& roster = log_.membership().committed();
  Vouch vouch = recovery_.next(now, patience_.for_election(), roster.voters());
  // What is coming may add seats, whose daemons have yet to be asked.
  if (catch_up_.is_fetching(now)) vouch = {};
  vouch.last = std::max(vouch.last, log_.end());
  pull_from_one_of(now, recovery_.holders());
  const bool first = !vouch.seats.empty() && !voter_.is_vouched_for(now);
  questions_.push_back({std::move(vouch)});
  if (first && !in_touch() && !election_.is_standing()) election_.stand(now, questions_);
}

void Node::Machine::pull_from_one_of(Time now, const Bitmap& seats) {
  const Roster& roster = log_.membership().committed();
  std::vector<Address> peers;
  (seats & roster.voters()).for_each([&](NodeId seat) {
    peers.push_back(roster.host(seat).address);
  });
  if (peers.empty()) return;
  catch_up_.hurry(now, peers[hash_number(now.time_since_epoch().count()) % peers.size()]);
}

Effects Node::Machine::flush(Time now) {
  enrolment_.ask_for_seat(now, in_touch());
  look_out(now);
  check_coordinator(now);
  bool unfinished = true;
  for (int steps = 0; unfinished && steps < kStepsInAFlush; ++steps) unfinished = step(now);

  // Observers may still pass waves to a daemon that has lost its seat; it must pull to get another.
  const bool served = in_touch() && log_.membership().self();
  if (auto pull = catch_up_.take_pull(now, served)) outbox_.send(pull->first, pull->second);
  // A daemon without a coordinator turns to one whose pull shows that it is ahead.
  if (const auto sleeper = coordinator_ ? coordinator_->take_call(now) : std::nullopt)
    outbox_.send(*sleeper, Pull{log_.matched(), log_.commit(), log_.term()});
  for (auto& [peer, pulled] : catch_up_.take_replies(now)) {
    // A log with lost commits hears the coordinator before it learns that it is lost.
    pulled.in_touch = in_touch() && log_.position(log_.matched()).term == log_.term();
    outbox_.send(peer, std::move(pulled));
  }
  effects_.farewell = enrolment_.reason_to_part(now, applier_.directory().concluded());
  if (bulletin_.all_told) enrolment_.parting().all_told(now);
  if (auto reason = enrolment_.reason_to_stop(now, effects_.farewell))
    effects_.stop = std::move(reason);

  lease_.flush(applier_.index());
  extensions_.flush(clock_.real(), effects_);
  upstream_.hand_out_receipts(now);
  effects_.sends = outbox_.take(log_.genesis().job);
  if (coordinator_) checkup_.note_sent(effects_.sends);
  effects_.write = log_.take_write(now);
  if (effects_.restored) compactor_.note_snapshot(applier_.snapshot_bytes());
  for (const auto& [index, entry, batch] : effects_.applied)
    compactor_.note(now, index, *entry, batch);
  effects_.compact = compactor_.take_order(now);
  effects_.confirmed = upstream_.take_confirmed(applier_.index());
  freshness_.flush(now, clock_.real(), applier_.index());
  clock_.expect(unfinished || applier_.busy() ? clock_.real() : next_deadline(now));
  return std::exchange(effects_, {});
}

void Node::Machine::look_out(Time now) {
  for (const Testimony& testimony :
       upstream_.pass_on(lookout_.flush(now, in_touch(), effects_.probes))) {
    if (coordinator_) coordinator_->judge().add(now, testimony);
  }
  for (std::string& note : lookout_.take_notes()) effects_.notes.push_back(std::move(note));
  effects_.nudges = lookout_.take_nudges();
  effects_.side_checks = lookout_.take_side_checks();
  effects_.side_probes = lookout_.take_side_probes();
  effects_.side_nudges = lookout_.take_side_nudges();
  effects_.summonses = lookout_.take_summonses();
  for (const Address peer : lookout_.take_pings()) outbox_.send(peer, Ping{});
  if (keepalive_.misses_beats(now)) deny_lapse();
  for (const Address peer : keepalive_.take_pings(now, bulletin_)) {
    outbox_.send(peer, Ping{keepalive_.asks_for_beats(peer)});
    if (keepalive_.wants_probe(peer)) effects_.probes.push_back(peer);
  }
  // Answers to probes wait in the same queue as a long entry.
  const auto silent = lookout_.silent_coordinator(now);
  if (silent && now >= log_.expected_until()) election_.suspect(now, *silent);
}

void Node::Machine::check_coordinator(Time now) {
  const std::optional<NodeId> gray = checkup_.tick(now);
  if (!gray || election_.is_standing()) return;
  effects_.notes.push_back(
      fmt::format("stands for election: {} answers far more slowly than other daemons",
                  log_.membership().latest().host(*gray).name));
  election_.stand(now, questions_, gray);
}

// Beats have stopped, and the last one told of an outage of this daemon's that its reply has ended.
// A successor would go on counting from there, and add the next outage to it.
void Node::Machine::deny_lapse() {
  const auto self = log_.membership().self();
  if (!self || !voter_.contact() || voter_.is_stuck()) return;
  if (std::ranges::count(bulletin_.lapses, *self, &Lapse::node) == 0) return;
  for (const NodeId heir : election_.heirs(voter_.contact()->coordinator, bulletin_.late)) {
    if (heir != *self) outbox_.send(log_.membership().latest().host(heir).address, Pong{});
  }
}

void Node::Machine::drop_lapse(Address peer) {
  if (bulletin_.lapses.empty()) return;
  const auto seat = log_.membership().latest().seat_at(peer);
  if (!seat || !bulletin_.late.test(*seat)) return;  // an answer does not show that it is well
  std::erase_if(bulletin_.lapses, [&](const Lapse& lapse) { return lapse.node == seat; });
}

// One pass over the parts. True if it gave them more to do.
bool Node::Machine::step(Time now) {
  tree_.tick(now);
  relay_.note_pulling(catch_up_.pulls_from(now));
  relay_.flush(now);
  relay_.collect([&](const Wave& wave, const Tally& tally, const Tally& fresh) {
    if (coordinator_) coordinator_->heard(wave, fresh);
    count(now, wave, tally);
  });
  if (auto applied = applier_.advance(effects_); !applied) effects_.stop = applied.error();
  ousted_.absorb(clock_.real(), effects_);
  roster_dates_.absorb(clock_.real(), effects_);
  for (Upward& upward : upstream_.flush(now, coordinator_ ? coordinator_->room() : 0)) {
    if (coordinator_) coordinator_->receive(now, std::move(upward));
  }
  run_role(now);

  const bool starting = !questions_.empty();
  for (NewWave& started : std::exchange(questions_, {})) {
    started.stalled = clock_.stalled();
    if (auto* beat = std::get_if<Beat>(&started.question)) {
      if (beat->routine) beat->bulletin.wall_time -= clock_lead_.get();
      if (coordinator_ && beat->routine) coordinator_->shorten(ousted_);
      beat->bulletin.lease_left = std::max(ousted_.clear_at() - clock_.real(), Duration());
    }
    started.date = freshness_.date(clock_.real(), log_.membership().incarnation());
    extensions_.bar(started.question);
    const Wave& wave = relay_.start(now, std::move(started));
    lease_.note_arrival(clock_.real(), wave);
    hear_alarm(wave);
    if (wave.segment()) follow_coordinator(now, self_.address, wave);
    note_vote(wave);
  }
  return starting;
}

void Node::Machine::count(Time now, const Wave& wave, const Tally& tally) {
  if (const auto* census = std::get_if<Census>(&wave.question)) {
    if (founding_) founding_->count(clock_.real(), *census, tally);
    return;
  }
  log_.adopt(tally.term);
  // Its log passes for the better one, so it would keep all the others from being elected.
  if (!tally.diverged.empty() &&
      is_majority(tally.diverged & tally.yes, log_.membership().committed().voters())) {
    return log_.note_contradiction();
  }
  if (std::holds_alternative<Vouch>(wave.question)) {
    recovery_.count(now, tally);
  } else if (coordinator_) {
    const bool quorum = gate_.is_quorum(now, wave, tally, log_.membership());
    if (const auto confirmed = coordinator_->count(now, wave, tally, quorum)) {
      upstream_.answer({{wave.id.origin, confirmed->ticket}, confirmed->index});
    }
  } else if (election_.count(now, wall_time(), wave, tally, questions_)) {
    take_office(now, tally);
  }
}

void Node::Machine::take_office(Time now, const Tally& votes) {
  // A quorum that may lack commits may also lack every daemon that answered the last beats.
  const Duration quiet =
      election_.may_lack_commits() ? Duration() : votes.quiet.value_or(Duration());
  coordinator_.emplace(
      log_, applier_, patience_,
      LeaseGrantor(patience_.settings(), clock_, log_.membership(), roster_dates_, leased_family_,
                   quiet),
      quiet_work_.value_or(Pace::quiet_work_of(log_.membership().committed().voters().count())),
      now, wall_time(), election_.may_lack_commits());
  drop_lapse(self_.address);
  // Counts from before a longer gap may be of another silence.
  if (in_touch()) coordinator_->inherit(bulletin_, now - bulletin_at_);
  if (const auto outage = lookout_.coordinators_outage(election_.polled_at()))
    coordinator_->judge().inherit(*outage);
  ++elections_won_;
  effects_.notes.push_back(fmt::format("elected coordinator at entry {}", log_.last().value));
}

void Node::Machine::run_role(Time now) {
  if (founding_ && founding_->tick(clock_.real(), questions_)) election_.stand(now, questions_);
  if (coordinator_ && coordinator_->must_step_down(now)) {
    const bool deposed = coordinator_->term() != log_.term() && coordinator_->was_working(now);
    const bool unheeded = coordinator_->is_unheeded() && !deposed;
    // After a stall the others would wait a whole node timeout for its beats, and be out of touch.
    if (coordinator_->term() == log_.term() && coordinator_->was_working(now)) {
      questions_.push_back({Resignation{log_.term()}});
    }
    coordinator_.reset();
    effects_.notes.emplace_back("no longer the coordinator");
    if (unheeded) {
      voter_.presume_stuck();
      election_.stand_aside(now);
    } else if (deposed) {
      // If only a failed candidate's term deposed it, the others will have it back at once.
      election_.stand(now, questions_);
    } else {
      election_.give_way(now);
    }
  }
  if (coordinator_) return coordinator_->tick(now, wall_time(), questions_);
  election_.tick(now, bulletin_.late, questions_);
  for (const NewWave& started : questions_) {
    const auto* shortfall = std::get_if<Shortfall>(&started.question);
    if (!shortfall) continue;
    note_count(now, *shortfall);
    // The others who have refused will stand themselves.
    pull_from_one_of(now, shortfall->refused & shortfall->voteless);
  }
}

// In real time. A founding goes by that too, since the others' reservations run out while it
// stalls.
Time Node::Machine::next_deadline(Time now) const {
  const Time due = std::min({log_.deadline(), catch_up_.deadline(), tree_.deadline(),
                             relay_.deadline(), upstream_.deadline(),
                             coordinator_ ? coordinator_->deadline(now) : election_.deadline(),
                             enrolment_.deadline(now), compactor_.deadline(), lookout_.deadline(),
                             keepalive_.deadline(), checkup_.deadline()});
  return std::min({clock_.to_real(due), freshness_.deadline(clock_.real()), extensions_.deadline(),
                   founding_ ? founding_->deadline() : kNever});
}

}  // namespace pset
