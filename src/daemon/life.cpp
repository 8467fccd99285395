#include "daemon/life.hpp"

#include "base/address.hpp"
#include "local/end_note.hpp"
#include "local/greeting.hpp"

namespace pset {
namespace {

// A write that finishes at once lets the node answer without a poll between. The limit keeps a long
// chain of them from starving the sockets.
constexpr int kMaxFlushesPerStep = 4;
// It goes out at once, so that a relay's copies for its children take turns in the same memory.
constexpr size_t kLargeMessageBytes = 16 << 10;

NodeConfig make_config(const DaemonOptions& options) {
  const auto wall = std::chrono::system_clock::now().time_since_epoch();
  return {.self = options.self,
          .hosts = options.hosts,
          .incarnation = Incarnation(random_id()),
          .wall_offset =
              std::chrono::duration_cast<Duration>(wall) - current_time().time_since_epoch()};
}

}  // namespace

Life::Life(const Surroundings& around, std::unique_ptr<DurableLog> log)
    : around_(around),
      writer_(around.loop, std::move(log)),
      node_(make_config(around.options), writer_.log().stored().state(), writer_.log().stored(),
            current_time()),
      prober_(around.loop, around.options.self.address, std::bind_front(&Life::on_probed, this)) {}

Life::~Life() { ::unlink((around_.options.dir / kClientSocket).c_str()); }

Result<std::unique_ptr<Life>> Life::begin(const Surroundings& around,
                                          std::optional<uint64_t> resume_at) {
  const DaemonOptions& options = around.options;
  auto log = DurableLog::open({options.dir, options.self.address, random_id(), resume_at});
  if (!log) return tl::unexpected(log.error());
  if (!(*log)->repair_note().empty()) around.logger.say((*log)->repair_note());
  const Index last = (*log)->stored().state().last;

  std::unique_ptr<Life> life(new Life(around, std::move(*log)));
  auto transport = Transport::open(around.loop, options.identity(), *life, around.counters);
  if (!transport) return tl::unexpected(transport.error());
  life->transport_ = std::move(*transport);
  auto local = LocalServer::open(around.loop, options.dir, life->node_);
  if (!local) return tl::unexpected(local.error());
  life->local_ = std::move(*local);

  around.logger.say(fmt::format("listening on {}, with {} entries in the log",
                                to_string(options.self.address), last.value));
  return life;
}

Result<> Life::step(Time now) {
  if (Result<> written = collect_write(now); !written) return written;
  for (int flushes = 0; flushes < kMaxFlushesPerStep && !halted_; ++flushes) {
    flush_node(now);
    if (Result<> written = collect_write(now); !written) return written;
    if (!news_) break;
  }
  if (!halted_) return {};
  transport_->flush(now);
  if (const std::optional<Write> last = node_.last_write(now)) writer_.start(*last);
  return collect_write(now);
}

Result<> Life::collect_write(Time now) {
  const std::optional<Result<>> outcome = writer_.take_outcome();
  if (!outcome) return {};
  if (!*outcome) return *outcome;
  ++around_.counters.syncs;
  node_.write_finished(now);
  news_ = true;
  return {};
}

void Life::flush_node(Time now) {
  local_->before_flush(now);
  operations_.before_flush(now);
  const Effects effects = node_.flush(now);
  news_ = false;

  send(now, effects.sends);
  local_->after_flush(now, effects);
  prober_.tick(now);
  for (const Address target : effects.probes) prober_.probe(now, target);
  if (effects.write) writer_.start(*effects.write);

  operations_.after_flush(now, effects);
  for (const std::string& note : effects.notes) around_.logger.say(note);
  if (effects.stop) {
    verdict_ = effects.stop;
    halt();
  }
}

void Life::send(Time now, const std::vector<Send>& sends) {
  for (const auto& [to, message] : sends) {
    encode_to(body_, message);
    if (body_.size() <= kMaxFrameBytes) {
      transport_->send(now, to, body_);
      if (body_.size() > kLargeMessageBytes) transport_->flush(now);
    } else {
      around_.logger.complain(now, "dropped a message to " + to_string(to), "it is over 64 MiB");
    }
    recycle(body_);
  }
  transport_->flush(now);
}

Time Life::deadline() const {
  if (halted_) return transport_->deadline();
  if (news_) return Time();
  return std::min({node_.deadline(), local_->deadline(), operations_.deadline(),
                   transport_->deadline(), prober_.deadline()});
}

void Life::halt() {
  if (std::exchange(halted_, true)) return;
  if (const std::optional<End>& end = node_.directory().ended()) {
    leave_end_note(around_.options.dir, end->status);
  }
  operations_.abandon();
  local_.reset();
}

void Life::on_message(Time now, Address from, std::string_view body) {
  if (halted_) return;
  const Result<Message> message = decode<Message>(body);
  if (message) return node_.receive(now, from, *message);
  around_.logger.complain(now, "ignored a message from " + to_string(from), "it is malformed");
}

void Life::on_link_lost(Time now, Address peer) {
  if (halted_) return;
  node_.link_lost(now, peer);
  news_ = true;
}

void Life::on_probed(const Prober::Answer& answer) {
  if (halted_) return;
  const Time now = current_time();
  if (answer.listening) transport_->path_works(now, answer.from, answer.asked);
  node_.probed(now, answer.from, answer.listening ? Probed::kListening : Probed::kRefused);
}

void Life::on_bad_input(Address from, const Error& error) {
  around_.logger.complain(current_time(), "closed a link with " + to_string(from), error.message);
}

}  // namespace pset
