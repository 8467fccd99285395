#include "agreement/assent.hpp"

namespace pset {
namespace {

std::optional<LogPosition> subject_of(const Wave& wave) {
  if (const auto* vote = std::get_if<Vote>(&wave.question)) return LogPosition{vote->term, {}};
  const auto* append = std::get_if<Append>(&wave.question);
  if (!append) return std::nullopt;
  return LogPosition{append->log.term, append->log.last()};
}

}  // namespace

bool AssentGate::is_quorum(Time now, const Wave& wave, const Tally& tally,
                           const Membership& membership) {
  const std::optional<LogPosition> subject = subject_of(wave);
  if (subject > subject_) {
    subject_ = *subject;
    synced_at_ = kNever;
  }
  const bool current = subject == subject_;
  if (!subject || (current && Time(wave.started) > synced_at_)) return membership.quorum(tally);

  Tally supposed = tally;
  supposed.assent = membership.audience();
  if (!membership.quorum(supposed)) return false;
  if (current) synced_at_ = std::min(synced_at_, now);
  supposed.assent = {};
  return membership.quorum(supposed);
}

}  // namespace pset
