#include "detector/evidence.hpp"

#include <algorithm>

#include "base/px.hpp"
namespace pset {

static std::map<NodeId, Time> retry_at;
void Evidence::add(Time now, const Testimony& testimony) {
  if (testimony.walled) {
    walled_until_[testimony.node] = testimony.ended ? now : now + patience_.for_daemon();
    return;
  }
  File& file = files_[testimony.node];
  Word& word = file.words[testimony.witness];
  if (word.watch != testimony.watch || word.first_at == kNever) {
    word = {testimony.watch, now};
    // Witnesses on other subnets have not heard of the flap, and their watches go on.
    if (testimony.flapped) {
      file.alive_at = now;
      silence_.forgive(testimony.node);
    }
  }
  word.at = now;
  if (!walled_until_.contains(testimony.node)) silence_.excuse(testimony.node, now - word.since());
  if (testimony.ended) {
    const bool watched = word.until > word.since() && now < word.until + 2 * patience_.for_reply();
    if (watched && (word.awaits_retry || word.until < word.since() + patience_.for_kernel())) {
      patience_.note_outage(now - word.since());
    }
    file = {.alive_at = now};
    return;
  }
  if (word.awaits_retry) retry_at[testimony.node] = now;
  word.awaits_retry = testimony.awaits_retry;
  word.hidden |= testimony.hidden;
  if (const auto& sample = testimony.sample;
      sample && sample->term == term_ && Time(sample->started) > word.until) {
    word.until = Time(sample->started);
    word.watched = sample->watched;
    word.direct = sample->direct;
    word.close = sample->close;
  }
}

Bitmap Evidence::unwatched() const {
  Bitmap nodes;
  for (const auto& [node, file] : files_) {
    if (is_unwatched(file)) nodes.set(node);
  }
  return nodes;
}

Bitmap Evidence::accused(Time now) const {
  Bitmap nodes;
  for (const auto& [node, file] : files_) {
    const Time wanted =
        std::min(beat_wanted(node, file, Wait::kWaived), beat_wanted(node, file, Wait::kWithArp));
    if (now >= wanted && !walled_until_.contains(node)) nodes.set(node);
  }
  return nodes;
}

void Evidence::forget_old(Time now) {
  std::erase_if(walled_until_, [&](const auto& item) { return now >= item.second; });
  for (auto& [node, file] : files_) {
    std::erase_if(file.words, [&](const auto& word) {
      return now >= word.second.at + patience_.for_election();
    });
  }
  std::erase_if(files_, [&](const auto& item) {
    return item.second.words.empty() && item.second.alive_at <= now - patience_.for_kernel();
  });
}

Time Evidence::due(NodeId node, const File& file, Time since, Wait wait) const {
  since = silence_.with_quorum(since);
  if (inherited_ && inherited_->node == node && (wait == Wait::kWithArp || inherited_->aside) &&
      since < inherited_->at + 2 * patience_.settings().beat_interval()) {
    since = std::min(since, inherited_->at);
  }
  since = std::max({since, counts_from_, file.alive_at, silence_.unanswered_since(node)});
  if (since == kNever) return kNever;
  return since + (wait == Wait::kWaived ? patience_.for_kernel_past_arp() : patience_.for_kernel());
}

bool Evidence::may_waive(const File& file) {
  const auto is_hidden = [](const auto& word) { return word.second.hidden; };
  const auto is_direct = [](const auto& word) { return word.second.direct; };
  return std::ranges::none_of(file.words, is_hidden) &&
         std::ranges::count_if(file.words, is_direct) >= kDirectWitnesses;
}

// This daemon's own words reach it even while it is cut off, so they can only back another's.
bool Evidence::shows_death(NodeId node, const File& file, uint32_t witnesses, Wait wait) const {
  if (wait == Wait::kWaived && !may_waive(file)) return false;
  Time end = kNever;
  for (const auto& [witness, word] : file.words) {
    if (word.awaits_retry) return false;
    if (wait == Wait::kWaived && !word.direct) continue;
    const Time needed = due(node, file, word.since(), wait);
    if (witness != self_ && word.until >= needed) end = std::min(end, needed);
  }
  const auto backs = [&](const auto& word) { return word.second.until >= end; };
  const auto backs_directly = [&](const auto& word) {
    return backs(word) && word.second.direct && word.second.close;
  };
  if (wait == Wait::kWaived && std::ranges::count_if(file.words, backs_directly) < kDirectWitnesses)
    return false;
  return silence_.backed_at() >= end && std::ranges::count_if(file.words, backs) >= witnesses;
}

Time Evidence::beat_wanted(NodeId node, const File& file, Wait wait) const {
  if (wait == Wait::kWaived && !may_waive(file)) return kNever;
  // The next beat may reach a witness sooner than the last one did.
  const Duration jitter = patience_.settings().beat_interval() / 20;
  Time earliest = kNever;
  for (const auto& [witness, word] : file.words) {
    if (witness == self_ || word.until <= word.since()) continue;
    if (wait == Wait::kWaived && !word.direct) continue;
    earliest = std::min(earliest, std::min(word.first_at, word.since() + jitter));
  }
  return due(node, file, earliest, wait);
}

Time Evidence::next_beat_wanted(NodeId node, const File& file) const {
  const Time early = beat_wanted(node, file, Wait::kWaived);
  const Time late = beat_wanted(node, file, Wait::kWithArp);
  return silence_.backed_at() < early ? std::min(early, late) : late;
}

Evidence::Findings Evidence::weigh(Time now, const Bitmap& roster) {
  forget_old(now);
  Findings findings;
  if (files_.empty()) return findings;
  const Bitmap able = roster - silence_.late();
  const uint32_t able_count = able.count();
  // Lost replies can make most daemons late, but a verdict's beat has reached a majority.
  const auto majority = static_cast<uint32_t>(majority_of(roster.count()));
  Time last_wanted = Time::min();
  for (const auto& [node, file] : files_) {
    if (walled_until_.contains(node)) continue;
    if (!file.words.empty()) findings.doubted.set(node);
    const bool late = silence_.late().test(node);
    const uint32_t witnesses =
        std::min(kWitnesses, std::max(able_count - able.test(node), majority));
    if (shows_death(node, file, witnesses, Wait::kWaived) ||
        shows_death(node, file, witnesses, Wait::kWithArp)) {
      findings.dead.set(node);
      static std::map<NodeId, bool> traced;
      if (!std::exchange(traced[node], true)) {
        const Time zero = silence_.unanswered_since(node);
        const auto ms = [&](Time at) { return at == kNever || at == Time::min() ? -1L : long((at - zero).count() / 1000); };
        if (FILE* out = std::fopen("/tmp/px.trace", "a")) {
          const Delays& seen = patience_.seen();
          std::fprintf(out, "D%ld r%ld q%ld k%ld al%ld", ms(now), long(seen.reply.length.count() / 1000), long(seen.quickest.length.count() / 1000), long(patience_.for_kernel_past_arp().count() / 1000), ms(file.alive_at));
          std::vector<Word> words;
          for (const auto& [witness, word] : file.words) words.push_back(word);
          std::ranges::sort(words, {}, &Word::first_at);
          for (size_t at = 0; at < 2 && at < words.size(); ++at)
            std::fprintf(out, " %ld,%ld,%ld%s", ms(Time(words[at].watch)), ms(words[at].first_at), ms(words[at].until), words[at].direct ? "d" : "");
          std::fprintf(out, " R%ld\n", ms(retry_at[node]));
          std::fclose(out);
        }
      }
    } else if (const Time wanted = next_beat_wanted(node, file); wanted != kNever) {
      if (late) findings.suspects.set(node);
      if (file.words.size() >= witnesses) last_wanted = std::max(last_wanted, wanted);
    } else if (!late && is_unwatched(file)) {
      findings.beat_after = std::max(findings.beat_after, file.words.at(self_).first_at);
    }
  }
  // One beat serves all of a burst, whose verdicts wait for each other anyway.
  if (last_wanted > now) {
    findings.next_at = last_wanted;
  } else {
    findings.beat_after = std::max(findings.beat_after, last_wanted);
  }
  return findings;
}

}  // namespace pset
