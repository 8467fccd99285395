#include "directory/request.hpp"

#include "base/overloaded.hpp"

namespace pset {

Bitmap Drain::nodes() const {
  Bitmap all = others;
  all.set(node);
  return all;
}

uint32_t count_of(const Request& request) {
  const auto* attach = std::get_if<Attach>(&request.action);
  return attach ? 1 + attach->followers : 1;
}

Request part_of(Request request, uint32_t skipped, uint32_t count) {
  auto& attach = std::get<Attach>(request.action);
  request.id.value += skipped;
  attach.label.rank += skipped;
  attach.followers = count - 1;
  std::vector<std::string>& contacts = attach.contacts;
  if (!contacts.empty()) contacts.resize(skipped + attach.followers);
  if (skipped == 0) return request;
  attach.previous = {};
  attach.contact = contacts.empty() ? "" : contacts[skipped - 1];
  if (!contacts.empty()) contacts.erase(contacts.begin(), contacts.begin() + skipped);
  return request;
}

bool add_follower(Request& request, const Request& next) {
  auto* first = std::get_if<Attach>(&request.action);
  const auto* other = std::get_if<Attach>(&next.action);
  if (!first || !other || other->previous != ProcessId()) return false;
  const auto kind = [](const Attach& attach) {
    return std::tuple(attach.label.launch, attach.spare, attach.boot, attach.family);
  };
  const uint64_t count = count_of(request);
  const bool follows = count < Attach::kMostProcesses && kind(*first) == kind(*other) &&
                       next.id.value == request.id.value + count &&
                       other->label.rank == first->label.rank + count;
  if (!follows) return false;
  if (!other->contact.empty()) {
    first->contacts.resize(first->followers);
    first->contacts.push_back(other->contact);
  }
  ++first->followers;
  return true;
}

Urgency urgency_of(const Request& request) {
  return std::visit(Overloaded{[](const Attach&) { return Urgency::kComingOrGoing; },
                               [](const Leave&) { return Urgency::kComingOrGoing; },
                               [](const DeclareSlots&) { return Urgency::kComingOrGoing; },
                               [](const DeclareKeeper&) { return Urgency::kComingOrGoing; },
                               [](const Publish&) { return Urgency::kChange; },
                               [](const Keep&) { return Urgency::kChange; },
                               [](const Reserve&) { return Urgency::kChange; },
                               [](const MemoryCheckpoint&) { return Urgency::kChange; },
                               [](const FlushNote&) { return Urgency::kChange; },
                               [](const auto&) { return Urgency::kUrgent; }},
                    request.action);
}

size_t weight_of(const Request& request) {
  size_t bytes = sizeof(Request);
  if (const auto* attach = std::get_if<Attach>(&request.action)) {
    bytes += attach->contact.size();
    for (const std::string& contact : attach->contacts)
      bytes += sizeof(std::string) + contact.size();
  }
  if (const auto* publish = std::get_if<Publish>(&request.action)) {
    for (const Edit& edit : publish->edits) {
      bytes += sizeof(Edit) + edit.set.name.size() + edit.members.size() * sizeof(Run) +
               edit.parents.size() * sizeof(SetName);
    }
  }
  if (const auto* supervision = std::get_if<Supervision>(&request.action)) {
    bytes += supervision->finished.size() * sizeof(Run);
    for (const RankExit& exit : supervision->exits)
      bytes += sizeof(RankExit) + exit.processes.size() * sizeof(Run);
  }
  return bytes;
}

std::string_view to_string(Cause cause) {
  switch (cause) {
    case Cause::kCrashed:
      return "crashed";
    case Cause::kFrozen:
      return "frozen";
    case Cause::kMissing:
      return "missing";
    case Cause::kNodeSilent:
      return "node silent";
    case Cause::kNodeRetired:
      return "node retired";
    case Cause::kDrained:
      return "drained";
    case Cause::kLeft:
      return "left";
    case Cause::kNeverCame:
      return "never came";
    case Cause::kRejoined:
      return "rejoined";
    case Cause::kNodeDead:
      return "node declared dead";
    case Cause::kNodeRebooted:
      return "node rebooted";
    case Cause::kMissedMeeting:
      return "missed a meeting";
    case Cause::kNeighbour:
      return "neighbour failed";
  }
  return "unknown cause";
}

std::string to_string(const SetName& set) {
  return fmt::format("{}@{}", set.name, set.version.value);
}

}  // namespace pset
