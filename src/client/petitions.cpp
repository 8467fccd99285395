#include "client/petitions.hpp"

#include <utility>

#include "base/hash.hpp"

namespace pset {

void Petitions::pursue(const PetitionPointer& petition, ProcessId author, Duration timeout) {
  const bool failed = petition->outcome && !*petition->outcome;
  if (petition->request.id == RequestId() || (failed && petition->callers == 0)) {
    *petition = Petition(std::move(petition->request.action));
    petition->request.id = RequestId(hash_number(++minted_, seed_));
    // Holders may drop petitions that never settled. Sweeping now and then keeps this cheap.
    if (minted_ % 1024 == 0) {
      std::erase_if(unsettled_, [](const auto& item) { return item.second.expired(); });
    }
    unsettled_[petition->request.id] = petition;
  }
  if (petition->exposures == 0) petition->request.author = author;
  ++petition->callers;
  petition->timeout = timeout;
  petition->refused = false;
  petition->underway &= petition->at_desk;  // the desk says it once for each attempt
  if (!petition->outcome) unsent_.push_back(petition);
}

void Petitions::abandon(Petition& petition) {
  if (--petition.callers != 0) return;
  if (std::exchange(petition.at_desk, false)) withdrawn_.push_back(petition.request.id);
  std::erase_if(unsent_, [&](const auto& unsent) { return unsent.lock().get() == &petition; });
}

void Petitions::settle(RequestId request, const Result<>& outcome) {
  const auto found = unsettled_.extract(request);
  if (const PetitionPointer petition = found ? found.mapped().lock() : nullptr) {
    petition->outcome = outcome;
    petition->at_desk = false;
  }
}

PetitionPointer Petitions::find_unsettled(RequestId request) const {
  const auto found = unsettled_.find(request);
  return found != unsettled_.end() ? found->second.lock() : nullptr;
}

void Petitions::refuse(const Refused& refused) {
  const PetitionPointer petition = find_unsettled(refused.request);
  if (!petition || petition->attempt != refused.attempt) return;
  petition->refused = std::exchange(petition->at_desk, false);
  petition->busy = refused.busy;
  if (!refused.sent) --petition->exposures;
}

void Petitions::reassure(RequestId request) {
  if (const PetitionPointer petition = find_unsettled(request)) petition->underway = true;
}

void Petitions::disconnected() {
  withdrawn_.clear();
  for (const auto& [id, held] : unsettled_) {
    const PetitionPointer petition = held.lock();
    if (petition && std::exchange(petition->at_desk, false)) unsent_.push_back(petition);
  }
}

void Petitions::flush(Index index, std::vector<ToDesk>& out) {
  for (const RequestId request : withdrawn_) out.emplace_back(Withdraw{request});
  withdrawn_.clear();
  for (const auto& unsent : unsent_) {
    const PetitionPointer petition = unsent.lock();
    if (!petition || petition->outcome || std::exchange(petition->at_desk, true)) continue;
    petition->request.base = index;
    out.emplace_back(Submit{petition->request, ++petition->attempt, petition->exposures++ > 0,
                            petition->timeout});
  }
  unsent_.clear();
}

}  // namespace pset
