#include "launch/witnesses.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <functional>

#include "wire/handshake.hpp"
#include "wire/link.hpp"

namespace pset::launch {
namespace {

// Both groups miss a hidden majority once in 65,536 times at most.
constexpr size_t kGroupSize = 8;
// A group serves for two of these, and a daemon waits longer than that for the rest of a Hello.
constexpr Duration kRenewal = LinkTimes().handshake * 2 / 5;
constexpr Duration kAskInterval = std::chrono::milliseconds(100);
constexpr Duration kAnswerLife = ProberLimits().patience + 2 * kAskInterval;

}  // namespace

class Witnesses::Witness final : private Stream {
 public:
  Witness(uv_loop_t* loop, Address self, Address peer) : peer_(peer) {
    if (connect(loop, self, peer) != 0) close();
  }

  [[nodiscard]] Address peer() const { return peer_; }
  [[nodiscard]] bool was_reached() const { return connected_; }
  [[nodiscard]] bool is_closed() const { return closed(); }
  [[nodiscard]] bool is_open() const { return connected_ && !closed(); }
  [[nodiscard]] bool is_hidden(Time now) const {
    return is_open() && now >= answered_ + kAnswerLife;
  }
  // Its daemon may only have tired of waiting, and its port has taken no call since.
  [[nodiscard]] bool has_lapsed() const {
    return closed_at_ >= called_ + LinkTimes().handshake && closed_at_ >= answered_ + kAnswerLife;
  }
  void note(const Prober::Answer& answer) {
    if (answer.from == peer_ && answer.listening) answered_ = answer.asked;
  }

 private:
  // A daemon accepts only a call that has begun to speak.
  void on_connected() override {
    reset_on_close();
    const std::string_view start = Handshake::kMagic;
    connected_ = ::send(descriptor(), start.data(), start.size(), MSG_NOSIGNAL) > 0;
  }
  void on_bytes(std::string_view /*bytes*/) override { close(); }
  void on_error(int /*error*/) override {
    close();
    if (connected_) closed_at_ = current_time();
  }

  Address peer_;
  bool connected_ = false;
  Time called_ = current_time();
  Time answered_;
  Time closed_at_;
};

Witnesses::Witnesses(Address self) : self_(self) {
  PSET_ASSERT(uv_loop_init(&loop_) == 0);
  prober_.emplace(&loop_, self, [this](const Prober::Answer& answer) {
    for (std::list<Witness>* group : {&newer_.members, &older_.members, &recalled_}) {
      for (Witness& witness : *group) witness.note(answer);
    }
  });
}

Witnesses::~Witnesses() {
  prober_.reset();
  newer_.members.clear();
  older_.members.clear();
  recalled_.clear();
  uv_run(&loop_, UV_RUN_DEFAULT);
  uv_loop_close(&loop_);
}

void Witnesses::follow(std::vector<Address> voters) {
  others_ = std::move(voters);
  std::erase(others_, self_);
}

void Witnesses::tend(Time touch_until) {
  if (touch_until > renew_at_) {
    renew_at_ = touch_until + kRenewal;
    older_ = std::exchange(newer_, call_group());
    recalled_.clear();
  }
  if (touch_until > std::exchange(touch_until_, touch_until)) recall();
  uv_run(&loop_, UV_RUN_NOWAIT);
}

// Dead nodes in a sample could outnumber the living by chance. Without them, each that is reached
// stands for fewer voters.
Witnesses::Group Witnesses::call_group() {
  std::vector<Address> pool = others_;
  std::erase_if(pool, [&](Address peer) { return late_.contains(peer); });
  if (others_.size() <= kGroupSize || 2 * pool.size() < others_.size()) pool = others_;
  std::vector<Address> chosen;
  std::ranges::sample(pool, std::back_inserter(chosen), kGroupSize, random_);
  Group group;
  for (const Address peer : chosen) group.members.emplace_back(&loop_, self_, peer);
  while (2 * group.needed * pool.size() < chosen.size() * others_.size()) ++group.needed;
  return group;
}

// One that has gone while the job runs may be back at once, and is then no proof of anything.
void Witnesses::recall() {
  recalled_.remove_if(std::mem_fn(&Witness::is_closed));
  for (const std::list<Witness>* group : {&newer_.members, &older_.members}) {
    for (const Witness& witness : *group) {
      if (witness.was_reached() && witness.is_closed() &&
          std::ranges::count(recalled_, witness.peer(), &Witness::peer) == 0)
        recalled_.emplace_back(&loop_, self_, witness.peer());
    }
  }
}

bool Witnesses::hide_nothing() {
  uv_run(&loop_, UV_RUN_NOWAIT);
  const Time now = current_time();
  prober_->tick(now);
  const bool asks = now >= ask_at_;
  if (asks) ask_at_ = now + kAskInterval;
  bool reached = others_.empty();
  bool hidden = false;
  for (const std::list<Witness>* group : {&newer_.members, &older_.members, &recalled_}) {
    for (const Witness& witness : *group) {
      if (asks && (witness.is_open() || witness.has_lapsed())) prober_->probe(now, witness.peer());
      hidden = hidden || witness.is_hidden(now);
    }
  }
  for (const Group* group : {&newer_, &older_}) {
    // With this node's, that makes a majority.
    const size_t count = std::ranges::count_if(group->members, &Witness::was_reached);
    if (reached || count == 0 || count < group->needed) continue;
    reached = true;
    hidden = hidden || std::ranges::any_of(group->members, &Witness::has_lapsed);
  }
  return reached && !hidden;
}

}  // namespace pset::launch
