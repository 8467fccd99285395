#include "keep/runner.hpp"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <array>

#include "base/address.hpp"
#include "base/overloaded.hpp"
#include "local/admin.hpp"
#include "local/keep_folders.hpp"
#include "local/seal.hpp"
#include "local/unix_socket.hpp"

namespace pset::keep {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kPause{100};
// The launcher's exit waits for a call to the daemon that is under way.
constexpr Duration kCallLimit = std::chrono::seconds(1);
// Each takes a thread before it has shown the key. A node's real peers need a few dozen.
constexpr size_t kMostCallingPeers = 256;

Result<Checksum> checksum_folder(const fs::path& folder) {
  return read_folder(folder, [](std::string_view /*piece*/) { return Result<>(); });
}

Result<Checksum> naming(Address peer, const Result<Checksum>& outcome) {
  if (outcome) return outcome;
  return fail(outcome.error().status, "{}: {}", to_string(peer), outcome.error().message);
}

void answer(const Descriptor& socket, const Result<>& outcome) {
  const Error error = outcome ? Error{PSET_OK} : outcome.error();
  seal::send_last(socket, encode(seal::Reply{error.status, error.message}));
}

bool has_hung_up(const Descriptor& socket) {
  pollfd watched{socket.get(), 0};
  return poll(&watched, 1, 0) > 0;
}

Descriptor accept_from(const Descriptor& listener) {
  return Descriptor(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

}  // namespace

template <class Work>
void Runner::spawn(Work work) {
  threads_.push_back(std::async(std::launch::async, std::move(work)));
}

Runner::Runner(Settings settings, fs::path root, Listener listener, Machine machine)
    : settings_(std::move(settings)),
      root_(std::move(root)),
      version_(machine.world().set.version),
      homes_(keep_folders::homes_in(root_, version_.value)),
      peers_(std::move(listener.socket)),
      stop_(eventfd(0, EFD_CLOEXEC)),
      bell_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      machine_(std::move(machine)) {
  settings_.identity.address = listener.address;
}

Result<std::unique_ptr<Runner>> Runner::open(const Settings& settings, const fs::path& root,
                                             World world, const Runner* before) {
  Result<Listener> listener = listen_on(ip_of(settings.identity.address));
  if (!listener) return tl::unexpected(listener.error());
  world.address = listener->address;
  Machine machine(std::move(world), before ? before->machine_.holdings() : Holdings(),
                  before ? before->machine_.held_roles() : Roles());
  std::unique_ptr<Runner> self(
      new Runner(settings, root, std::move(*listener), std::move(machine)));
  if (!self->stop_ || !self->bell_) return fail_errno("make an event descriptor");
  return make_folder(self->homes_)
      .and_then([&] { return listen_at(self->homes_, seal::kSocketName); })
      .map([&](Descriptor ranks) {
        self->ranks_ = std::move(ranks);
        self->step([&] {
          if (before) self->discard(before->homes_);
          self->spawn(std::bind_front(&Runner::accept_calls, self.get()));
          self->spawn(std::bind_front(&Runner::recall, self.get()));
        });
        return std::move(self);
      });
}

Runner::~Runner() { stop(); }

void Runner::stop() {
  const std::lock_guard lock(mutex_);
  stopped_ = true;
  eventfd_write(stop_.get(), 1);
  callers_.clear();  // in place they live on, and must come to the next world
}

bool Runner::reap() {
  const std::lock_guard lock(mutex_);
  threads_.remove_if([](std::future<void>& thread) {
    if (thread.wait_for(Duration()) != std::future_status::ready) return false;
    thread.get();  // throws what the thread has thrown
    return true;
  });
  return threads_.empty();
}

void Runner::gathered(const std::vector<std::string_view>& parts) {
  step([&] { machine_.gathered(parts); });
}

News Runner::take_news(Duration elapsed) {
  step([&] { machine_.tick(elapsed); });
  const std::lock_guard lock(mutex_);
  eventfd_t rings = 0;
  eventfd_read(bell_.get(), &rings);
  return std::exchange(news_, {});
}

std::map<std::string, std::string> Runner::variables_for(uint32_t rank) const {
  std::map<std::string, std::string> variables{{"PSET_KEEP", home_of(rank)}};
  if (restored_) variables["PSET_KEPT"] = std::to_string(restored_->number);
  return variables;
}

// ---- Under the lock ----

void Runner::step(const std::function<void()>& events) {
  const std::lock_guard lock(mutex_);
  if (stopped_) return;
  events();
  for (const Effect& effect : machine_.flush()) carry_out(effect);
}

void Runner::carry_out(const Effect& effect) {
  const auto news = [this]() -> News& {
    eventfd_write(bell_.get(), 1);
    return news_;
  };
  // Runs `work` on a thread, and gives the machine its checksum.
  const auto report = [this](auto event, Part part, auto work) {
    spawn([=, this] {
      const Result<Checksum> checksum = work();
      step([&] { (machine_.*event)(part, checksum); });
    });
  };
  std::visit(Overloaded{[&](const Give& give) { news().give = give.bytes; },
                        [&](const Say& say) { news().lines.push_back(say.text); },
                        [&](Committed committed) { news().committed = committed.id; },
                        [&](Verify verify) {
                          report(&Machine::verified, verify.part,
                                 std::bind_front(checksum_folder, path_of(verify.part)));
                        },
                        [&](const Copy& one) {
                          report(&Machine::transferred, one.part,
                                 [=, this, known = machine_.checksum_of(one.part),
                                  move = move_into(path_of(one.part))] {
                                   if (move.valid()) move.wait();
                                   return copy(one, known);
                                 });
                        },
                        [&](Fetch fetch) {
                          report(&Machine::transferred, fetch.part, [=, this] {
                            return naming(
                                fetch.from,
                                call(fetch.from, Get{fetch.part}).and_then([&](Link link) {
                                  return receive(link, {version_, fetch.part});
                                }));
                          });
                        },
                        [&](const Record& one) { spawn([=, this] { record(one.checkpoint); }); },
                        [&](const Send& send) {
                          spawn([=, this] { std::ignore = call(send.to, send.message); });
                        },
                        [&](Drop drop) { discard(path_of(drop.part)); },
                        [&](StartRanks start) { start_ranks(start.last); },
                        [&](Seal seal) { take_files(seal.part.rank, path_of(seal.part)); },
                        [&](Skip skip) {
                          const fs::path draft = new_draft();
                          take_files(skip.rank, draft);
                          discard(draft);
                        }},
             effect);
}

// Freeing gigabytes takes a while, and the name may be needed again before that.
void Runner::discard(const fs::path& folder) {
  const std::shared_future<void> move = move_into(folder);
  moves_.erase(folder);
  if (move.valid()) {
    return spawn([=] {
      move.wait();
      remove_folder(folder);
    });
  }
  const fs::path draft = new_draft();
  if (::rename(folder.c_str(), draft.c_str()) == 0) spawn([=] { remove_folder(draft); });
}

void Runner::start_ranks(std::optional<CheckpointId> last) {
  Result<> made;
  for (const uint32_t rank : machine_.world().ranks) {
    const fs::path home = home_of(rank);
    if (made) made = make_folder(home).and_then([&] { return make_folder(home / "next"); });
    if (made && last && symlink(path_of({*last, rank}).c_str(), (home / "last").c_str()) != 0)
      made = fail_errno("write in " + home.string());
  }
  const std::string number = std::to_string(last ? last->number : PSET_NO_VALUE);
  if (made && symlink(number.c_str(), keep_folders::kept_link_in(homes_).c_str()) != 0)
    made = fail_errno("write in " + homes_.string());
  if (!made) news_.failure = made.error().message;
  restored_ = last;
  ready_ = made.has_value();
  eventfd_write(bell_.get(), 1);
}

// Many files take seconds to move. Under the lock that would block the launcher, whose ranks would
// lose their lease. If the files are not moved, their copy fails, and with it the checkpoint.
void Runner::take_files(uint32_t rank, const fs::path& to) {
  std::promise<void> done;
  moves_[to] = done.get_future();
  spawn([waiting = std::move(callers_.extract(rank).mapped()), from = home_of(rank) / "next", to,
         done = std::move(done)]() mutable {
    const Caller caller = std::move(waiting);  // so its socket closes before this thread is reaped
    // A rank whose call was killed may be writing its next files by now.
    if (!has_hung_up(caller.socket)) answer(caller.socket, move_files(caller.listing, from, to));
    done.set_value();
  });
}

std::shared_future<void> Runner::move_into(const fs::path& folder) const {
  const auto move = moves_.find(folder);
  if (move == moves_.end() || move->second.wait_for(Duration()) == std::future_status::ready)
    return {};
  return move->second;
}

Result<> Runner::install(const fs::path& draft, const Put& put, Checksum checksum) {
  if (!machine_.wants(put.world, put.part)) return fail(PSET_SUPERSEDED, "it came too late");
  if (machine_.checksum_of(put.part) == checksum) return {};
  if (::rename(draft.c_str(), path_of(put.part).c_str()) != 0) return fail_errno("keep a copy");
  machine_.received(put.part, checksum);
  return {};
}

// ---- On threads ----

// A daemon that has restarted may be behind the meeting that began this world.
void Runner::recall() {
  do {
    const Result<admin::Status> status = admin::call(settings_.dir, admin::GetStatus{}, kCallLimit);
    if (status && status->in_touch && status->applied != Index())
      return step([&] { machine_.recalled(status->in_memory); });
  } while (pause());
}

// A refusal means that the world is over, so the runner is about to be stopped.
void Runner::record(const MemoryCheckpoint& checkpoint) {
  // Nothing depends on the note of a dropped checkpoint, so that is tried once.
  while (!admin::call(settings_.dir, admin::Submit{checkpoint}, kCallLimit) &&
         checkpoint.fate != MemoryCheckpoint::Fate::kDropped) {
    if (!pause()) return;
    // On slow disks a request that timed out may have been committed since.
    const Result<admin::Status> status = admin::call(settings_.dir, admin::GetStatus{}, kCallLimit);
    if (status && encode(status->in_memory.value_or(MemoryCheckpoint())) == encode(checkpoint))
      break;
  }
  step([&] { machine_.recorded(); });
}

void Runner::accept_calls() {
  while (true) {
    std::array watched{pollfd{stop_.get(), POLLIN}, pollfd{ranks_.get(), POLLIN},
                       pollfd{peers_.get(), POLLIN}};
    poll(watched.data(), watched.size(), -1);
    if (watched[0].revents != 0) break;
    const bool is_rank = watched[1].revents != 0;
    Descriptor socket = accept_from(is_rank ? ranks_ : peers_);
    if (!socket && errno != EAGAIN && !pause()) break;  // out of descriptors
    if (!socket || (!is_rank && calling_peers_ >= kMostCallingPeers)) continue;
    if (!is_rank) ++calling_peers_;
    step([&] {
      spawn([this, is_rank, socket = std::move(socket)]() mutable {
        if (is_rank) return serve_rank(std::move(socket));
        Result<Link> link = Link::accept(settings_.identity, std::move(socket), stop_.get());
        if (link) serve_peer(*link);
        --calling_peers_;
      });
    });
  }
  ranks_ = {};  // or a rank that outlives this world would wait in its next call
}

void Runner::serve_rank(Descriptor socket) {
  const std::string bytes = seal::receive_all(socket, stop_.get());
  const Result<seal::Request> request = decode<seal::Request>(bytes);
  if (bytes.empty() || !request) return;
  Result<Listing> listing = list_finished(home_of(request->rank) / "next", settings_.limit_bytes);
  if (!listing) return answer(socket, tl::unexpected(listing.error()));
  step([&] {
    const Result<> asked = machine_.seal(request->rank, request->number);
    if (!asked) return answer(socket, asked);
    callers_[request->rank] = {std::move(socket), std::move(*listing)};
  });
}

void Runner::serve_peer(Link& link) {
  const Result<Request> request = link.receive_as<Request>();
  if (!request) return;
  std::visit(
      Overloaded{
          [&](const Put& put) {
            if (put.verdict) step(std::bind_front(&Machine::learn, &machine_, *put.verdict));
            const Result<Checksum> taken = receive(link, put);
            std::ignore = link.send(encode(Receipt{taken ? "" : taken.error().message}));
          },
          [&](const Get& get) {
            std::optional<Checksum> known;
            step([&] { known = machine_.checksum_of(get.part); });
            if (known) std::ignore = send_folder(link, path_of(get.part), known);
          },
          [&](const Message& message) { step([&] { machine_.hear(link.peer(), message); }); }},
      *request);
}

Result<Link> Runner::call(Address peer, const Request& request) const {
  return Link::dial(settings_.identity, peer, stop_.get()).and_then([&](Link link) {
    return link.send(encode(request)).map([&] { return std::move(link); });
  });
}

Result<Checksum> Runner::copy(const Copy& copy, std::optional<Checksum> known) const {
  if (!copy.to) return checksum_folder(path_of(copy.part));
  return naming(
      *copy.to, call(*copy.to, Put{version_, copy.part, copy.verdict}).and_then([&](Link link) {
        return send_folder(link, path_of(copy.part), known).and_then([&](Checksum checksum) {
          return link.receive_as<Receipt>().and_then(
              [&](const Receipt& receipt) -> Result<Checksum> {
                if (receipt.failure.empty()) return checksum;
                return fail(PSET_SYSTEM_ERROR, "{}", receipt.failure);
              });
        });
      }));
}

Result<Checksum> Runner::receive(Link& link, const Put& put) {
  const fs::path draft = new_draft();
  Result<Checksum> taken = receive_folder(link, draft).and_then([&](Checksum checksum) {
    Result<> installed = fail(PSET_SUPERSEDED, "the world is over");
    step([&] { installed = install(draft, put, checksum); });
    return installed.map([&] { return checksum; });
  });
  remove_folder(draft);
  return taken;
}

bool Runner::pause() const {
  pollfd stopped{stop_.get(), POLLIN};
  return poll(&stopped, 1, kPause.count()) <= 0;
}

fs::path Runner::path_of(const Part& part) const {
  return root_ / fmt::format("part.{}.{}.{}", part.id.version.value, part.id.number, part.rank);
}

fs::path Runner::home_of(uint32_t rank) const { return keep_folders::home_in(homes_, rank); }

fs::path Runner::new_draft() {
  return root_ / fmt::format("draft.{}.{}", version_.value, ++drafts_);
}

}  // namespace pset::keep
