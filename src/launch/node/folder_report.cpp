#include "launch/node/folder_report.hpp"

namespace pset::launch {

constexpr Duration kRetryPause = std::chrono::seconds(2);

void FolderReport::serve(Time now) {
  if (!plan_.flush || now < look_at_) return;
  if (!helper_)
    helper_.emplace(plan_.flush->helper, flush::Order{plan_.flush->options.folder, flush::Mark{}});
  helper_->serve();
  const std::optional<Result<flush::Findings>> outcome = helper_->outcome();
  if (!outcome) return;
  helper_.reset();
  // If nodes gave up in an outage of the shared folder, a private one would have the most votes.
  const bool may_pass = !*outcome && outcome->error().status == flush::kOutage;
  look_at_ = may_pass ? now + kRetryPause : kNever;
  if (may_pass) return;
  daemon_.note_folder_mark(*outcome ? (*outcome)->mark : "");
  daemon_.send();
}

void FolderReport::watch(Poller& poller) const {
  if (helper_) poller.add(helper_->descriptor(), [] {});
}

}  // namespace pset::launch
