#include "cli/history/slow_spells.hpp"

#include <algorithm>

namespace pset::cli {

void SlowSpells::advance(const Event& event, const Replay& replay) {
  const Slowness* slowness = event.kind == EventKind::kSpeed ? slowness_in(*event.change) : nullptr;
  if (slowness != nullptr && slowness->cause != Slowness::Cause::kNone) {
    const NodeId node = event.change->note->node;
    open_.push_back(spells_.size());
    spells_.push_back({event.about, node, replay.host_of(node), slowness->describe(), event.time});
  }
  const Directory& directory = replay.directory();
  std::erase_if(open_, [&](size_t place) {
    SlowStory& spell = spells_[place];
    spell.until = std::max(event.time, spell.from);
    const WorldRecord* world = directory.world(spell.world);
    return world == nullptr || world->end || directory.ended() || !world->state.current ||
           !world->state.speeds.slow.contains(spell.node);
  });
}

const Slowness* slowness_in(const Change& change) {
  const auto* note = change.note ? std::get_if<SpeedNote>(&change.note->what) : nullptr;
  return note != nullptr ? std::get_if<Slowness>(&note->what) : nullptr;
}

Duration time_covered(const std::vector<SlowStory>& spells) {
  Duration total{};
  for (Duration counted_until{}; const SlowStory& spell : spells) {
    total += std::max(spell.until - std::max(spell.from, counted_until), Duration());
    counted_until = std::max(counted_until, spell.until);
  }
  return total;
}

}  // namespace pset::cli
