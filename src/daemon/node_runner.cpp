#include "daemon/node_runner.hpp"

#include "base/address.hpp"
#include "fence/labelled_file.hpp"
#include "local/greeting.hpp"
#include "local/job_note.hpp"
#include "overlay/tree_link.hpp"

#include "base/px.hpp"
namespace pset {
namespace {

// The node hears at once of links that its sends found broken. The limit keeps a long chain of such
// news from starving the sockets.
constexpr int kMaxFlushesPerStep = 4;
constexpr Duration kStartPatience = std::chrono::seconds(1);

NodeConfig make_config(const DaemonOptions& options) {
  const auto wall = std::chrono::system_clock::now().time_since_epoch();
  return {
      .self = options.self,
      .hosts = options.hosts,
      .incarnation = Incarnation(random_id()),
      .wall_offset = std::chrono::duration_cast<Duration>(wall) - current_time().time_since_epoch(),
      .contacts = options.contacts,
      .reinstate = options.reinstate,
      .processor_time = [] { return processor_time(CLOCK_PROCESS_CPUTIME_ID); },
      .diskless = is_in_memory(options.dir)};
}

}  // namespace

NodeRunner::NodeRunner(const Surroundings& around)
    : around_(around),
      prober_(around.loop, around.options->self.address,
              std::bind_front(&NodeRunner::on_probed, this)),
      side_paths_(
          around.loop, around.options->identity(),
          [this](Address to, std::string_view packet) { transport_->send_packet(to, packet); },
          std::bind_front(&NodeRunner::on_side_news, this)),
      flap_notices_(
          around.loop, around.options->identity(),
          [this](Address to, std::string_view packet) { transport_->send_packet(to, packet); },
          std::bind_front(&NodeRunner::on_flap_notice, this)) {}

// The port opens first. A long log takes a while, and to others a closed port means a dead daemon.
Result<std::unique_ptr<NodeRunner>> NodeRunner::begin(const Surroundings& around,
                                                      DirectoryLock lock) {
  std::unique_ptr<NodeRunner> life(new NodeRunner(around));
  return life->listen()
      .and_then([&] { return life->read_log(std::move(lock)); })
      .and_then([&] { return life->serve_processes(); })
      .map([&] { return std::move(life); });
}

Result<> NodeRunner::listen() {
  return Transport::open(around_.loop, around_.options->identity(), *this, around_.counters)
      .map([&](std::unique_ptr<Transport> transport) {
        transport_ = std::move(transport);
        if (const int error = transport_->datagram_error(); error != 0) {
          around_.logger.say(fmt::format(
              "cannot open the UDP port: {}; lost packets will delay repairs", uv_strerror(error)));
        }
      });
}

Result<> NodeRunner::read_log(DirectoryLock lock) {
  return Disk::open(around_.loop, around_.options, std::move(lock), around_.logger, *this)
      .map([&](std::unique_ptr<Disk> disk) {
        disk_ = std::move(disk);
        contested_ = is_contested(around_.options->dir);
        const Recovered stored = disk_->log().state();
        node_.emplace(make_config(*around_.options), stored, disk_->log(), current_time());
        if (stored.readable) other_runs_.note_readable();
        for (const Enlistment& yes : stored.enlisted) other_runs_.note_census(yes.job);
        operations_.emplace(*node_);
        // Its processes must find it again well within their timeout.
        disk_->begin(std::min(kStartPatience, node_->settings().process_timeout / 4));
        around_.logger.say(fmt::format("listening on {}, with {} entries in the log",
                                       to_string(around_.options->self.address),
                                       stored.last.value));
      });
}

Result<> NodeRunner::serve_processes() {
  SupervisorServer& supervisors = supervisors_.emplace(
      around_.loop, *node_, [this](ProcessId spare) { return local_->last_read(spare); });
  auto local =
      LocalServer::open(around_.loop, around_.options->dir, *node_, around_.options->identity());
  if (!local) return tl::unexpected(local.error());
  local_ = std::move(*local);
  disk_->keep_socket(kClientSocket, std::bind_front(&LocalServer::listen, local_.get()));
  local_->watch_attaches(std::bind_front(&SupervisorServer::note_attach, &supervisors));
  Result<> made = disk_->make_socket(supervision::kSocketName,
                                     std::bind_front(&SupervisorServer::listen, &supervisors));
  if (!made) return made;
  fences_.emplace(around_.loop, *node_);
  return disk_->make_socket(fence::kSocketName, std::bind_front(&FenceServer::listen, &*fences_));
}

// ---- Running the node ----

void NodeRunner::step(Time now) {
  for (int flushes = 0; flushes < kMaxFlushesPerStep && !halted_; ++flushes) {
    flush_node(now);
    if (!news_) break;
  }
  if (!halted_) {
    fences_->step(now, *transport_);
    disk_->tick(now);
    watch_vote(now);
    if (!px(32)) watch_work(now);
    return;
  }
  transport_->flush(now);
  if (is_superseded()) return;
  if (std::optional<Write> last = node_->last_write(now)) disk_->start(std::move(*last));
}

void NodeRunner::flush_node(Time now) {
  local_->before_flush(now);
  operations_->before_flush(now);
  const Effects effects = node_->flush(now);
  news_ = false;

  if (const Result<> own = other_runs_.check_end(now, *node_); !own) {
    verdict_ = own.error();
    return halt();
  }
  for (const Address peer : effects.nudges) transport_->nudge_standby(now, peer);
  send(now, effects.sends);
  if (effects.write) disk_->start(*effects.write);
  if (const std::optional<End>& end = node_->directory().concluded()) {
    // A scheduler may kill the daemon, or a script copy its log, as soon as the end is known.
    if (std::optional<Write> last = node_->last_write(now)) disk_->start(std::move(*last));
    disk_->record_end({node_->job(), end->status});
  }
  if (effects.compact) disk_->compact(*effects.compact);
  mender_.step(*node_, disk_->log().holes());
  watch_run(now, effects);
  local_->after_flush(now, effects);
  if (const std::string why = local_->take_refusal(); !why.empty()) {
    around_.logger.complain(now, "turned a process away", why);
  }
  prober_.tick(now);
  for (const Address target : effects.probes) probe(now, target);
  side_paths_.tick(now);
  for (const Address peer : effects.side_probes) side_paths_.probe(now, peer);
  for (const Address peer : effects.side_nudges) side_paths_.nudge(now, peer);
  for (const Address peer : effects.summonses) flap_notices_.summon(peer);
  for (const Address peer : effects.side_checks) {
    if (!transport_->lacks_carrier(peer)) side_paths_.check(now, peer);
  }

  operations_->after_flush(now, effects);
  if (supervisors_->step(now, effects)) news_ = true;
  for (const Applied& applied : effects.applied) note_repairs(*applied.entry);
  heap_.after_flush(now, effects);
  for (const std::string& note : effects.notes) around_.logger.say(note);
  const bool has_launcher = fences_->is_in_use() || supervisors_->has_ranks_after_the_end();
  departure_.step(now, *node_, {has_launcher, fences_->owes_result()});
  if (effects.stop && !(effects.stop->status == PSET_ENDED && stays_for_ranks())) {
    verdict_ = effects.stop;
    halt();
  }
}

void NodeRunner::watch_run(Time now, const Effects& effects) {
  if (effects.ended_job) end_nearby_ = {effects.ended_job->job, effects.ended_job->status};
  const bool unsure = other_runs_.is_unsure(now, *node_);
  if (std::exchange(unsure_, unsure) != unsure) local_->keep_strangers_waiting(unsure);
  // An admission comes after any end that the job has had.
  if (contested_ && node_->in_touch(now) && !node_->is_replaying() &&
      !node_->directory().concluded() && node_->status(now).good_standing) {
    contested_ = false;
    disk_->withdraw_contest();
  }
}

void NodeRunner::note_repairs(const Entry& entry) {
  for (RepairStages& repair : decode_stages(entry.stages)) {
    if (repair.epoch >= last_repair_.epoch) last_repair_ = std::move(repair);
  }
}

void NodeRunner::probe(Time now, Address target) {
  if (transport_->lacks_carrier(target) || !prober_.probe(now, target)) {
    node_->probed(now, target, Probed::kUnsent);
  }
  if (const auto ages = transport_->link_ages(target)) {
    node_->link_open(now, target, ages->acknowledged, ages->sent,
                     transport_->standby_silence(now, target));
  }
}

// Beats and their slack take up the other half of the election timeout.
void NodeRunner::watch_work(Time began) {
  const Time now = current_time();
  const Duration spare = node_->settings().election_timeout / 2;
  if (!meter_.overran(began, now, spare / 2) || now - began < spare) return;
  node_->overran(now - began);
  news_ = true;
}

void NodeRunner::send(Time now, const std::vector<Send>& sends) {
  const bool large = node_->roster().voters().count() > 4 * node_->settings().fanout;
  for (const auto& [to, message] : sends) {
    pace_copies(message);
    if (!px(16) && needs_standby(message)) transport_->keep_standby(to);
    encode_to(body_, message);
    const std::optional<Topic> topic = topic_of(message);
    if (body_.size() > (topic ? kMaxFreightBytes : kMaxFrameBytes)) {
      around_.logger.complain(now, "dropped a message to " + to_string(to), "it is too long");
    } else if (topic) {
      transport_->send_freight(now, to, topic->packed(), body_, triage_.haste_of(message, large));
    } else {
      transport_->send(now, to, body_, triage_.haste_of(message, large));
    }
    recycle(body_);
  }
  transport_->flush(now);
}

void NodeRunner::pace_copies(const Message& message) {
  if (const auto time = beat_time_in(message)) transport_->note_beat_time(*time);
}

Time NodeRunner::deadline() const {
  if (halted_) return transport_->deadline();
  if (news_) return Time();
  return std::min({node_->deadline(), local_->deadline(), fences_->deadline(),
                   supervisors_->deadline(), operations_->deadline(), transport_->deadline(),
                   prober_.deadline(), side_paths_.deadline(), disk_->deadline(),
                   departure_.deadline()});
}

std::vector<Memory> NodeRunner::hot_memory() const {
  return {memory_of(*this),     memory_of(*transport_), node_->hot_memory(),
          local_->hot_memory(), memory_of(*disk_),      memory_of(disk_->log())};
}

void NodeRunner::ask_to_stop() {
  node_->ask_to_stop();
  departure_.ask();
}

void NodeRunner::halt() {
  if (std::exchange(halted_, true)) return;
  operations_->abandon();
  disk_->halt();
  local_.reset();
  fences_.reset();
  supervisors_.reset();
}

// ---- From the network ----

void NodeRunner::on_message(Time now, Address from, std::string_view body) {
  if (halted_) return;
  if (fences_->receive(now, from, body)) return;
  const Result<Message> message = decode<Message>(body);
  if (!message) {
    return around_.logger.complain(now, "ignored a message from " + to_string(from),
                                   "it is malformed");
  }
  if (message->job == JobId()) note_next_run();
  const Result<bool> admitted = other_runs_.admit(now, from, *message, *node_);
  if (!admitted) {
    verdict_ = admitted.error();
    halt();
  } else if (*admitted) {
    if (!px(16) && needs_standby(*message)) transport_->keep_standby(from);
    triage_.note_received(*message);
    pace_copies(*message);
    node_->receive(now, from, *message);
    if (message->job == node_->job()) withdraw_entries(from, *message);
  }
}

// A laggard may have got them from another peer. New entries would wait behind them, and be stale
// too when their turn came. One that pulls needs only its next, which may answer its pull.
void NodeRunner::withdraw_entries(Address peer, const Message& message) {
  const auto topic = [](uint64_t index) { return Topic{Topic::Kind::kEntries, index}.packed(); };
  transport_->withdraw(peer, topic(1), topic(commit_of(message).value));
  if (const auto* up = std::get_if<Up>(&message.body); up && up->pulls_from != Index())
    transport_->withdraw(peer, topic(up->pulls_from.value + 1), topic(UINT64_MAX));
}

void NodeRunner::on_arriving(Time now, Address from, uint64_t topic) {
  if (!halted_) node_->arriving(now, from, Topic::unpacked(topic));
}

void NodeRunner::on_link_lost(Time now, Address peer) {
  if (halted_) return;
  node_->link_lost(now, peer);
  news_ = true;
}

void NodeRunner::on_carrier_returned() {
  around_.logger.say("this node's link lost its carrier, and has it again");
}

void NodeRunner::on_probed(const Prober::Answer& answer) {
  if (halted_) return;
  const Time now = current_time();
  if (answer.listening) transport_->path_works(now, answer.from, answer.asked);
  node_->probed(now, answer.from, answer.listening ? Probed::kListening : Probed::kRefused);
}

void NodeRunner::on_side_news(Address peer, SideNews news) {
  if (!halted_) node_->side_news(current_time(), peer, news);
}

void NodeRunner::on_flap_notice(Address peer, Duration ago) {
  if (node_ && !halted_) node_->flapped(current_time(), peer, ago);
}

void NodeRunner::on_bad_input(Address from, const Error& error) {
  around_.logger.complain(current_time(), "closed a link with " + to_string(from), error.message);
}

// ---- From the disk ----

void NodeRunner::on_written() {
  ++around_.counters.syncs;
  if (disk_->log().state().readable) other_runs_.note_readable();
  node_->write_finished(current_time());
}

void NodeRunner::on_disk_failed(const Error& error, bool lost) {
  const Time now = current_time();
  ++around_.counters.disk_failures;
  node_->write_failed(now, lost ? Index() : disk_->log().state().last);
  note_disk_error(now, error.message);
}

void NodeRunner::on_compacted(Result<Compaction> done) {
  if (halted_) return;
  if (!done)
    around_.logger.complain(current_time(), "cannot compact the log", done.error().message);
  node_->compacted(std::move(done));
}

void NodeRunner::watch_vote(Time now) {
  const bool ailing = node_->voteless() && !node_->lacks_history();
  if (ailing == !disk_error_.empty()) return;
  if (ailing) return note_disk_error(now, "the disk hangs, or is too slow to keep up");
  disk_error_.clear();
  around_.logger.say("the log is written again, and this daemon has its vote back");
}

void NodeRunner::note_disk_error(Time now, std::string cause) {
  disk_error_ = std::move(cause);
  around_.logger.complain(now, "no vote until the log can be written", disk_error_);
}

}  // namespace pset
