#include "cli/commands/empty_watch.hpp"

#include "base/address.hpp"
#include "cli/daemons.hpp"
#include "launch/membership/quorum_watch.hpp"
#include "local/job_note.hpp"

namespace pset::cli {

std::vector<Address> hosts_in(const admin::Status& status) {
  std::vector<Address> hosts;
  for (const admin::Seat& seat : status.roster) {
    if (!seat.retired && !is_unknown(seat.host.address)) hosts.push_back(seat.host.address);
  }
  return hosts;
}

EmptyWatch::EmptyWatch(std::filesystem::path dir, Duration patience, Duration step)
    : dir_(std::move(dir)), patience_(patience), step_(step), next_at_(current_time() + step) {}

bool EmptyWatch::finds_no_majority(const admin::Status& status) {
  if (!survey_) {
    const Result<admin::Status> listing =
        status.roster.empty() ? admin::call(dir_, admin::GetStatus{.roster = true}, kQuickAnswer)
                              : status;
    if (!listing) return false;
    survey_.emplace(listing->host.address, hosts_in(*listing));
  }
  // Another job on those ports is then the next one, and not the last, for which daemons wait.
  if ((knows_its_job(status) || was_told_of_its_end(status)) && !std::exchange(greets_, true)) {
    const Result<Identity> identity = find_job_note(dir_).and_then(launch::identity_in);
    if (identity) survey_->greet_as(*identity);
  }
  return survey_->finds_no_majority();
}

EmptyWatch::Verdict EmptyWatch::look(const admin::Status& status) {
  if (const Time now = current_time(); now >= next_at_) {
    next_at_ = now + step_;
    alone_for_ = finds_no_majority(status) ? alone_for_ + step_ : Duration();
  }
  if (alone_for_ == Duration()) return {.alone = false};
  // With no word of an end, a slow start is likelier, and has as long as `pset init` gives it.
  if (!was_told_of_its_end(status) && alone_for_ <= patience_) return {.alone = true};

  // Two runs can have one name, so that end is no more than a hint.
  const std::string hint = status.end_nearby && was_told_of_its_end(status)
                               ? fmt::format(", as one of its name and hosts has, with status {}",
                                             status.end_nearby->status)
                               : "";
  return {.alone = true,
          .lost = Error{
              PSET_UNREACHABLE,
              fmt::format("this node's daemon has no {}, and half of its hosts have no "
                          "daemon, so the job may have ended{}; another node's log would tell",
                          knows_its_job(status) ? "quorum" : "job", hint)}};
}

}  // namespace pset::cli
