// Tidewater: a small coupled climate model that outlives its processes. This file is all that it
// has to do about faults; communicator.hpp has the waits that pset_check can interrupt.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <pset.hpp>

#include "model.hpp"

namespace tidewater {
namespace {

struct Options {
  int64_t steps = 600;
  int64_t checkpoint_every = 50;
  int64_t step_ms = 0;
  std::filesystem::path checkpoints = "tidewater-checkpoints";
  std::string address = "127.0.0.1";
};

void say(const std::string& line) {
  fmt::print("tidewater: {}\n", line);
  std::fflush(stdout);
}

pset::Process attach(const std::string& contact) {
  pset_options options = PSET_OPTIONS_INIT;
  options.contact = contact.c_str();
  pset::Process process = pset::Process::attach(options);
  process.follow("coupled");
  return process;
}

class Member {
 public:
  explicit Member(const Options& options)
      : options_(options),
        listener_(Socket::listen(options.address)),
        process_(attach(listener_.contact())) {}

  // The one loop. Returns the job's status.
  int run() {
    for (;;) {
      try {
        if (evicted_) rejoin();
        // Asking for a newer version covers a link that broke with nobody dead.
        const pset::Result meeting = process_.rebuild("coupled", safe_step_, version_);
        version_ = meeting.set.version();
        safe_step_ = meeting.value;
        simulate(meeting);
      } catch (const Interrupted&) {
        continue;
      } catch (const pset::Error& error) {
        if (error.status() == PSET_ENDED) return error.job_status();
        const bool node_retired = evicted_ && error.status() == PSET_EVICTED;
        if (node_retired || !is_passing(error.status())) throw;
        evicted_ = evicted_ || error.status() == PSET_EVICTED;
      }
    }
  }

 private:
  static bool is_passing(pset_status status) {
    return status == PSET_EVICTED || status == PSET_NO_QUORUM || status == PSET_UNKNOWN;
  }

  void rejoin() {
    const uint32_t old_id = process_.id();
    process_.rejoin();
    evicted_ = false;
    safe_step_ = PSET_NO_VALUE;
    say(fmt::format("process {} was evicted, and is back as spare {}", old_id, process_.id()));
  }

  void give_up(const std::string& reason) {
    say(reason);
    process_.end(1, reason);
  }

  void simulate(const pset::Result& meeting) {
    Communicator communicator(process_, meeting.set, listener_);
    const bool speaker = communicator.rank() == 0;
    const Checkpoints checkpoints(options_.checkpoints,
                                  fmt::format("{:016x}.{}", process_.job(), process_.id()));
    // The directory knows more than the meeting if no member survived, or if this is a later job.
    const auto on_disk =
        static_cast<int64_t>(communicator.broadcast(speaker ? checkpoints.last_complete() : 0));
    safe_step_ = safe_step_ == PSET_NO_VALUE ? on_disk : std::max(safe_step_, on_disk);
    if (safe_step_ > options_.steps) {
      if (speaker)
        give_up(fmt::format("{} is at step {} already, beyond --steps",
                            options_.checkpoints.string(), safe_step_));
      communicator.await_interruption();
    }
    Model model(meeting, process_.id(), communicator);
    if (speaker) say(fmt::format("coupled@{} runs from step {}", version_, safe_step_));
    if (safe_step_ > 0) model.load(checkpoints, safe_step_);

    while (safe_step_ < options_.steps) {
      const int64_t goal = std::min(safe_step_ + options_.checkpoint_every, options_.steps);
      for (int64_t step = safe_step_; step < goal; ++step) {
        model.advance(step);
        communicator.pause(std::chrono::milliseconds(options_.step_ms));
      }
      model.save(checkpoints, goal);
      // The dead bring no value to a meeting, so offer only a step that they too have saved.
      communicator.sum(0);
      safe_step_ = goal;
      if (!speaker) continue;
      checkpoints.mark_complete(safe_step_);
      say(fmt::format("checkpoint at step {}", safe_step_));
    }

    // Nobody leaves before the job has ended: if the speaker dies here, its successor needs the
    // others to compute the checksum again.
    const uint64_t checksum = model.checksum();
    if (speaker) {
      const auto result = fmt::format("checksum {:016x} after {} steps", checksum, safe_step_);
      say(result);
      process_.end(0, result);
    }
    communicator.await_interruption();
  }

  const Options& options_;
  Socket listener_;
  pset::Process process_;
  int64_t safe_step_ = PSET_NO_VALUE;  // the last checkpoint that every rank is known to have
  uint64_t version_ = 0;
  bool evicted_ = false;
};

}  // namespace
}  // namespace tidewater

int main(int argc, char** argv) {
  tidewater::Options options;
  const CLI::Range count(int64_t{1}, int64_t{1'000'000'000});
  CLI::App app("A small coupled model. Start it with `pset run`.", "tidewater");
  app.option_defaults()->always_capture_default();
  app.add_option("--steps", options.steps, "Time steps to run")->check(count);
  app.add_option("--checkpoint-every", options.checkpoint_every, "Steps between checkpoints")
      ->check(count);
  app.add_option("--step-ms", options.step_ms, "Pause in each step, to stand for real work")
      ->check(CLI::Range(0, 60'000));
  app.add_option("--checkpoints", options.checkpoints,
                 "A directory that all processes share; the run goes on from its last checkpoint");
  app.add_option("--address", options.address, "The IPv4 address at which peers reach this node");
  CLI11_PARSE(app, argc, argv);

  try {
    return tidewater::Member(options).run();
  } catch (const std::exception& error) {
    fmt::print(stderr, "tidewater: {}\n", error.what());
    return 1;
  }
}
