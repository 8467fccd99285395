// Keeps --fence-command from being run for this node while nothing is left of its ousted ranks.
//
// A surrender usually does that. But it is sent only once, only for slots that have run ranks, and
// never for an earlier launcher's. This word is repeated for as long as the log lacks it. It
// shortens no wait for a lease.
#pragma once

#include "launch/policy/options.hpp"
#include "launch/policy/surrender_ledger.hpp"
#include "local/supervision_client.hpp"
#include "os/background_call.hpp"

namespace pset::launch {

class FenceWaiver {
 public:
  // All must outlive it.
  FenceWaiver(const Plan& plan, SupervisorLink& daemon, const SurrenderLedger& ledger)
      : plan_(plan), daemon_(daemon), ledger_(ledger) {}

  void serve(Time now);
  // For a launcher whose slots have left the job. It waits a moment for the log.
  void finish();

 private:
  const Plan& plan_;
  SupervisorLink& daemon_;
  const SurrenderLedger& ledger_;
  Errand<Result<>> request_;
  Time due_ = kNever;
};

}  // namespace pset::launch
