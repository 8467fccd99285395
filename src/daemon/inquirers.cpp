#include "daemon/inquirers.hpp"

namespace pset {

void Inquirers::receive(Time now, Address from, const Inquiry& inquiry) {
  inquirers_[from] = {now - inquiry.age, inquiry.follows};
}

std::vector<Send> Inquirers::step(Time now, const Node& node, const Transport& transport) {
  const std::optional<End>& end = node.directory().concluded();
  // Unlike in_touch(), this trusts no beats that have waited for a paused daemon.
  if (!end && now < node.in_touch_until(now)) at_work_at_ = now;
  if (inquirers_.empty() || (!end && now < due_at_)) return {};
  due_at_ = now + LinkTimes().idle / 3;
  std::erase_if(inquirers_, [&](const auto& known) {
    return !transport.link_ages(known.first) || (!end && !known.second.follows);
  });
  std::vector<Send> sends;
  sends.reserve(inquirers_.size());
  for (const auto& [address, inquirer] : inquirers_)
    sends.push_back({address, {node.job(), InquiryAnswer{end, at_work_at_ >= inquirer.began_by}}});
  if (end) inquirers_.clear();
  return sends;
}

}  // namespace pset
