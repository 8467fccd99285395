// When each death had been repaired, apart from the bursts that it may be part of.
#pragma once

#include <map>
#include <optional>

#include "check/evidence.hpp"

namespace pset::drill {

class Repairs {
 public:
  explicit Repairs(const Evidence& evidence);

  // When members, stalled or not, had met on lists without a strike's victims. If a rank then
  // stayed vacant or no meeting was due, when those lists were first seen.
  struct End {
    Nanos first{};
    Nanos last{};
    const LoggedRepair* logged = nullptr;
  };
  // Nothing if the strike killed no member, or its repair never came.
  [[nodiscard]] std::optional<End> end_of(const Strike& strike) const;

 private:
  [[nodiscard]] uint64_t removing_epoch(uint32_t slot, Nanos death) const;
  [[nodiscard]] End rebuilt(uint32_t set, uint64_t epoch) const;
  [[nodiscard]] bool was_long_out(uint32_t slot, Nanos from, Nanos until) const;

  const Evidence& evidence_;
  std::multimap<uint32_t, const Removal*> removals_;  // by slot
  std::map<uint64_t, const LoggedRepair*> logged_;    // by epoch, the fullest record
};

}  // namespace pset::drill
