#include "launch/pmi/wire_up.hpp"

#include <charconv>

#include "base/overloaded.hpp"
#include "wire/stream.hpp"

namespace pset::launch {

using Kind = Ending::Kind;

// Open MPI aborts a rank whose peer has died, and that may be heard of before the death is. But a
// rank that has aborted through PMIx lives on and harms nobody until it is killed. So the library's
// abort counts as this much later than it was, and any is acted on as much later again. Then a
// death that caused it comes before it, and those that the kill causes come after.
constexpr Duration kAbortLag = std::chrono::milliseconds(150);

// Peers close their connections once the last fence is over, which may be a moment before we hear
// of that. If it stays open, somebody may be waiting for what was lost.
constexpr Duration kTimeForLastFence = std::chrono::seconds(3);

WireUp::WireUp(const World& world, std::optional<fence::Client> fence,
               std::unique_ptr<Helper> helper, std::deque<Event>& events)
    : world_(world),
      events_(events),
      fence_(std::move(fence)),
      pmi_(world),
      connections_(world.local.size()),
      progress_(world.local.size()) {
  if (helper) use_helper(std::move(helper));
}

void WireUp::use_helper(std::unique_ptr<Helper> helper) {
  helper_ = std::move(helper);
  helper_->connection().write(Connection::frame(ToPmix(world_)));
}

Result<Descriptor> WireUp::connect(size_t position, Command& command) {
  Variables& variables = command.variables;
  variables["PMI_FD"] = std::to_string(kPmiSocket);
  variables["PMI_RANK"] = std::to_string(world_.local[position].rank);
  variables["PMI_SIZE"] = std::to_string(world_.size());
  if (registered_) {
    for (const std::string& setting : registered_->ranks[position].settings) {
      add_setting(variables, setting);
    }
  }
  Connection& connection = connections_[position];
  return connection.open().and_then([&](Descriptor&& end) {
    command.descriptors[kPmiSocket] = end.get();
    return requests_.add(connection.descriptor(), position).map([&] { return std::move(end); });
  });
}

void WireUp::watch(Poller& poller) {
  for (size_t position = 0; position < connections_.size(); ++position) {
    Connection& connection = connections_[position];
    if (connection.has_output()) connection.watch(poller, [=, this] { serve_rank(position); });
  }
  poller.add(requests_.descriptor(), [this] { serve_ranks(); });
  if (helper_) helper_->connection().watch(poller, [this] { serve_helper(); });
  if (fence_) poller.add(fence_->descriptor(), [this] { serve_fence(); });
}

MpiProgress WireUp::progress(size_t position, bool afresh) {
  if (afresh) {
    connections_[position].exchange();
    serve_rank(position);
    if (helper_) helper_->connection().exchange();
    serve_helper();
  }
  return progress_[position];
}

void WireUp::note_exit(size_t position, Kind how) {
  release_aborts_for(world_.local[position].rank);
  if (world_.in_place) {
    helper_->connection().write(Connection::frame(ToPmix(RankGone{world_.local[position].rank})));
  }
  note_desertion(position, how);
  const MpiProgress& own = progress_[position];
  if (how != Kind::kFinished || (world_.in_place && own.stage != Stage::kUnknown) ||
      !finished_.insert(position).second) {
    return;
  }
  // That is fine unless another rank starts one more MPI program, which would wait for ever.
  if (!first_out_ || own.finalizations < progress_[*first_out_].finalizations) {
    first_out_ = position;
    for (size_t other = 0; other < progress_.size(); ++other) check_not_alone(other);
  }
  check_no_vain_wait();
  if (finished_.size() == (speaker_ == Speaker::kNone ? 1 : progress_.size()))
    enter_fence(Speaker::kNone, std::to_string(world_.local[position].rank));
}

// Other nodes may wait in MPI_Finalize, so they are told once this node can enter no more of MPI's
// fences. A PMIx server enters one without the clients that have gone, for as long as it has any.
void WireUp::note_desertion(size_t position, Kind how) {
  exited_.insert(position);
  has_deserter_ = has_deserter_ || how == Kind::kUnfinalized;
  const bool may_enter = speaker_ == Speaker::kPmix && exited_.size() < progress_.size();
  if (has_deserter_ && !may_enter && !std::exchange(has_deserted_, true))
    enter_fence(Speaker::kDeserter, {});
}

void WireUp::check_not_alone(size_t position) {
  if (first_out_ && progress_[position].starts() > progress_[*first_out_].finalizations)
    report(Kind::kNoInit, world_.local[*first_out_].rank);
}

void WireUp::check_no_vain_wait() {
  if (pmi_.waits_in_vain(finished_.size())) report(Kind::kNoInit, world_.local[*first_out_].rank);
}

void WireUp::note_break(size_t position, AbortCause cause) {
  const uint32_t rank = world_.local[position].rank;
  if (cause == AbortCause::kLostLastMessage) return handle(Speaker::kPmix, LastMessageLost{rank});
  aborts_.push_back({Kind::kDisconnected, rank, 1, current_time(), kAbortLag});
}

void WireUp::judge_doubts(Time now) {
  for (auto& [rank, doubt] : doubts_)
    doubt.lasted += std::min(now - std::exchange(doubt.looked, now), 2 * kTickInterval);
  std::erase_if(doubts_, [&](const auto& one) {
    const auto& [rank, doubt] = one;
    const MpiProgress& own = progress_[position_of(rank)];
    if (own.stage == Stage::kFinalized || own.finalizations != doubt.progress.finalizations)
      return true;
    if (doubt.lasted < kTimeForLastFence) return false;
    report(Kind::kDisconnected, rank);
    return true;
  });
}

void WireUp::release_aborts(Time now, bool all) {
  judge_doubts(now);
  for (; !aborts_.empty() && (all || now >= next_release()); aborts_.pop_front()) {
    const Abort& held = aborts_.front();
    events_.emplace_back(
        RankFailed{held.kind, held.rank, held.status, now - (held.time + held.lag)});
  }
}

void WireUp::release_aborts_for(uint32_t rank) {
  if (std::ranges::count(aborts_, rank, &Abort::rank) > 0) release_aborts(current_time(), true);
}

Time WireUp::next_release() const {
  return aborts_.empty() ? kNever : aborts_.front().time + 2 * kAbortLag;
}

// A node's ranks ask for every node's address, and a turn of the launcher's loop costs more than an
// answer does.
void WireUp::serve_ranks() {
  constexpr Duration kLongestTurn = std::chrono::milliseconds(1);
  const auto serve = [this](size_t position) {
    connections_[position].exchange();
    serve_rank(position);
  };
  const Time until = current_time() + kLongestTurn;
  while (requests_.visit_ready(serve) && events_.empty() && current_time() < until) continue;
}

void WireUp::serve_rank(size_t position) {
  Connection& connection = connections_[position];
  while (const std::optional<size_t> size = PmiServer::whole_request_in(connection.unread())) {
    const std::string request = connection.take_bytes(*size);
    const PmiServer::Answer answer = pmi_.serve(world_.local[position], request);
    const bool begun = request.starts_with("cmd=init ");
    if (begun || answer.is_in_barrier) on_pmi_init(position, connection.writer(), begun);
    connection.write(answer.reply);
    for (const auto& [rank, reply] : answer.late_replies)
      connections_[position_of(rank)].write(reply);
    if (answer.event) handle(Speaker::kPmi, *answer.event);
    check_no_vain_wait();
  }
  if (connection.unread().size() > PmiServer::kMaxRequestBytes) {
    connection.close();
    report(Kind::kTooMuchData, world_.local[position].rank);
  }
}

void WireUp::serve_helper() {
  if (!helper_) return;
  while (std::optional<FromPmix> message = helper_->connection().take<FromPmix>()) {
    std::visit(Overloaded{[&](Registered& registered) { registered_ = std::move(registered); },
                          [&](const ProtocolEvent& event) { handle(Speaker::kPmix, event); }},
               *message);
  }
  if (!helper_->connection().is_open() && speaker_ != Speaker::kPmi) {
    events_.emplace_back(RankFailed{
        .kind = Kind::kServerLost, .rank = world_.local[0].rank, .at_start = !registered_});
  }
}

void WireUp::serve_fence() {
  if (!fence_) return;
  const Result<std::optional<fence::Gathered>> taken = fence_->take();
  if (taken && *taken) finish_fence(**taken);
  if (!taken) lose_fence(taken.error());
}

void WireUp::lose_fence(const Error& error) {
  fence_.reset();
  if (error.status == PSET_BAD_ARGUMENT) {
    report(Kind::kTooMuchData, world_.local[0].rank);
  } else if (error.status != PSET_SUPERSEDED && error.status != PSET_ENDED) {
    events_.emplace_back(Unfit{error.message});
  }
}

void WireUp::handle(Speaker speaker, const ProtocolEvent& event) {
  std::visit(
      Overloaded{
          [&](RankInitialized first) {
            progress_[position_of(first.rank)].stage = Stage::kInitialized;
            if (speaker_ == Speaker::kNone) speaker_ = speaker;
            if (speaker_ != speaker) report(Kind::kOtherMpi, first.rank);
            check_not_alone(position_of(first.rank));
            if (speaker == Speaker::kPmix) on_pmix_init(position_of(first.rank));
          },
          [&](RankFinalized last) {
            MpiProgress& own = progress_[position_of(last.rank)];
            own = {Stage::kFinalized, own.finalizations + (own.stage != Stage::kFinalized ? 1 : 0)};
          },
          [&](RankAborted aborted) {
            const Time called = time_of_abort(position_of(aborted.rank));
            const Time now = current_time();
            const Time time = std::min(called, now);
            if (speaker == Speaker::kPmi && !aborted.disconnected) {
              release_aborts_for(aborted.rank);  // a broken connection, which explains it
              // One that the program has not called is the library's.
              return report(Kind::kAborted, aborted.rank, aborted.status,
                            now - time - (called == kNever ? kAbortLag : Duration()));
            }
            const Kind kind = aborted.disconnected ? Kind::kDisconnected : Kind::kAborted;
            aborts_.push_back({kind, aborted.rank, aborted.status, time,
                               aborted.by_library ? kAbortLag : Duration()});
          },
          [&](LastMessageLost lost) {
            doubts_.try_emplace(lost.rank,
                                Doubt{progress_[position_of(lost.rank)], current_time()});
          },
          [&](const FenceEntered& entered) { enter_fence(speaker, entered.bytes); }},
      event);
}

void WireUp::enter_fence(Speaker speaker, std::string_view bytes) {
  parts_.emplace_back(1, static_cast<char>(speaker)) += bytes;
  if (parts_.size() == 1) give_next();
}

void WireUp::hold_fences(bool held) {
  const bool waiting = is_next_held();
  held_ = held;
  if (waiting) give_next();
}

WireUp::Wait WireUp::wait_for_peers() const {
  if (!is_next_of_mpi()) return Wait::kNone;
  return has_passed_fence_ ? Wait::kLaterFence : Wait::kFirstFence;
}

bool WireUp::is_deserted() const {
  return met_deserter_ || (has_deserter_ && pmi_.waits_in_vain(1));
}

// Only MPI's parts are held. Word of a rank without MPI would be lost with the node's last rank.
bool WireUp::is_next_held() const { return held_ && is_next_of_mpi(); }

bool WireUp::is_next_of_mpi() const {
  if (parts_.empty()) return false;
  const auto speaker = static_cast<Speaker>(parts_.front()[0]);
  return speaker == Speaker::kPmi || speaker == Speaker::kPmix;
}

void WireUp::give_next() {
  if (!fence_ || parts_.empty() || is_next_held()) return;
  if (const Result<> given = fence_->give(parts_.front()); !given) lose_fence(given.error());
}

void WireUp::finish_fence(const fence::Gathered& gathered) {
  const auto speaker = static_cast<Speaker>(parts_.front()[0]);
  parts_.pop_front();
  doubts_.clear();
  if (speaker == Speaker::kNone || speaker == Speaker::kDeserter) return;
  const auto is_deserters = [](const fence::Part& part) {
    return part.bytes.starts_with(static_cast<char>(Speaker::kDeserter));
  };
  if (std::ranges::any_of(gathered.parts(), is_deserters)) return void(met_deserter_ = true);
  std::vector<std::string_view> own;
  for (const fence::Part& part : gathered.parts()) {
    if (part.bytes.starts_with(static_cast<char>(Speaker::kKeep)))
      own.push_back(part.bytes.substr(1));
  }
  if (own.size() == gathered.parts().size()) return on_gathered(own);
  if (!own.empty()) {
    events_.emplace_back(Unfit{"only some launchers have --keep; give it to all, or to none", 1,
                               Unfit::Scope::kWorld});
    return;
  }
  has_passed_fence_ = true;
  if (speaker == Speaker::kPmi) gathered_.push_back(gathered);
  FenceOver over;
  for (const fence::Part& part : gathered.parts()) {
    if (part.bytes.starts_with(static_cast<char>(Speaker::kNone))) {
      uint32_t rank = 0;
      std::from_chars(part.bytes.begin() + 1, part.bytes.end(), rank);
      return report(Kind::kNoInit, rank);
    }
    if (!part.bytes.starts_with(static_cast<char>(speaker))) {
      return report(Kind::kOtherMpi, world_.local[0].rank);
    }
    if (speaker == Speaker::kPmi) pmi_.learn(part.bytes.substr(1));
    if (speaker == Speaker::kPmix) over.bytes += part.bytes.substr(1);
  }
  if (speaker == Speaker::kPmix) {
    helper_->connection().write(Connection::frame(ToPmix(std::move(over))));
  } else {
    for (const auto& [rank, reply] : pmi_.leave_barrier())
      connections_[position_of(rank)].write(reply);
  }
  give_next();
  if (const auto again = pmi_.take_full_barrier()) enter_fence(Speaker::kPmi, again->bytes);
}

void WireUp::report(Kind kind, uint32_t rank, int status, Duration ago) {
  events_.emplace_back(RankFailed{kind, rank, status, ago});
}

size_t WireUp::position_of(uint32_t rank) const {
  const auto found = std::ranges::find(world_.local, rank, &LocalRank::rank);
  PSET_ASSERT(found != world_.local.end());
  return found - world_.local.begin();
}

}  // namespace pset::launch
