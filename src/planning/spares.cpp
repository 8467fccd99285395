#include "planning/spares.hpp"

#include <algorithm>
#include <functional>
#include <tuple>

namespace pset {
namespace {

ProcessId lowest_spare(const Runs& falling) { return ProcessId(lowest_of(falling.back())); }

}  // namespace

NodeId SparePicker::node_of(ProcessId spare) const {
  return directory_.process(spare).value_or(ProcessRecord()).node;
}

bool SparePicker::is_idle(NodeId node) const {
  const uint32_t spares = node.value < spares_on_.size() ? spares_on_[node.value] : 0;
  return barred_.test(node) || directory_.processes().live_count_on(node) == spares;
}

void SparePicker::stock(ProcessId first, uint32_t count) {
  const NodeId node = node_of(first);
  if (barred_.test(node)) return;
  if (node.value >= spares_on_.size()) spares_on_.resize(node.value + 1);
  spares_on_[node.value] += count;
  kinds_[kind_of(directory_, first)].push_back({first.value + count - 1, count, -1});
}

void SparePicker::take_stock() {
  directory_.processes().for_each_spare_run([&](const Run& run) {
    const ProcessId first(run.first);
    // Used as they came, a block's ranks would make a version each, and be split among places.
    if (directory_.blocks().is_starting(node_of(first))) {
      return for_each_number({&run, 1}, [&](uint32_t id) {
        if (!directory_.is_in_block(ProcessId(id))) stock(ProcessId(id), 1);
      });
    }
    const uint32_t end = place_in_word(first) + run.count;
    const uint64_t borders = directory_.families().starts(word_of(first)) | ~bits_below(end);
    for (uint32_t from = place_in_word(first); from < end;) {
      const uint32_t to = std::countr_zero(borders & ~bits_below(from + 1));
      stock(id_at(word_of(first), from), to - from);
      from = to;
    }
  });
}

SparePicker::Market& SparePicker::market_for(const Need& need) {
  if (markets_.empty()) take_stock();
  const auto [place, fresh] = markets_.try_emplace(need);
  Market& market = place->second;
  if (!fresh) return market;
  need.for_each_match(kinds_, [&](const Runs& runs) {
    for (const Run& run : runs) {
      Runs& spares = market.lots[node_of(ProcessId(run.first))].spares;
      if (taken_.word(word_of(ProcessId(run.first))) == 0) {
        spares.push_back(run);
        continue;
      }
      for_each_number({&run, 1}, [&](uint32_t id) {
        if (!taken_.contains(ProcessId(id))) spares.push_back({id, 1});
      });
    }
  });
  std::erase_if(market.lots, [](const auto& lot) { return lot.second.spares.empty(); });
  for (auto& [node, lot] : market.lots) {
    std::ranges::sort(lot.spares, std::greater(), &Run::first);
    // Under a hold nothing would put right the choice of a dead spare.
    const Doubt late{directory_.held() ? Doubt::Reason::kHeldSilence : Doubt::Reason::kSilence};
    const Doubt doubt =
        std::max(directory_.faults().doubt(node, wall_time_), late_.test(node) ? late : Doubt());
    lot.offer = {doubt, is_idle(node), length(lot.spares), lowest_spare(lot.spares), node};
    market.offers.insert(lot.offer);
  }
  return market;
}

size_t SparePicker::count(const Need& need) {
  size_t all = 0;
  for (const Offer& offer : market_for(need).offers) all += offer.count;
  return all;
}

bool SparePicker::wants_idle_node(std::optional<NodeId> home, size_t count) const {
  if (!home) return count > 1;
  return barred_.test(*home) || !directory_.has_live_processes(*home);
}

bool SparePicker::can_meet(NodeId node, const std::vector<Order>& orders) {
  std::set<ProcessId> used;
  return std::ranges::all_of(orders, [&](const Order& order) {
    const Market& market = market_for(order.need);
    const auto lot = market.lots.find(node);
    if (lot == market.lots.end() || market.offers.empty() ||
        lot->second.offer.doubt > market.offers.begin()->doubt) {
      return false;
    }
    size_t lacking = order.count;
    for_each_number(lot->second.spares, [&](uint32_t id) {
      const ProcessId spare(id);
      if (lacking > 0 && !taken_.contains(spare) && used.insert(spare).second) --lacking;
    });
    return lacking == 0;
  });
}

std::optional<NodeId> SparePicker::node_for_all(const std::vector<Order>& orders) {
  const std::optional<NodeId> home = orders.front().home;
  size_t count = 0;
  for (const Order& order : orders) count += order.count;
  const bool rather_idle = wants_idle_node(home, count);
  const auto badness = [&](const Offer& offer) {
    return std::tuple(offer.node != home, offer.idle != rather_idle, spares_on_[offer.node.value]);
  };
  const Offer* best = nullptr;
  for (const Offer& offer : market_for(orders.front().need).offers) {
    if (spares_on_[offer.node.value] < count) continue;
    if ((best == nullptr || badness(offer) < badness(*best)) && can_meet(offer.node, orders)) {
      best = &offer;
    }
  }
  return best != nullptr ? std::optional(best->node) : std::nullopt;
}

std::optional<NodeId> SparePicker::choose(const Market& market, const Order& order, size_t count,
                                          std::optional<NodeId> wished) const {
  const std::set<Offer>& offers = market.offers;
  const auto allowed = [&](const Offer& one) { return !order.bar || order.bar->allows(one.node); };
  if (order.bar && order.bar->allows_none()) return std::nullopt;
  const auto first = std::ranges::find_if(offers, allowed);
  if (first == offers.end()) return std::nullopt;
  if (order.bar) return first->node;

  const Doubt doubt = first->doubt;
  for (const std::optional<NodeId> node : {wished, order.home}) {
    const auto lot = node ? market.lots.find(*node) : market.lots.end();
    if (lot == market.lots.end()) continue;
    const Offer& offer = lot->second.offer;
    if (offer.doubt == doubt && offer.count >= count) return offer.node;
  }
  const bool rather_idle = wants_idle_node(order.home, count);
  const Offer* largest = &*first;
  for (const bool idle : {rather_idle, !rather_idle}) {
    const auto is_alike = [&](const Offer& one) { return one.doubt == doubt && one.idle == idle; };
    const auto fit = offers.lower_bound({doubt, idle, count});
    if (fit != offers.end() && is_alike(*fit)) return fit->node;
    if (fit == offers.begin()) continue;
    const Offer& most = *std::prev(fit);
    if (is_alike(most) && most.count > largest->count) {
      largest = &*offers.lower_bound({doubt, idle, most.count});
    }
  }
  return largest->node;
}

std::vector<ProcessId> SparePicker::take(const Order& order, std::optional<NodeId> wished) {
  Market& market = market_for(order.need);
  std::vector<ProcessId> taken;
  while (taken.size() < order.count) {
    const std::optional<NodeId> node = choose(market, order, order.count - taken.size(), wished);
    if (!node) break;
    auto& [offer, spares] = market.lots.at(*node);
    market.offers.erase(offer);
    // Some may have gone to meet another need.
    for (; !spares.empty() && taken.size() < order.count; --offer.count) {
      if (const ProcessId spare = lowest_spare(spares); reserve(spare)) taken.push_back(spare);
      if (--spares.back().count == 0) spares.pop_back();
    }
    if (spares.empty()) continue;
    offer.idle = false;
    offer.lowest = lowest_spare(spares);
    market.offers.insert(offer);
  }
  return taken;
}

}  // namespace pset
