#include "keep/buddies.hpp"

#include <algorithm>
#include <deque>
#include <numeric>
#include <set>

namespace pset::keep {
namespace {

constexpr uint32_t kNobody = UINT32_MAX;

// Nodes go by their places on the ring.
class Ring {
 public:
  Ring(const std::vector<Holder>& nodes, uint32_t size)
      : nodes_(nodes), order_(nodes.size()), owners_(size, kNobody), buddies_(size, kNobody) {
    std::iota(order_.begin(), order_.end(), 0);
    std::ranges::stable_sort(
        order_, {}, [&](uint32_t at) -> const auto& { return nodes[at].rack; });
    for (uint32_t place = 0; place < count(); ++place)
      for_each_rank(node(place).ranks, [&](uint32_t rank) { owners_[rank] = place; });
    count_room();
  }

  [[nodiscard]] std::vector<uint32_t> choose() && {
    Zones racks(count());
    Zones singles(count());
    for (uint32_t place = count(); place-- > 0;) {
      singles[place] = place + 1;
      const bool is_last = place + 1 == count() || node(place + 1).rack != node(place).rack;
      racks[place] = is_last ? place + 1 : racks[place + 1];
    }
    const bool has_racks = racks[0] < count();
    if (has_racks) keep_holders(racks);
    keep_holders(singles);
    if (has_racks) fill_free_room(racks);
    fill_free_room(singles);
    // Only their own node has room for these, until they change places with others.
    for (uint32_t rank = 0; rank < buddies_.size(); ++rank) {
      if (buddies_[rank] == kNobody && owners_[rank] != kNobody) seat(rank, owners_[rank]);
    }
    if (has_racks) separate(racks);
    separate(singles);
    for (uint32_t& buddy : buddies_) buddy = buddy == kNobody ? buddy : order_[buddy];
    return std::move(buddies_);
  }

 private:
  // A zone is a stretch of the ring that can be lost at once: a rack, or a single node. For each
  // place, this has the first place after its zone.
  using Zones = std::vector<uint32_t>;

  [[nodiscard]] uint32_t count() const { return order_.size(); }
  [[nodiscard]] const Holder& node(uint32_t place) const { return nodes_[order_[place]]; }

  template <class Visit>
  void for_each_rank(const Runs& ranks, Visit visit) const {
    for_each_number(ranks, [&](uint32_t rank) {
      if (rank < owners_.size()) visit(rank);
    });
  }

  void count_room() {
    uint32_t largest = 0;
    for (uint32_t place = 0; place < count(); ++place) {
      room_.push_back(std::max<uint64_t>(node(place).slots, length(node(place).ranks)));
      if (length(node(place).ranks) > length(node(largest).ranks)) largest = place;
    }
    const uint64_t needed = length(node(largest).ranks);
    const uint64_t others = std::reduce(room_.begin(), room_.end()) - room_[largest];
    for (uint32_t place = 0; place < count() && needed > others; ++place) {
      if (place != largest) room_[place] = (room_[place] * needed + others - 1) / others;
    }
  }

  void seat(uint32_t rank, uint32_t place) {
    if (buddies_[rank] != kNobody) ++room_[buddies_[rank]];
    buddies_[rank] = place;
    --room_[place];
  }

  void keep_holders(const Zones& zones) {
    for (uint32_t place = 0; place < count(); ++place) {
      for_each_rank(node(place).held, [&](uint32_t rank) {
        if (buddies_[rank] == kNobody && room_[place] > 0 && owners_[rank] != kNobody &&
            zones[owners_[rank]] != zones[place]) {
          seat(rank, place);
        }
      });
    }
  }

  // Ranks that have no buddy take the first room in another zone, from half way round.
  void fill_free_room(const Zones& zones) {
    std::set<uint32_t> free;
    for (uint32_t place = 0; place < count(); ++place) {
      if (room_[place] > 0) free.insert(free.end(), place);
    }
    const auto first_free_from = [&](uint32_t place) {
      const auto found = free.lower_bound(place);
      return found == free.end() ? *free.begin() : *found;
    };
    for (uint32_t owner = 0; owner < count(); ++owner) {
      for_each_rank(node(owner).ranks, [&](uint32_t rank) {
        if (buddies_[rank] != kNobody) return;
        uint32_t place = first_free_from((owner + count() / 2) % count());
        if (zones[place] == zones[owner]) place = first_free_from(zones[owner]);
        if (zones[place] == zones[owner]) return;
        seat(rank, place);
        if (room_[place] == 0) free.erase(place);
      });
    }
  }

  // A rank is exposed if its buddy is in its own zone. This mends as many as can be mended, in the
  // ways that move the fewest other ranks first.
  void separate(const Zones& zones) {
    std::deque<uint32_t> exposed = pair_off_exposed(zones);
    if (exposed.empty()) return;
    const uint32_t crowded = owners_[exposed.front()];
    const auto is_outside = [&](uint32_t place) { return zones[place] != zones[crowded]; };
    for (uint32_t place = 0; place < count(); ++place) {
      for (; is_outside(place) && room_[place] > 0 && !exposed.empty(); exposed.pop_front())
        seat(exposed.front(), place);
    }
    // Returns the last buddy that a rank of this node has given up.
    const auto trade_with = [&](uint32_t owner) {
      uint32_t given_up = kNobody;
      for_each_rank(node(owner).ranks, [&](uint32_t rank) {
        if (exposed.empty() || !is_outside(buddies_[rank])) return;
        given_up = buddies_[rank];
        std::swap(buddies_[rank], buddies_[exposed.front()]);
        exposed.pop_front();
      });
      return given_up;
    };
    // A node's buddy trades right after it, so that two which hold each other's files stay a pair.
    for (uint32_t step = 0; step < count() && !exposed.empty(); ++step) {
      const uint32_t owner = (crowded + count() / 2 + step) % count();
      const uint32_t buddy = is_outside(owner) ? trade_with(owner) : kNobody;
      if (buddy != kNobody) trade_with(buddy);
    }
  }

  // Exposed ranks of different zones trade buddies. Returns the rest, which are all of one zone.
  [[nodiscard]] std::deque<uint32_t> pair_off_exposed(const Zones& zones) {
    std::deque<uint32_t> exposed;
    for (uint32_t owner = 0; owner < count(); ++owner) {
      for_each_rank(node(owner).ranks, [&](uint32_t rank) {
        if (zones[buddies_[rank]] != zones[owner]) return;
        if (exposed.empty() || zones[owners_[exposed.front()]] == zones[owner])
          return exposed.push_back(rank);
        std::swap(buddies_[rank], buddies_[exposed.front()]);
        exposed.pop_front();
      });
    }
    return exposed;
  }

  const std::vector<Holder>& nodes_;
  std::vector<uint32_t> order_;    // by place, the position in nodes_
  std::vector<uint64_t> room_;     // by place, for so many more ranks
  std::vector<uint32_t> owners_;   // by rank, the place that runs it
  std::vector<uint32_t> buddies_;  // by rank, a place
};

}  // namespace

std::vector<uint32_t> choose_buddies(const std::vector<Holder>& nodes, uint32_t size) {
  return Ring(nodes, size).choose();
}

}  // namespace pset::keep
