#include "fence/machine.hpp"

#include <algorithm>

namespace pset::fence {
namespace {

template <class Numbered>
void drop_before(Numbered& numbered, uint32_t number) {
  numbered.erase(numbered.begin(), numbered.lower_bound(number));
}

}  // namespace

void Machine::give(ClientId client, Give give) {
  Series* series = series_for(client, give.world);
  if (series == nullptr) return;
  series->given.emplace(give.number, std::move(give.bytes));
  const uint32_t oldest = std::max(series->given.rbegin()->first, 1U) - 1;
  drop_before(series->given, oldest);
  drop_before(series->fences, oldest);
}

Machine::Series* Machine::series_for(ClientId client, const World& world) {
  const auto own = std::ranges::find(series_, client, &Series::client);
  if (own != series_.end()) return &*own;

  const auto rival = std::ranges::find_if(series_, [&](const Series& series) {
    return series.world.set == world.set && series.world.is_second == world.is_second;
  });
  if (rival != series_.end()) {
    refuse(rival->client, {PSET_BAD_ARGUMENT,
                           fmt::format("another launcher on this node has entered a fence of {}@{}",
                                       world.set.name, world.set.version.value)});
    series_.erase(rival);
  }
  if (series_.size() == kMaxWorlds) {
    const auto left = std::ranges::find(series_, ClientId(), &Series::client);
    if (left == series_.end()) {
      refuse(client, {PSET_BAD_ARGUMENT,
                      fmt::format("a node can be in the fences of {} worlds at most", kMaxWorlds)});
      return nullptr;
    }
    series_.erase(left);
  }
  return &series_.emplace_back(Series{world, client});
}

void Machine::closed(ClientId client) {
  const auto own = std::ranges::find(series_, client, &Series::client);
  if (own != series_.end()) own->client = ClientId();
}

void Machine::receive(Time now, Address from, const Packet& packet) {
  const FenceId id = packet.header.fence;
  bool entered = false;
  series_.remove_if([&](Series& series) {
    const auto fence = series.fences.find(id.number);
    if (series.world.stamp != id.stamp || fence == series.fences.end()) return false;
    entered = true;
    const Result<> received = fence->second.receive(now, from, packet);
    if (!received) refuse(series.client, received.error());
    return !received;
  });
  if (!entered) early_.note(from, packet);
}

Effects Machine::flush(Time now) {
  if (series_.empty()) return {.deliveries = std::exchange(deliveries_, {})};
  yielding_ = around_.repair_looms(now);
  const int64_t allowance = !yielding_ ? kStepBytes : now >= rested_at_ ? kChunkBytes : 0;
  Step step{.allowance = allowance};
  series_.remove_if([&](Series& series) {
    const Result<> advanced = advance(now, series, step);
    if (!advanced) refuse(series.client, advanced.error());
    return !advanced;
  });
  const int64_t moved = allowance - step.allowance;
  if (moved > 0) rested_at_ = now + kRestPerChunk * moved / kChunkBytes;
  return {std::move(step.sends), std::exchange(deliveries_, {})};
}

Result<> Machine::advance(Time now, Series& series, Step& step) {
  const SetName& set = series.world.set;
  if (around_.is_superseded(set) || (series.client == ClientId() && around_.has_ended(set))) {
    return fail(PSET_SUPERSEDED, "{}@{} is no longer current", set.name, set.version.value);
  }
  if (Result<> begun = begin_fences(now, series); !begun) return begun;
  for (auto& [number, fence] : series.fences) {
    if (Result<> flushed = fence.flush(now, step); !flushed) return flushed;
    if (series.client == ClientId()) fence.confirm_result(step);
  }
  deliver(series);
  return {};
}

Result<> Machine::begin_fences(Time now, Series& series) {
  if (!series.place) {
    Result<std::optional<Place>> place = around_.place_in(series.world.set);
    if (!place) return tl::unexpected(place.error());
    series.place = std::move(*place);
  }
  if (!series.place) return {};
  for (const auto& [number, bytes] : std::exchange(series.given, {})) {
    Result<std::shared_ptr<Store>> store = around_.new_store();
    if (!store) return tl::unexpected(store.error());
    const FenceId id{series.world.stamp, number};
    Fence& fence = series.fences
                       .try_emplace(number, now, id, *series.place, bytes, std::move(*store),
                                    std::bind_front(&Surroundings::digest_of, &around_))
                       .first->second;
    for (const EarlyStream& stream : early_.take(id)) fence.catch_up(now, stream);
  }
  return {};
}

// A fence that is too large stays, so that the children hear of it too.
void Machine::deliver(Series& series) {
  if (series.fences.empty()) return;
  const auto& [number, fence] = *series.fences.rbegin();
  if (fence.too_large()) {
    refuse(std::exchange(series.client, ClientId()),
           {PSET_BAD_ARGUMENT,
            fmt::format("the nodes gave a fence more than {} MiB in all", kMaxResultBytes >> 20)});
  }
  if (!fence.result() || series.delivered == number) return;
  series.delivered = number;
  if (series.client != ClientId()) deliveries_.push_back({series.client, number, fence.result()});
  drop_before(series.fences, number);
}

void Machine::refuse(ClientId client, Error error) {
  if (client != ClientId()) deliveries_.push_back({client, 0, tl::unexpected(std::move(error))});
}

bool Machine::owes_result() const {
  return std::ranges::any_of(series_, [](const Series& series) {
    return std::ranges::any_of(series.fences,
                               [](const auto& each) { return each.second.owes_result(); });
  });
}

std::set<std::string_view> Machine::sets() const {
  std::set<std::string_view> names;
  for (const Series& series : series_) names.insert(series.world.set.name);
  return names;
}

Time Machine::deadline() const {
  Time earliest = deliveries_.empty() ? kNever : Time();
  for (const Series& series : series_) {
    for (const auto& [number, fence] : series.fences) {
      earliest = std::min(earliest, std::max(fence.deadline(), yielding_ ? rested_at_ : Time()));
    }
  }
  return earliest;
}

}  // namespace pset::fence
