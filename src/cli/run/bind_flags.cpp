#include "cli/run/bind_flags.hpp"

#include <map>

#include "cli/failure.hpp"
#include "os/cpu_mask.hpp"

namespace pset::cli {
namespace {

using launch::Bind;

std::map<std::string, Bind> binds_by_name() {
  return {{"core", Bind::kCore}, {"numa", Bind::kNuma}, {"none", Bind::kNone}};
}

}  // namespace

std::vector<CLI::Option*> BindFlags::add_to(CLI::App& app) {
  const CLI::Range count(1U, launch::CpuMask::kMaxCpus);
  return {
      app.add_option("--bind", bind_, "Bind each rank to its cores, or to their NUMA nodes [core]")
          ->check(CLI::IsMember(binds_by_name())),
      app.add_option("--cpus-per-rank", cpus_per_rank_, "Cores for each rank [an equal share]")
          ->check(count),
      app.add_option("--gpus-per-rank", gpus_per_rank_, "GPUs that each rank sees [all]")
          ->check(count)};
}

std::vector<std::string> BindFlags::words() const {
  std::vector<std::string> words;
  if (!bind_.empty()) words.push_back("--bind=" + bind_);
  if (cpus_per_rank_ != 0) words.push_back(fmt::format("--cpus-per-rank={}", cpus_per_rank_));
  if (gpus_per_rank_ != 0) words.push_back(fmt::format("--gpus-per-rank={}", gpus_per_rank_));
  return words;
}

void BindFlags::check() const {
  if (bind_ == "none" && cpus_per_rank_ != 0) {
    throw Failure(PSET_BAD_ARGUMENT, "--cpus-per-rank binds ranks, and --bind none forbids that");
  }
}

launch::Binder BindFlags::binder(launch::MachinePart part, uint32_t slots, bool may_share) const {
  const Bind usual = may_share && cpus_per_rank_ == 0 ? Bind::kNone : Bind::kCore;
  const launch::BindPolicy policy{bind_.empty() ? usual : binds_by_name().at(bind_), cpus_per_rank_,
                                  gpus_per_rank_};
  return must(launch::Binder::open(policy, part, slots, launch::CpuMask::allowed()));
}

}  // namespace pset::cli
