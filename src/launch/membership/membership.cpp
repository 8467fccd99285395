#include "launch/membership/membership.hpp"

namespace pset::launch {

Membership::Membership(const Plan& plan, JobObserver& job, std::deque<Event>& events)
    : plan_(plan), job_(job), observer_(job.process()), events_(events) {
  job_.add(*this);
}

void Membership::open() {
  if (const pset_view* view = job_.last_view()) follow(*view);
}

void Membership::hear(Event event) {
  if (auto* ended = std::get_if<JobEnded>(&event)) ended->in_our_world = lease().until == kNever;
  // With many worlds, the node says why it leaves.
  if (auto* unfit = std::get_if<Unfit>(&event); unfit && plan_.many_worlds) unfit->why.clear();
  events_.push_back(std::move(event));
}

void Membership::serve_calls() {
  if (job_.is_over() || !confirming_) return;
  OwnedResult latest;
  confirming_ = advance(confirmation_, latest, [&](pset_request** out) {
                  return pset_latest_start(observer_.get(), PSET_FOREVER, out);
                }) != PSET_OK;
  if (confirming_) return;
  follow(*latest.view);
  if (is_current(*latest.view)) events_.emplace_back(Confirmed{});
}

}  // namespace pset::launch
