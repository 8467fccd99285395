#include "detector/evidence.hpp"

#include <algorithm>

namespace pset {

void Evidence::add(Time now, const Testimony& testimony) {
  File& file = files_[testimony.node];
  if (!testimony.ended) {
    file.words[testimony.witness] = {testimony.silent, now};
    return;
  }
  file = {.alive_at = now};
  if (testimony.silent < patience_.for_kernel()) patience_.note_outage(testimony.silent);
}

void Evidence::forget_old(Time now) {
  for (auto& [node, file] : files_) {
    std::erase_if(file.words, [&](const auto& word) {
      return now >= word.second.at + patience_.for_election();
    });
  }
  std::erase_if(files_, [&](const auto& item) {
    return item.second.words.empty() && item.second.alive_at <= now - patience_.for_kernel();
  });
}

Evidence::Findings Evidence::weigh(Time now, const Bitmap& roster) {
  forget_old(now);
  Findings findings;
  if (files_.empty()) return findings;
  const Bitmap able = roster - silence_.late();
  const uint32_t able_count = able.count();
  const Duration wait = patience_.for_kernel();
  for (const auto& [node, file] : files_) {
    const Time unheard_since = std::max(silence_.unanswered_since(node), file.alive_at);
    if (file.words.empty() || unheard_since == kNever) continue;
    const bool backed = file.words.size() >= std::min(kWitnesses, able_count - able.test(node));
    const Time since = began(node, file, unheard_since);
    if (since != kNever && backed && now >= std::max(since, unheard_since) + wait) {
      const Time needed = since + patience_.ride_through();
      if (silence_.backed_at() >= needed) {
        findings.dead.set(node);
        continue;
      }
      findings.beat_after = std::max(findings.beat_after, needed);
    }
    if (silence_.late().test(node)) findings.suspects.set(node);
  }
  return findings;
}

// When the silence began, if a witness has counted the whole wait. Of the time before this term
// only witnesses can tell, and only those who were not cut off from the majority themselves.
Time Evidence::began(NodeId node, const File& file, Time unheard_since) const {
  const Time elected_at = silence_.elected_at();
  Time earliest = kNever;
  for (const auto& [witness, word] : file.words) {
    if (word.silent < patience_.for_kernel()) continue;
    if (unheard_since >= elected_at) return unheard_since;
    const bool trusted = silence_.first_quorum().test(witness);
    earliest = std::min(earliest, trusted ? word.at - word.silent : elected_at);
  }
  return was_late_.test(node) ? earliest : std::max(earliest, alive_until_);
}

}  // namespace pset
