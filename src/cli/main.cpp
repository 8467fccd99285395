#include "base/standard_descriptors.hpp"
#include "cli/commands.hpp"
#include "cli/run/sweeper.hpp"
#include "client/exit_report.hpp"
#include "launch/environment/shm_folder.hpp"
#include "proctrack/reaper.hpp"

int main(int argc, char** argv) {
  using namespace pset::cli;
  pset::launch::serve_if_warden(argc, argv, pset::launch::Scratch::remove_remains);
  serve_if_sweeper(argc, argv);
  pset::fill_standard_descriptors();
  pset::report_that_it_may_attach(false);
  Commands commands;
  commands.begin_group("Starting and ending");
  add_run(commands);
  add_launch(commands);
  add_task(commands);
  add_up_down(commands);
  add_hosts(commands);
  add_init(commands);
  add_start(commands);
  add_wait(commands);
  commands.begin_group("Sets");
  add_reads(commands);
  add_publish(commands);
  commands.begin_group("Operating");
  add_status(commands);
  add_top(commands);
  add_worlds(commands);
  add_controls(commands);
  add_world(commands);
  add_recover(commands);
  commands.begin_group("Checkpoints on disk");
  add_kept(commands);
  commands.begin_group("History, also after the job");
  add_log(commands);
  add_save_log(commands);
  add_diff(commands);
  add_report(commands);
  return commands.run(argc, argv);
}
