#include "client/options.hpp"

#include <atomic>
#include <charconv>
#include <cstdlib>
#include <initializer_list>

namespace pset {
namespace {

std::atomic<uint32_t> family_in_use = 0;

std::string_view variable(const char* name) {
  const char* value = std::getenv(name);
  return value ? value : "";
}

// The option's value, or else that of the first variable that is set.
Result<std::optional<uint32_t>> resolve_number(std::string_view option, int64_t given,
                                               std::initializer_list<const char*> variables) {
  if (given < -1 || given > std::numeric_limits<uint32_t>::max()) {
    return fail(PSET_BAD_ARGUMENT, "the {} {} is out of range", option, given);
  }
  if (given >= 0) return static_cast<uint32_t>(given);
  for (const char* name : variables) {
    const std::string_view text = variable(name);
    if (text.empty()) continue;
    uint32_t number = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
    if (error == std::errc{} && end == text.end()) return number;
    return fail(PSET_BAD_ARGUMENT, "${} is {:?}, which is not a {} number", name, text, option);
  }
  return std::nullopt;
}

Result<Label> resolve_label(const pset_options& options) {
  if (options.role == PSET_ROLE_OBSERVER) return Label{};
  const auto launch = resolve_number("launch", options.launch, {"PSET_LAUNCH"});
  if (!launch) return tl::unexpected(launch.error());
  const auto rank = resolve_number(
      "rank", options.rank,
      {"PSET_RANK", "OMPI_COMM_WORLD_RANK", "PMIX_RANK", "PMI_RANK", "SLURM_PROCID"});
  if (!rank) return tl::unexpected(rank.error());
  // The layout names only ranks of launch 0.
  if (!*rank && options.role == PSET_ROLE_LAYOUT && launch->value_or(0) == 0) {
    return fail(PSET_BAD_ARGUMENT,
                "this process has no rank: set one in its options or in $PSET_RANK, or start it "
                "with mpirun or srun");
  }
  return Label{launch->value_or(0), rank->value_or(0)};
}

}  // namespace

Result<ResolvedOptions> resolve_options(const pset_options* options) {
  const pset_options given = options ? *options : pset_options PSET_OPTIONS_INIT;
  const std::string_view directory = given.directory ? given.directory : variable("PSET_DIR");
  if (directory.empty()) {
    return fail(PSET_BAD_ARGUMENT,
                "the daemon's directory is not known: set it in the options or in $PSET_DIR");
  }
  if (static_cast<unsigned>(given.role) > PSET_ROLE_OBSERVER) {
    return fail(PSET_BAD_ARGUMENT, "{} is not a role", static_cast<int>(given.role));
  }
  const std::string contact = given.contact ? given.contact : "";
  if (contact.size() > PSET_MAX_CONTACT) {
    return fail(PSET_BAD_ARGUMENT, "the contact has {} bytes, and the limit is {}", contact.size(),
                PSET_MAX_CONTACT);
  }
  return resolve_label(given).map([&](Label label) {
    return ResolvedOptions{
        directory,
        {label, contact, given.role, given.manual_heartbeat != 0, Family(family_in_use.load())}};
  });
}

}  // namespace pset

void pset_use_family(const char* family) {
  pset::family_in_use = pset::family_named(family ? family : "").value;
}
