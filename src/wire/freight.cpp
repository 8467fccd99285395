#include "wire/freight.hpp"

#include <algorithm>
#include <utility>

#include "base/fixed.hpp"

namespace pset {

void Piece::append_to(std::string& body) const {
  append_fixed(body, message);
  append_fixed(body, topic);
  append_fixed(body, size);
  append_fixed(body, offset);
  body += bytes;
}

Result<Piece> Piece::read(std::string_view body) {
  if (body.size() > kHeaderBytes) {
    const Piece piece{load_fixed<uint64_t>(body), load_fixed<uint64_t>(body, 8),
                      load_fixed<uint32_t>(body, 16), load_fixed<uint32_t>(body, 20),
                      body.substr(kHeaderBytes)};
    const bool fits = piece.offset + piece.bytes.size() <= piece.size;
    if (fits && piece.size <= kMaxFreightBytes) return piece;
  }
  return fail(PSET_BAD_ARGUMENT, "a piece of a message is malformed");
}

void Freight::add(uint64_t message, uint64_t topic, std::string_view body) {
  PSET_ASSERT(!body.empty() && body.size() <= kMaxFreightBytes);
  end_ = loads_.emplace_back(Load{message, topic, end_, std::string(body)}).end();
}

bool Freight::has(uint64_t topic) const {
  return std::ranges::count(loads_, topic, &Load::topic) != 0;
}

void Freight::withdraw(uint64_t first, uint64_t last) {
  const auto waiting = std::ranges::lower_bound(loads_, sent_, {}, &Load::begin);
  if (waiting == loads_.end()) return;
  end_ = waiting->begin;
  const auto kept_end = std::remove_if(waiting, loads_.end(), [&](const Load& load) {
    return first <= load.topic && load.topic <= last;
  });
  for (auto load = waiting; load != kept_end; ++load) {
    load->begin = end_;
    end_ = load->end();
  }
  loads_.erase(kept_end, loads_.end());
}

const Freight::Load& Freight::next() const {
  PSET_ASSERT(sent_ < end_);
  return *std::ranges::upper_bound(loads_, sent_, {}, &Load::end);
}

Piece Freight::take(size_t most_bytes) {
  const Load& load = next();
  const auto offset = static_cast<uint32_t>(sent_ - load.begin);
  const std::string_view bytes = std::string_view(load.body).substr(offset, most_bytes);
  sent_ += bytes.size();
  return {load.message, load.topic, static_cast<uint32_t>(load.body.size()), offset, bytes};
}

size_t Freight::confirm(size_t outstanding_bytes) {
  const uint64_t before = confirmed_;
  confirmed_ = std::max(confirmed_, sent_ - std::min<uint64_t>(sent_, outstanding_bytes));
  while (!loads_.empty() && loads_.front().end() <= confirmed_) loads_.pop_front();
  return confirmed_ - before;
}

bool Assembly::add(const Piece& piece) {
  if (piece.message != message_) {
    if (piece.offset != 0) return false;
    message_ = piece.message;
    size_ = piece.size;
    received_ = 0;
    body_ = std::string();
    body_.reserve(size_);
  }
  const size_t end = piece.offset + piece.bytes.size();
  if (piece.size != size_ || piece.offset > received_ || end <= received_) return false;
  body_ += piece.bytes.substr(received_ - piece.offset);
  received_ = end;
  return true;
}

std::optional<std::string> Assembly::take() {
  if (body_.empty() || received_ < size_) return std::nullopt;
  return std::exchange(body_, {});
}

}  // namespace pset
