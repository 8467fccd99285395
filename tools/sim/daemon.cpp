#include "sim/daemon.hpp"

#include "overlay/tree_link.hpp"
#include "sim/cluster.hpp"
#include "sim/violation.hpp"

namespace pset::sim {
namespace {

constexpr Duration kWallTimeAtStart = 24h * 365 * 57;
constexpr Duration kLongestCompaction = 300ms;
constexpr Duration kLinkIdleTime = 3s;
constexpr Duration kFirstRetry = 204ms;
constexpr double kShareEncoded = 1.0 / 32;
constexpr size_t kLargestMessage = 1 << 20;
constexpr uint64_t kEntriesInAPage = 8;
constexpr uint64_t kStatesInACheck = 16;
constexpr uint32_t kMostHurriedSteps = 1000;

Moment moment_of(const Write& write, const Recovered& stored) {
  if (write.archive) return Moment::kCompaction;
  if (write.entries.empty()) return write.term > stored.term ? Moment::kElection : Moment::kRound;
  return write.entries.back()->roster ? Moment::kRosterChange : Moment::kRound;
}

bool carries_alarm(const Message& message) {
  const auto* down = std::get_if<Down>(&message.body);
  const auto* decision = down ? std::get_if<Decision>(&down->wave->question) : nullptr;
  return decision && decision->alarm;
}

bool carries_entries(const Message& message) {
  if (const auto* pulled = std::get_if<Pulled>(&message.body)) {
    return !pulled->log.entries.empty() || pulled->part || pulled->archive;
  }
  const auto* down = std::get_if<Down>(&message.body);
  return down && down->wave->segment() && !down->wave->segment()->entries.empty();
}

}  // namespace

Daemon::Daemon(Cluster& cluster, Machine machine, Host host)
    : cluster_(cluster),
      timeline_(cluster.timeline()),
      machine_(machine),
      host_(std::move(host)),
      clock_(cluster.random().between(1s, 1000h)),
      alarm_(timeline_, [this] { step(); }),
      link_(timeline_, {std::bind_front(&Daemon::transmit_piece, this),
                        std::bind_front(&Daemon::transmit, this)}),
      sync_time_(cluster.shape().sync_time) {}

Time Daemon::now() const { return clock_.read(timeline_.now()); }

void Daemon::start() {
  if (running()) return;
  const Recovered stored = disk_.state();
  timeline_.trace(name(), "starts: term {}, last {}, commit {}, {}", stored.term.value,
                  stored.last.value, stored.commit.value,
                  stored.readable ? "readable" : "unreadable");
  incarnation_ = Incarnation(cluster_.random().next());
  const Duration wall_time = kWallTimeAtStart + timeline_.now().time_since_epoch() +
                             cluster_.random().between(0s, cluster_.shape().wall_skew);
  NodeConfig config{host_,
                    {},
                    incarnation_,
                    wall_time - now().time_since_epoch(),
                    cluster_.shape().unwritten_bytes,
                    cluster_.shape().compaction};
  cluster_.configure(config);
  node_ = std::make_unique<Node>(std::move(config), stored, static_cast<LogReader&>(*this), now());
  pages_.clear();
  powered_ = true;
  applied_ = Index();
  local_ =
      std::make_unique<LocalLinks>(*node_, boot(), cluster_.shape().tethers ? &tethers_ : nullptr);
  cluster_.reach_changed();
  cluster_.reached(Moment::kStarted, machine_);
  wake();
}

void Daemon::crash(Exit how) {
  powered_ = powered_ && how == Exit::kKilled;
  if (!powered_) side_paths_.forget_neighbours();
  if (!running()) return;
  timeline_.trace(name(), "{}", powered_ ? "stops" : "loses power");
  if (disk_.writing() && !disk_full_ && cluster_.random().chance(powered_ ? 0.7 : 0.2)) sync();
  give_up_write();
  local_->hang_up();
  local_.reset();
  node_.reset();
  incarnation_ = Incarnation();
  paused_ = false;
  backlog_.clear();
  link_.clear();
  links_.clear();
  standbys_.clear();
  reset_links();
  cluster_.reach_changed();
}

void Daemon::reboot() {
  crash(Exit::kPowerLost);
  boot_ = boot_.next();
  tethers_.clear();
}

BootId Daemon::boot() const { return cluster_.shape().boot_ids ? boot_ : BootId(); }

void Daemon::pause() {
  if (!awake()) return;
  timeline_.trace(name(), "freezes");
  paused_ = true;
  cluster_.reach_changed();
}

void Daemon::resume() {
  if (!paused_) return;
  timeline_.trace(name(), "wakes");
  cluster_.reach_changed();
  paused_ = false;
  // A real loop may look at its timers before its sockets, or after.
  if (cluster_.random().chance(0.5)) step();
  for (Timeline::Action& event : std::exchange(backlog_, {})) post(std::move(event));
  wake();
}

void Daemon::skew_clock(int64_t rate, Duration jump) {
  clock_.skew(timeline_.now(), rate, jump);
  const bool keeps_time = rate == Clock::kTrueRate || rate == Clock::kDriftingRate;
  if (!keeps_time || jump != 0s) cluster_.leases().begin_skew(machine());
  if (keeps_time) {
    cluster_.leases().end_skew(machine(),
                               timeline_.now() + cluster_.shape().settings.lease_with_margin());
  }
  cluster_.reach_changed();
  if (running()) local_->clock_changed();
  wake();
}

void Daemon::reset_links() {
  for (const Machine peer : std::exchange(peers_, {})) {
    lose_link(peer);
    const std::optional<Duration> delay = cluster_.network().delay(machine_, peer);
    if (!powered_ || !delay) continue;
    timeline_.after(*delay, [this, peer] { cluster_.daemon(peer).lose_link(machine_); });
  }
}

void Daemon::lose_link(Machine peer) {
  post([this, peer] {
    timeline_.trace(name(), "link to n{} lost", peer);
    node_->link_lost(now(), address_of(peer));
  });
}

Result<EntryPointer> Daemon::read(Index index) {
  return bring_in(index.value / kEntriesInAPage).and_then([&] { return disk_.read(index); });
}

Result<IndexedEntry> Daemon::read_archive(Index after) {
  return bring_in(after.value / kEntriesInAPage).and_then([&] {
    return disk_.read_archive(after);
  });
}

Result<SnapshotPart> Daemon::read_snapshot(uint32_t part) {
  return bring_in(~uint64_t{part}).and_then([&] { return disk_.read_snapshot(part); });
}

// Only the Node's constructor waits for the disk.
Result<> Daemon::bring_in(uint64_t page) {
  if (!running() || !cluster_.shape().cold_reads) return {};
  const auto [known, fresh] = pages_.try_emplace(page, false);
  if (known->second) return {};
  if (fresh) {
    timeline_.after(cluster_.shape().sync_time, [this, page, reader = incarnation_] {
      if (reader == incarnation_) post([this, page] { pages_[page] = true; });
    });
  }
  return fail(PSET_PENDING, "it is not in memory yet");
}

// The delay lets several events share one flush, as they do in a real loop.
void Daemon::wake() {
  alarm_.ring_by(timeline_.now() + cluster_.random().between(1us, cluster_.shape().loop_time));
}

void Daemon::step() {
  if (!awake()) return;
  const bool giant = cluster_.shape().giant;
  if (!giant) local_->before_flush(now());
  Effects effects = node_->flush(now());
  for (const std::string& note : effects.notes) timeline_.trace(name(), "note: {}", note);
  if (const auto& restored = effects.restored) {
    require(restored->index > applied_, "{} went back to a snapshot at {} from entry {}", name(),
            restored->index.value, applied_.value);
    applied_ = restored->index;
    timeline_.trace(name(), "restores the snapshot at {}", applied_.value);
  }
  for (const Applied& applied : effects.applied) {
    require(applied.index == applied_.next(), "{} applied entry {} after {}", name(),
            applied.index.value, applied_.value);
    applied_ = applied.index;
    timeline_.trace(name(), "applies {}", applied_.value);
    cluster_.applied(machine_, applied);
  }
  if (effects.restored ||
      (!giant && !effects.applied.empty() && applied_.value % kStatesInACheck == 0)) {
    cluster_.ledger().past().check_state(machine_, applied_, node_->directory());
  }
  if (effects.compact) compact(*effects.compact);
  for (Send& message : effects.sends) send(std::move(message));
  for (const Address address : effects.nudges) standbys_.nudge(machine_at(address));
  for (const Address address : effects.probes) probe(machine_at(address));
  for (const Address address : effects.side_probes) side_paths_.probe(machine_at(address));
  for (const Address address : effects.side_nudges) side_paths_.nudge(machine_at(address));
  for (const Address address : effects.summonses) side_paths_.summon(machine_at(address));
  for (const Address address : effects.side_checks) side_paths_.check(machine_at(address));
  if (!giant) local_->after_flush(now(), effects);
  if (!giant) cluster_.leases().shown(timeline_.now(), machine_, clock_, node_->lease());
  if (effects.write) begin_write(std::move(*effects.write));
  if (effects.stop) return exit(*effects.stop);

  if (disk_lost_ && !disk_.writing() && disk_.state().readable && disk_.state().last >= applied_) {
    // Standing in a seat that may yet be overwritten says nothing of the seat that it will get.
    disk_lost_ = !status().good_standing || !node_->self();
  }
  const Time deadline = std::min(node_->deadline(), local_->desk().deadline());
  check_progress(deadline);
  alarm_.ring_by(std::max(clock_.when(deadline), timeline_.now() + 1us));
}

void Daemon::check_progress(Time deadline) {
  hurried_steps_ = deadline <= now() + 1us ? hurried_steps_ + 1 : 0;
  require(hurried_steps_ < kMostHurriedSteps, "busy loop: {}'s deadline does not advance", name());
}

void Daemon::send(Send send) {
  const Machine peer = machine_at(send.to);
  require(peer < cluster_.size(), "{} sends to {}, which nobody named", name(), to_string(send.to));
  ++messages_;
  peers_.insert(peer);
  if (carries_alarm(send.message)) cluster_.reached(Moment::kAlarm, machine_);
  if (cluster_.on_send) cluster_.on_send(send.message);
  if (!cluster_.shape().giant && cluster_.random().chance(kShareEncoded)) {
    const std::string bytes = encode(send.message);
    require(bytes.size() < kLargestMessage, "runaway: {} sends {} bytes: {}", name(), bytes.size(),
            describe(send.message));
    Result<Message> decoded = decode<Message>(bytes);
    require(decoded.has_value(), "{} sends a message that does not decode: {}", name(),
            describe(send.message));
    send.message = std::move(*decoded);
  }
  while (cluster_.network().repeats()) link_.send(peer, send.message);
  link_.send(peer, std::move(send.message));
}

bool Daemon::reaches(Machine peer) const {
  const Network& network = cluster_.network();
  return cluster_.daemon(peer).running() && network.passes(machine_, peer) &&
         network.passes(peer, machine_);
}

void Daemon::tend_standby(Machine peer) {
  if (cluster_.shape().giant || !reaches(peer)) return;
  Daemon& other = cluster_.daemon(peer);
  standbys_.tend(peer, !firewall_ || !other.firewall_);
  other.standbys_.tend(machine_, !firewall_ || !other.firewall_);
}

// A machine without power resets nothing.
bool Daemon::has_link(Machine peer) const {
  const auto link = links_.find(peer);
  const Daemon& other = cluster_.daemon(peer);
  return link != links_.end() && (link->second.peer == other.incarnation_ || !other.powered_) &&
         timeline_.now() < link->second.used_at + kLinkIdleTime;
}

bool Daemon::use_link(Machine peer) {
  Daemon& other = cluster_.daemon(peer);
  const bool open = has_link(peer);
  if (!open && other.firewall_) return false;
  const bool answers = reaches(peer);
  if (cluster_.shape().giant) return true;
  if (open && !answers && links_.at(peer).stalled_at == kNever) {
    links_.at(peer).stalled_at = links_.at(peer).tried_at = timeline_.now();
    retry_link(peer);
  }
  if (!answers) return true;
  // Otherwise a new link takes the stalled one's place.
  if (open && other.firewall_ && links_.at(peer).stalled_at != kNever) return false;
  links_[peer] = {other.incarnation_, timeline_.now()};
  other.links_[machine_] = {incarnation_, timeline_.now()};
  return true;
}

// Each of TCP's waits is twice the last.
void Daemon::retry_link(Machine peer) {
  const Time since = links_.at(peer).stalled_at;
  timeline_.after(timeline_.now() - since + kFirstRetry, [this, peer, since] {
    if (!has_link(peer) || links_.at(peer).stalled_at != since) return;
    OpenLink& link = links_.at(peer);
    link.tried_at = timeline_.now();
    if (!reaches(peer)) return retry_link(peer);
    link = {link.peer, timeline_.now()};
  });
}

void Daemon::transmit(Machine peer, Message message) {
  Network& network = cluster_.network();
  const bool fits =
      !(network.is_narrow(peer) || network.is_narrow(machine_)) || !carries_entries(message);
  const std::optional<Duration> delay =
      fits && use_link(peer) ? network.delay(machine_, peer) : std::nullopt;
  if (timeline_.tracing()) {
    timeline_.trace(name(), "-> n{} {}{}", peer, describe(message), delay ? "" : " (lost)");
  }
  if (!delay) return;
  if (needs_standby(message)) tend_standby(peer);
  const Duration queued =
      network.enqueue(timeline_.now(), peer, [&] { return encode(message).size(); });
  timeline_.after(*delay + queued, [this, peer, message = std::move(message)] {
    cluster_.daemon(peer).deliver(machine_, message);
  });
}

void Daemon::transmit_piece(Machine peer, Topic topic) {
  Network& network = cluster_.network();
  if (network.is_narrow(peer) || network.is_narrow(machine_)) return;
  const std::optional<Duration> delay = network.delay(machine_, peer);
  if (!delay) return;
  timeline_.after(*delay, [this, topic, &receiver = cluster_.daemon(peer)] {
    if (!cluster_.network().passes(machine_, receiver.machine())) return;
    receiver.post([this, topic, &receiver] {
      receiver.node().arriving(receiver.now(), address_of(machine_), topic);
    });
  });
}

void Daemon::deliver(Machine from, const Message& message) {
  if (!cluster_.network().passes(from, machine_)) return;
  if (!running()) {
    peers_.insert(from);
    return reset_links();
  }
  peers_.insert(from);
  // What the kernel has taken is read after a pause, whatever has become of its sender.
  post([this, from, message] {
    if (timeline_.tracing()) timeline_.trace(name(), "<- n{} {}", from, describe(message));
    ++messages_;
    node_->receive(now(), address_of(from), message);
  });
}

void Daemon::probe(Machine peer) {
  require(peer < cluster_.size(), "{} probes a machine that nobody named", name());
  if (has_link(peer)) {
    const OpenLink& link = links_.at(peer);
    node_->link_open(now(), address_of(peer),
                     timeline_.now() - std::max(link.used_at, standbys_.acknowledged_at(peer)),
                     timeline_.now() - std::max(link.used_at, link.tried_at),
                     standbys_.silence(peer));
  }
  Network& network = cluster_.network();
  const std::optional<Duration> there = network.delay(machine_, peer);
  timeline_.trace(name(), "probes n{}{}", peer, there ? "" : " (lost)");
  if (!there) return;
  const Duration queued = network.enqueue(timeline_.now(), peer, [] { return size_t{0}; });
  timeline_.after(*there + queued, [this, peer, &network, asker = incarnation_] {
    const Daemon& asked = cluster_.daemon(peer);
    const std::optional<Probed> answer = asked.answer_probe();
    std::optional<Duration> back = network.delay(peer, machine_);
    if (!answer || !back) return;
    if (asked.port_ == Port::kTardy) *back += cluster_.random().spread(10ms, kLongestStraggle);
    timeline_.after(*back, [this, peer, asker, answer = *answer] {
      if (asker != incarnation_) return;
      post([this, peer, answer] {
        timeline_.trace(name(), "n{}'s port {}", peer,
                        answer == Probed::kListening ? "listens" : "refuses");
        node_->probed(now(), address_of(peer), answer);
      });
    });
  });
}

std::optional<Probed> Daemon::answer_probe() const {
  if (port_ == Port::kResetting) return Probed::kRefused;
  if (port_ == Port::kDropping || firewall_ || !powered_) return std::nullopt;
  return running() || port_ == Port::kSquatted ? Probed::kListening : Probed::kRefused;
}

void Daemon::begin_write(Write write) {
  timeline_.trace(name(), "writes term {}, {} entries at {}, commit {}{}", write.term.value,
                  write.entries.size(), write.first.value, write.commit.value,
                  write.readable ? "" : ", unreadable");
  if (write.archive) {
    timeline_.trace(name(), "and the archive from {} to {}{}", write.archive->after.value,
                    write.archive->through.value, write.snapshot ? ", and the snapshot" : "");
  }
  cluster_.ledger().check_write(machine_, applied_, write);
  cluster_.reached(moment_of(write, disk_.state()), machine_);
  disk_.begin(std::move(write));
  timeline_.after(cluster_.random().between(sync_time_ / 2, sync_time_ * 2),
                  [this, write = ++writes_] {
                    if (write == writes_) finish_write();
                  });
}

// The thread reads the files that were open when it began, and may take long.
void Daemon::compact(const CompactionOrder& order) {
  timeline_.trace(name(), "compacts through {}", order.through.value);
  const Result<Compaction> done = pset::compact(disk_, order);
  require(done || !disk_.state().readable, "{} can't compact its log", name());
  timeline_.after(cluster_.random().spread(100us, kLongestCompaction),
                  [this, done, asker = incarnation_] {
                    if (asker == incarnation_) post([this, done] { node_->compacted(done); });
                  });
}

void Daemon::set_disk_hung(bool hung) {
  disk_hung_ = hung;
  if (std::exchange(write_hangs_, false)) finish_write();
}

void Daemon::delete_log() {
  PSET_ASSERT(awake());
  timeline_.trace(name(), "loses its log");
  give_up_write();
  disk_.roll_back(0);
  disk_lost_ = true;
  post([this] { node_->write_failed(now(), Index()); });
}

void Daemon::give_up_write() {
  disk_.tear();
  write_hangs_ = false;
  ++writes_;
}

void Daemon::finish_write() {
  write_hangs_ = disk_hung_;
  if (write_hangs_) return;
  if (disk_full_) {
    timeline_.trace(name(), "write fails");
    const Index intact = disk_.state().last;
    give_up_write();
    return post([this, intact] { node_->write_failed(now(), intact); });
  }
  sync();
  cluster_.reached(Moment::kSynced, machine_);
  post([this] { node_->write_finished(now()); });
}

void Daemon::sync() {
  timeline_.trace(name(), "synced");
  cluster_.ledger().synced(machine_, disk_.sync());
}

void Daemon::exit(const Error& reason) {
  timeline_.trace(name(), "exits: {}", reason.message);
  const bool ended = reason.status == PSET_ENDED && cluster_.sets().ended();
  const bool retired = reason.status == PSET_EVICTED && cluster_.was_retired(machine_);
  require(ended || retired, "{} exits for no good reason: {}", name(), reason.message);
  crash(Exit::kKilled);
}

}  // namespace pset::sim
