// The launcher's flags for its ranks' CPUs and GPUs.
#pragma once

#include <CLI/CLI.hpp>

#include "launch/affinity/binding.hpp"

namespace pset::cli {

class BindFlags {
 public:
  [[nodiscard]] std::vector<CLI::Option*> add_to(CLI::App& app);
  // For `pset launch`.
  [[nodiscard]] std::vector<std::string> words() const;
  // Fails if they don't fit each other.
  void check() const;
  // Fails if they don't fit this machine. The first arguments are Binder::open()'s. A node that may
  // share its cores with unknown others binds only on request, since all would pick the same ones.
  [[nodiscard]] launch::Binder binder(launch::MachinePart part, uint32_t slots,
                                      bool may_share = false) const;

 private:
  std::string bind_;  // empty unless it is given
  uint32_t cpus_per_rank_ = 0;
  uint32_t gpus_per_rank_ = 0;
};

}  // namespace pset::cli
