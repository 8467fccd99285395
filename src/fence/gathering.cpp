#include "fence/gathering.hpp"

#include <algorithm>

namespace pset::fence {

Gathering::Gathering(Time now, std::string own_part, size_t children)
    : own_part_(std::move(own_part)), branches_(children) {
  for (Branch& branch : branches_) branch.flow.expect(now + kAskAgainAfter);
}

void Gathering::receive(Time now, size_t child, const Chunk& chunk, std::string_view bytes) {
  Branch& branch = branches_[child];
  if (!branch.flow.accept(now, chunk, bytes.size()) || too_large()) return;
  branch.bytes.reserve(chunk.total);
  branch.bytes += bytes;
}

std::optional<Ack> Gathering::take_ack(Time now, size_t child) {
  return too_large() ? std::nullopt : branches_[child].flow.take_ack(now);
}

Time Gathering::deadline() const {
  Time earliest = kNever;
  for (const Branch& branch : branches_) earliest = std::min(earliest, branch.flow.deadline());
  return too_large() ? kNever : earliest;
}

size_t Gathering::known_total() const {
  size_t total = own_part_.size();
  for (const Branch& branch : branches_) total += branch.flow.extent().total.value_or(0);
  return total;
}

bool Gathering::too_large() const {
  const auto empty = [](const Branch& branch) { return branch.flow.extent().total == 0U; };
  return known_total() > kMaxResultBytes || std::ranges::any_of(branches_, empty);
}

Extent Gathering::extent() const {
  if (too_large()) return {.total = 0};
  Extent whole{static_cast<uint32_t>(known_total()), static_cast<uint32_t>(own_part_.size())};
  bool unbroken = true;
  for (const Branch& branch : branches_) {
    const Extent& part = branch.flow.extent();
    if (!part.total) return {};
    if (unbroken) whole.have += part.have;
    unbroken = unbroken && part.complete();
  }
  return whole;
}

void Gathering::read(uint32_t offset, uint32_t size, std::string& out) const {
  out.reserve(out.size() + size);
  const auto read_from = [&](std::string_view piece) {
    const size_t skipped = std::min<size_t>(offset, piece.size());
    piece = piece.substr(skipped, size);
    out += piece;
    offset -= skipped;
    size -= piece.size();
  };
  read_from(own_part_);
  for (const Branch& branch : branches_) read_from(branch.bytes);
}

}  // namespace pset::fence
