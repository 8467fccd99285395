#include "keep/fetcher.hpp"

#include <algorithm>

namespace pset::keep {

Fetcher::Fetcher(CheckpointId id, const std::vector<uint32_t>& lacking, Placement& placement,
                 uint32_t streams)
    : id_(id), placement_(placement), streams_(streams) {
  for (const uint32_t rank : lacking) needs_[rank];
}

void Fetcher::surveyed(const std::vector<Peer>& peers) {
  surveying_ = false;
  ++surveys_;
  survey_at_ = now_ + kSurveyInterval;
  if (failing_for_) ++*failing_for_;
  std::map<Address, Outsider> before = outsiders_.value_or(std::map<Address, Outsider>());
  outsiders_.emplace();
  for (const Peer& peer : peers) {
    if (placement_.members.contains(peer.address)) continue;
    Outsider outsider = before[peer.address];
    // One that still waits for its turn to be asked has had no chance.
    outsider.absences =
        peer.live || outsider.held ? 0 : outsider.absences + (outsider.to_ask ? 0 : 1);
    outsider.live = peer.live;
    outsider.to_ask = !outsider.held && !questions_.contains(peer.address);
    outsiders_->emplace(peer.address, std::move(outsider));
  }
  // A launcher that has gone may have deposited its parts with one that had already answered.
  const bool has_one_gone = std::ranges::any_of(before, [&](const auto& old) {
    const auto found = outsiders_->find(old.first);
    return old.second.absences < kSurveysUntilGone &&
           (found == outsiders_->end() || found->second.absences >= kSurveysUntilGone);
  });
  for (auto& [address, outsider] : *outsiders_) {
    if (has_one_gone && outsider.held) outsider = {.live = outsider.live, .to_ask = true};
  }
}

void Fetcher::answered(Address peer, const Result<Runs>& held) {
  questions_.erase(peer);
  if (!outsiders_ || !outsiders_->contains(peer)) return;  // its node has another launcher now
  Outsider& outsider = outsiders_->at(peer);
  if (held) {
    outsider.held = expand(*held);
    outsider.absences = 0;
  } else if (outsider.live && !unheld().empty()) {
    note_failure(held.error().message);
  }
}

void Fetcher::fetched(uint32_t rank, const Result<Checksum>& checksum) {
  if (checksum) {
    needs_.erase(rank);
    return failing_for_.reset();
  }
  Need& need = needs_.at(rank);
  const Address from = std::exchange(need.from, std::nullopt).value_or(Address());
  need.due = now_ + retry_pause(++need.attempts, kSurveyInterval);
  if (outsiders_ && outsiders_->contains(from)) outsiders_->at(from).held.reset();
  if (checksum.error().status == PSET_NOT_FOUND) {
    std::erase(placement_.holders[rank], from);
  } else {
    note_failure(checksum.error().message);
  }
}

void Fetcher::note_failure(const std::string& why) {
  if (!failing_for_) failing_for_ = 0;
  if (*failing_for_ < kSurveysUntilSwap) return;
  failing_for_ = 0;
  complaint_ = fmt::format("it can't fetch checkpoint {}: {}", id_.number, why);
}

void Fetcher::flush(Duration now, std::vector<Effect>& effects) {
  now_ = now;
  size_t running =
      std::ranges::count_if(needs_, [](const auto& one) { return one.second.from.has_value(); });
  for (auto& [rank, need] : needs_) {
    if (need.from || now < need.due || running >= streams_) continue;
    const std::vector<Address> holders = holders_of(rank);
    if (holders.empty()) continue;
    ++running;
    need.from = holders[(rank + need.attempts) % holders.size()];
    effects.emplace_back(Fetch{{id_, rank}, *need.from});
  }
  if (!surveying_ && now >= survey_at_ && (failing_for_ || !unheld().empty())) {
    surveying_ = true;
    effects.emplace_back(Survey{});
  }
  if (!complaint_.empty()) {
    if (!std::exchange(complained_, true)) {
      effects.emplace_back(
          Say{"the world waits for this node or a spare in its place, since " + complaint_});
    }
    effects.emplace_back(GiveWay{std::exchange(complaint_, {})});
  }
  if (outsiders_ && (failing_for_ || !unheld().empty())) ask_outsiders(effects);
}

void Fetcher::ask_outsiders(std::vector<Effect>& effects) {
  for (const bool live : {true, false}) {
    const size_t places = live || surveys_ <= 2 ? kMostQuestions : kMostLateQuestions;
    size_t asked = std::ranges::count_if(questions_, [&](Address peer) {
      const auto found = outsiders_->find(peer);
      return (found != outsiders_->end() && found->second.live) == live;
    });
    for (auto& [address, outsider] : *outsiders_) {
      if (asked >= places) break;
      if (outsider.live != live || !outsider.to_ask || !outsider.is_awaited()) continue;
      ++asked;
      outsider.to_ask = false;
      questions_.insert(address);
      effects.emplace_back(Ask{address, id_});
    }
  }
}

std::optional<Runs> Fetcher::missing() const {
  if (needs_.empty()) return Runs();
  const auto is_running = [](const auto& one) { return one.second.from.has_value(); };
  const auto is_awaited = [](const auto& one) { return one.second.is_awaited(); };
  if (!outsiders_ || std::ranges::any_of(needs_, is_running) ||
      std::ranges::any_of(*outsiders_, is_awaited)) {
    return std::nullopt;
  }
  Runs ranks = unheld();
  return ranks.empty() ? std::nullopt : std::optional(std::move(ranks));
}

std::vector<Address> Fetcher::holders_of(uint32_t rank) const {
  std::vector<Address> holders = placement_.holders[rank];
  if (!outsiders_) return holders;
  for (const auto& [address, outsider] : *outsiders_) {
    if (outsider.held && std::ranges::binary_search(*outsider.held, rank))
      holders.push_back(address);
  }
  return holders;
}

Runs Fetcher::unheld() const {
  Runs ranks;
  for (const auto& [rank, need] : needs_) {
    if (holders_of(rank).empty()) append(ranks, rank);
  }
  return ranks;
}

}  // namespace pset::keep
