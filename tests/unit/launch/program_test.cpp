#include "wrapper/rank_history.hpp"

#include "proctrack/report_socket.hpp"
#include "support/results.hpp"
#include "wire/stream.hpp"

namespace pset::launch {
namespace {

using namespace std::chrono_literals;

constexpr pid_t kProgram = 7;

Time time_of_exit(const Report& exits, Time heard) {
  RankProgram program;
  program.hear(kProgram, {Report::Kind::kCallsInit}, heard);
  program.hear(kProgram, exits, time_of(exits, heard - 1s, heard));
  program.note_reaped({kProgram, 42}, heard);
  return judge(program.history(), {}).value_or(Verdict()).time;
}

TEST(RankProgram, AnExitCountsFromItsCallThoughTheLauncherHearsOfItLate) {
  const Reports reports = must(Reports::open());
  const std::string setting = reports.setting(0, 0);
  const Time before = current_time();
  send_report(report_address(&setting[setting.rfind(':') + 1]), {Report::Kind::kExits});
  const Time after = current_time();
  const Report report = reports.take().at(0).report;
  const Time sent = std::chrono::time_point_cast<Duration>(report.sent);
  EXPECT_TRUE(sent >= before && sent <= after);
  EXPECT_EQ(time_of_exit(report, sent + 200ms), sent);
}

TEST(RankProgram, AProgramsFakedClockMovesItsExitByASecondAtMost) {
  const Time heard(2h);
  EXPECT_EQ(time_of_exit({.kind = Report::Kind::kExits, .sent = heard + 1h}, heard), heard);
  EXPECT_EQ(time_of_exit({.kind = Report::Kind::kExits, .sent = heard - 1h}, heard), heard - 1s);
}

}  // namespace
}  // namespace pset::launch
