#include "unit/keep/simulation.hpp"

#include <numeric>

namespace pset::keep {
namespace {

using namespace std::chrono_literals;
using Fate = MemoryCheckpoint::Fate;

constexpr Duration kTick = 100ms;
constexpr Duration kLongestDelay = 30ms;
constexpr Duration kLongestStep = 300ms;

Checksum bytes_of(const Part& part) { return hash_bytes(encode(part)); }

void require(bool condition, const char* otherwise) {
  if (!condition) throw std::logic_error(otherwise);
}

}  // namespace

Simulation::Simulation(uint64_t seed, Shape shape) : draws_(seed), shape_(shape) {
  while (places_.size() < shape.nodes) places_.push_back(add_node());
  begin_world();
}

uint32_t Simulation::add_node() {
  nodes_.push_back({shape_.rack_size == 0 ? "" : std::to_string(nodes_.size() / shape_.rack_size)});
  return nodes_.size() - 1;
}

void Simulation::begin_world() {
  version_ = version_.next();
  agenda_.clear();
  fences_.assign(2, {});
  restored_.clear();
  holders_.clear();
  last_copy_damaged_ = false;
  for (const uint32_t node : places_) nodes_[node].alive = true;
  steps_.assign(places_.size() * shape_.slots, 0);
  due_ = log_ && is_restorable() ? std::optional(log_->id) : std::nullopt;
  uint32_t first = 0;
  for (const uint32_t id : places_) {
    Node& node = nodes_[id];
    World world{{"all", version_},
                static_cast<uint32_t>(steps_.size()),
                std::vector<uint32_t>(shape_.slots),
                Address(id),
                node.rack};
    std::iota(world.ranks.begin(), world.ranks.end(), std::exchange(first, first + shape_.slots));
    node.machine =
        std::make_unique<Machine>(world, node.machine ? node.machine->holdings() : Holdings(),
                                  [](const Part& /*part*/) { return true; });
    node.fences = node.messages = 0;
    for (const auto& [part, bytes] : node.memory) holders_[part].insert(id);
    tell(id, [this](Machine& machine) { machine.recalled(log_); });
  }
}

bool Simulation::is_restorable() const {
  if (!log_ || log_->fate != Fate::kCommitted || log_->ranks != steps_.size()) return false;
  std::set<uint32_t> ranks;
  for (const Node& node : nodes_) {
    for (const auto& [part, bytes] : node.memory) {
      if (node.alive && part.id == log_->id && bytes == bytes_of(part)) ranks.insert(part.rank);
    }
  }
  return ranks.size() == steps_.size();
}

void Simulation::replace(const std::vector<uint32_t>& places) {
  for (const uint32_t place : places) nodes_[places_[place]].alive = false;
  drain(places);
}

void Simulation::drain(const std::vector<uint32_t>& places) {
  for (const uint32_t place : places) places_[place] = add_node();
  begin_world();
}

void Simulation::strike() {
  const uint32_t place = draws_.below(places_.size());
  const uint32_t any_node = draws_.below(nodes_.size());
  switch (draws_.below(10)) {
    case 0:
      return replace({place, static_cast<uint32_t>(draws_.below(places_.size()))});
    case 1:  // it wakes with all that it held, or else two nodes change places
      std::ranges::replace(places_, any_node, uint32_t{places_[place]});
      places_[place] = any_node;
      return restart();
    case 2:
      places_.size() > shape_.nodes ? places_.pop_back() : places_.push_back(add_node());
      return restart();
    case 3:
      for (auto& [part, bytes] : nodes_[any_node].memory) {
        if (nodes_[any_node].machine->checksum_of(part) && draws_.below(2) == 0) ++bytes;
      }
      last_copy_damaged_ = last_copy_damaged_ || !is_restorable();
      return;
    case 4:
      return restart();
    case 5:
      return drain({place, static_cast<uint32_t>(draws_.below(places_.size()))});
    case 6:  // and its buddy, if there are no racks
      nodes_[places_[place]].alive = false;
      return drain({place, static_cast<uint32_t>((place + places_.size() / 2) % places_.size())});
    default:
      return replace({place});
  }
}

void Simulation::run_for(Duration time) {
  for (const Duration end = now_ + time; now_ < end;) {
    const Duration next_tick = (now_ / kTick + 1) * kTick;
    while (!agenda_.empty() && agenda_.begin()->first < std::min(next_tick, end)) {
      const auto next = agenda_.extract(agenda_.begin());
      now_ = next.key();
      next.mapped()();
    }
    now_ = std::min(next_tick, end);
    if (now_ < next_tick) return;
    for (const uint32_t node : places_) {
      nodes_[node].machine->tick(kTick);
      flush(node);
    }
  }
}

bool Simulation::run_until_caught_up() {
  const auto [slowest, fastest] = std::ranges::minmax(steps_);
  const Duration limit = now_ + (fastest + 1 - slowest) * kLongestStep + 2s;
  while (std::ranges::min(steps_) <= fastest && now_ < limit) run_for(kTick);
  return now_ < limit;
}

void Simulation::later(Duration most, const std::function<void()>& action) {
  if (flakes() && flakes()) most = 2 * Machine::kPatience;
  agenda_.emplace(now_ + Duration(draws_.below(most.count())), action);
}

void Simulation::tell(uint32_t node, const std::function<void(Machine&)>& event) {
  later(kLongestDelay, [=, this] {
    event(*nodes_[node].machine);
    flush(node);
  });
}

void Simulation::flush(uint32_t node) {
  for (const Effect& effect : nodes_[node].machine->flush()) {
    std::visit([&](const auto& one) { on(node, one); }, effect);
  }
  const size_t parts = nodes_[node].memory.size();
  require(parts == nodes_[node].machine->holdings().size(), "a node has lost count of its parts");
  tally_.most_parts = std::max(tally_.most_parts, parts);
}

void Simulation::run_rank(uint32_t node, uint32_t rank) {
  later(kLongestStep, [=, this] {
    steps_[rank] += flakes() && flakes() ? 2 : 1;
    require(nodes_[node].machine->seal(rank, steps_[rank]).has_value(), "a seal was refused");
    flush(node);
  });
}

Result<Checksum> Simulation::carry(uint32_t from, uint32_t to, const Part& part) {
  // Only a second copy that is made again can be overtaken by a commit.
  if (log_ && part.id < log_->id) return fail(PSET_SUPERSEDED, "it came too late");
  require(nodes_[from].memory.contains(part), "a part was dropped while it was needed");
  const Checksum bytes = nodes_[from].memory[part];
  Machine& receiver = *nodes_[to].machine;
  if (flakes() || bytes != nodes_[from].machine->checksum_of(part).value_or(bytes))
    return fail(PSET_UNREACHABLE, "it broke");
  if (full.contains(to) && to != from) return fail(PSET_SYSTEM_ERROR, "its memory is full");
  require(receiver.wants(version_, part), "a needed part was refused");
  nodes_[to].memory[part] = bytes;
  nodes_[to].found_damaged.erase(part);
  holders_[part].insert(to);
  receiver.received(part, bytes);
  return bytes;
}

void Simulation::on(uint32_t node, const Give& give) {
  tally_.most_given_bytes = std::max(tally_.most_given_bytes, give.bytes.size());
  std::vector<std::string>& parts = fences_.at(nodes_[node].fences++);
  parts.push_back(give.bytes);
  if (parts.size() < places_.size()) return;
  for (const uint32_t each : places_) {
    tell(each, [&](Machine& machine) { machine.gathered({parts.begin(), parts.end()}); });
  }
}

void Simulation::on(uint32_t node, const Verify& verify) {
  // As in a launcher, a guest's bytes are not read until they are sent.
  const Machine& holder = *nodes_[node].machine;
  const Checksum read = nodes_[node].memory.at(verify.part);
  const bool is_own = std::ranges::binary_search(holder.world().ranks, verify.part.rank);
  const Checksum bytes = is_own ? read : holder.checksum_of(verify.part).value_or(read);
  tell(node, [=](Machine& machine) { machine.verified(verify.part, bytes); });
}

void Simulation::on(uint32_t node, const Fetch& fetch) {
  ++tally_.fetches;
  tell(node, [=, this](Machine& machine) {
    const std::map<Part, Checksum>& memory = nodes_[fetch.from.value].memory;
    const bool sound = memory.contains(fetch.part) && memory.at(fetch.part) == bytes_of(fetch.part);
    if (!sound) nodes_[fetch.from.value].found_damaged.insert(fetch.part);
    machine.transferred(fetch.part, sound ? carry(fetch.from.value, node, fetch.part)
                                          : fail(PSET_NOT_FOUND, "it has no sound copy"));
  });
}

// A live launcher may have no process for a moment.
void Simulation::on(uint32_t node, const Survey& /*survey*/) {
  std::vector<Peer> peers;
  peers.reserve(nodes_.size());
  for (const Node& each : nodes_) peers.push_back({Address(peers.size()), each.alive && !flakes()});
  tell(node, [=](Machine& machine) { machine.surveyed(peers); });
}

void Simulation::on(uint32_t node, const Ask& ask) {
  const Node& asked = nodes_[ask.peer.value];
  Result<Runs> held;
  for (const auto& [part, bytes] : asked.memory) {
    if (part.id == ask.id && !asked.found_damaged.contains(part)) append(*held, part.rank);
  }
  if (!asked.alive || flakes()) held = fail(PSET_UNREACHABLE, "it does not answer");
  tell(node, [=](Machine& machine) { machine.answered(ask.peer, held); });
}

void Simulation::on(uint32_t node, const GiveWay& /*give_way*/) {
  later(kLongestDelay, [=, this] {
    ++tally_.swaps;
    drain({static_cast<uint32_t>(std::ranges::find(places_, node) - places_.begin())});
  });
}

void Simulation::on(uint32_t node, const Copy& copy) {
  if (copy.part.id.version < version_) ++tally_.copies_again;
  tell(node, [=, this](Machine& machine) {
    const uint32_t to = copy.to.value_or(Address(node)).value;
    if (copy.verdict) nodes_[to].machine->learn(*copy.verdict);
    flush(to);
    const Result<Checksum> carried = carry(node, to, copy.part);
    machine.transferred(copy.part, flakes() ? fail(PSET_UNREACHABLE, "no receipt came") : carried);
  });
}

// The world may end before the entry is committed, or before its sender hears so.
void Simulation::on(uint32_t node, const Record& record) {
  later(kLongestDelay, [=, this, checkpoint = record.checkpoint] {
    ++(checkpoint.fate == Fate::kCommitted ? tally_.commits
       : checkpoint.fate == Fate::kLost    ? tally_.losses
                                           : tally_.drops);
    require(checkpoint.why.empty() == (checkpoint.fate == Fate::kCommitted), "no reason is given");
    for (uint32_t rank = 0; checkpoint.fate == Fate::kCommitted && rank < steps_.size(); ++rank) {
      require(holders_[{checkpoint.id, rank}].size() == std::min<size_t>(places_.size(), 2),
              "a checkpoint was committed without both copies");
    }
    if (checkpoint.follows(log_)) log_ = checkpoint;
    tell(node, &Machine::recorded);
  });
}

void Simulation::on(uint32_t node, const Send& send) {
  tally_.most_messages = std::max(tally_.most_messages, ++nodes_[node].messages);
  for (int copies = flakes() ? 0 : flakes() ? 2 : 1; copies > 0; --copies) {
    tell(send.to.value, [=](Machine& machine) { machine.hear(Address(node), send.message); });
  }
}

void Simulation::on(uint32_t node, const Drop& drop) {
  const auto dropped = nodes_[node].memory.extract(drop.part);
  require(!dropped.empty(), "a part was dropped twice");
  holders_[drop.part].erase(node);
  if (!log_ || drop.part.id != log_->id || !due_ || last_copy_damaged_) return;
  if (dropped.mapped() != bytes_of(drop.part)) return;
  require(holders_[drop.part].size() >= 2, "a needed copy of the committed checkpoint was dropped");
}

void Simulation::on(uint32_t node, const StartRanks& start) {
  require(start.last == due_ || (!start.last && last_copy_damaged_),
          "the wrong checkpoint came back");
  tally_.restores += restored_.insert(start.last).second && start.last;
  require(restored_.size() == 1, "ranks of one world were given different checkpoints");
  const Machine& machine = *nodes_[node].machine;
  for (const uint32_t rank : machine.world().ranks) {
    if (start.last) {
      const Part part{*start.last, rank};
      require(machine.checksum_of(part) == bytes_of(part), "a rank was given the wrong bytes");
      steps_[rank] = start.last->number;
    } else if (rank == 0) {
      require(!log_ || log_->fate == Fate::kLost, "a world began before the log had its loss");
    }
    run_rank(node, rank);
  }
}

void Simulation::on(uint32_t node, const Seal& seal) {
  nodes_[node].memory[seal.part] = bytes_of(seal.part);
  holders_[seal.part].insert(node);
  run_rank(node, seal.part.rank);
}

void Simulation::on(uint32_t node, const Skip& skip) {
  ++tally_.skips;
  run_rank(node, skip.part.rank);
}

void Simulation::on(uint32_t /*node*/, const Committed& committed) {
  require(log_ && log_->id == committed.id, "a node told of a commit that the log lacks");
}

}  // namespace pset::keep
