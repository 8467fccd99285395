// Terms stay unique and rising when old disks have forgotten some.
#include "stage.hpp"

namespace pset::sim {
namespace {

// The ledger knows only one history, so a script must end before the recovery commits.
Term first_term_after_going_back(Stage& stage, int restarts, Term& lost) {
  std::vector<size_t> records;
  for (Daemon& daemon : stage.cluster.daemons()) records.push_back(daemon.disk().records());
  for (int restart = 0; restart < restarts; ++restart) stage.restart_all_daemons();
  lost = stage.daemon(2).status().term;
  for (const Machine machine : {0, 1, 2}) stage.power_off(machine);
  for (const Machine machine : {0, 1}) {
    stage.daemon(machine).disk().roll_back(records[machine]);
    stage.daemon(machine).start();
  }
  const Term restored = stage.daemon(0).status().term;
  stage.staff.recover(0);
  EXPECT_TRUE(stage.eventually([&] { return stage.daemon(0).status().term > restored; }));
  return stage.daemon(0).status().term;
}

TEST(Terms, ARecoveryFromOldDisksTakesAHigherOneThanAllThatWereLost) {
  for (const int restarts : {1, 4}) {
    Stage stage(3);
    Term lost;
    const Term first = first_term_after_going_back(stage, restarts, lost);
    EXPECT_GT(first.value / kMaxNodes, lost.value / kMaxNodes) << restarts << " restarts";
  }
}

}  // namespace
}  // namespace pset::sim
