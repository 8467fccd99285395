#include "launch/pmi/pmix_process.hpp"

namespace pset::launch {

Result<std::unique_ptr<Helper>> start_pmix(const std::filesystem::path& program,
                                           const std::filesystem::path& folder,
                                           const std::string& preload, int errors) {
  Command command{.arguments = {program},
                  .variables = {{kFolderVariable, folder}},
                  .descriptors = {{1, errors}, {2, errors}}};
  if (!preload.empty()) {
    command.arguments.emplace_back(kSameLibraryFlag);
    command.variables["LD_PRELOAD"] = preload;
  }
  return Helper::start(std::move(command));
}

}  // namespace pset::launch
