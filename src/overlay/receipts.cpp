#include "overlay/receipts.hpp"

#include <algorithm>

namespace pset {

bool Receipts::is_repeat(ParcelId parcel) {
  const auto account = accounts_.find(parcel.from);
  if (account == accounts_.end()) return false;
  const bool known = account->second.receipt.keeps(parcel.number) ||
                     account->second.receipt.has_delivered(parcel.number);
  account->second.due |= known;
  return known;
}

void Receipts::keep(ParcelId parcel, bool pressing) {
  Account& account = accounts_[parcel.from];
  account.receipt.kept.push_back(parcel.number);
  account.pressing |= pressing;
}

void Receipts::deliver(Time now, std::span<const ParcelId> parcels) {
  for (const ParcelId parcel : parcels) {
    Account& account = accounts_[parcel.from];
    std::erase(account.receipt.kept, parcel.number);
    account.receipt.delivered.push_back(parcel.number);
    account.due |= account.pressing;
    account.delivered_at = now;
  }
}

// A delivery is told once. If that is lost, the parcel comes and goes up again, which does no harm.
Receipt Receipts::Account::take() {
  due = false;
  pressing = pressing && !receipt.kept.empty();
  return {receipt.kept, std::exchange(receipt.delivered, {})};
}

void Receipts::hand_out(Outbox& outbox, Time stale) {
  for (auto item = accounts_.begin(); item != accounts_.end();) {
    auto& [child, account] = *item;
    if (Down* down = outbox.find_down(child)) down->receipt = account.take();
    if (account.due) outbox.send(child, account.take());
    if (account.delivered_at < stale) account.receipt.delivered.clear();
    const bool settled = account.receipt.kept.empty() && account.receipt.delivered.empty();
    item = settled ? accounts_.erase(item) : std::next(item);
  }
}

}  // namespace pset
