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
    const bool counted = std::ranges::any_of(
        file.words, [&](const auto& word) { return word.second.silent >= wait; });
    const bool backed = file.words.size() >= std::min(kWitnesses, able_count - able.test(node));
    if (counted && backed && now >= unheard_since + wait) {
      findings.dead.set(node);
    } else if (silence_.late().test(node)) {
      findings.suspects.set(node);
    }
  }
  return findings;
}

}  // namespace pset
