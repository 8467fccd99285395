#include "host/board.hpp"

namespace pset::drill {
namespace {

constexpr size_t kOrders = 1 << 14;
constexpr size_t kDigests = 1 << 16;

}  // namespace

// The file holds this, the slots, the memberships, and the encoded script.
struct Board::Fixed {
  Shared shared;
  uint64_t script_size;
  Order orders[kOrders];
  // Direct-mapped: a collision only makes a list be written down once more.
  std::atomic<uint64_t> listed[kDigests];
};

Board Board::create(const std::filesystem::path& file, const Script& script) {
  const std::string encoded = encode(script);
  const size_t each_slot = sizeof(SlotState) + script.watched.size();
  const size_t script_offset = sizeof(Fixed) + script.job.slots() * each_slot;
  Board board(Mapping::create(file, script_offset + encoded.size()), script);
  board.fixed().script_size = encoded.size();
  encoded.copy(board.file_.at<char>(script_offset), encoded.size());
  return board;
}

Board Board::open(const std::filesystem::path& file) {
  const Mapping mapping = Mapping::open(file);
  const size_t size = mapping.at<Fixed>(0)->script_size;
  return {mapping, decode<Script>({mapping.at<char>(mapping.size() - size), size}).value()};
}

Board::Fixed& Board::fixed() const { return *file_.at<Fixed>(0); }

Board::Shared& Board::shared() const { return fixed().shared; }

SlotState& Board::slot(uint32_t slot) const { return file_.at<SlotState>(sizeof(Fixed))[slot]; }

std::atomic<bool>& Board::is_member(uint32_t slot, uint32_t set) const {
  const auto& watched = script_.watched;
  const size_t column = std::ranges::find(watched, set) - watched.begin();
  PSET_ASSERT(column < watched.size());
  auto* table =
      file_.at<std::atomic<bool>>(sizeof(Fixed) + script_.job.slots() * sizeof(SlotState));
  return table[slot * watched.size() + column];
}

void Board::post(const Order& order) {
  fixed().orders[shared().orders_posted % kOrders] = order;
  ++shared().orders_posted;
}

std::vector<Order> Board::read_orders(uint64_t& next) const {
  const uint64_t posted = shared().orders_posted;
  next = std::max(next, posted - std::min(posted, kOrders / 2));
  std::vector<Order> orders;
  for (; next < posted; ++next) orders.push_back(fixed().orders[next % kOrders]);
  return orders;
}

bool Board::is_listed(uint64_t digest) const { return fixed().listed[digest % kDigests] == digest; }

void Board::set_listed(uint64_t digest) { fixed().listed[digest % kDigests] = digest; }

}  // namespace pset::drill
