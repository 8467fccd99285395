#include "launch/stdio/world_files.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstring>

namespace pset::launch {
namespace {

namespace fs = std::filesystem;

// Each name is put in once, so a name that looks like a placeholder stays as it is.
std::string fill_in(std::string_view pattern, std::string_view world, std::string_view node) {
  constexpr std::string_view kWorld = "{world}";
  constexpr std::string_view kNode = "{node}";
  std::string path;
  while (!pattern.empty()) {
    if (pattern.starts_with(kWorld)) {
      path += world;
      pattern.remove_prefix(kWorld.size());
    } else if (pattern.starts_with(kNode)) {
      path += node;
      pattern.remove_prefix(kNode.size());
    } else {
      path += pattern.front();
      pattern.remove_prefix(1);
    }
  }
  return path;
}

tl::unexpected<Error> cannot(std::string_view what, const std::string& path, int error) {
  const bool is_ours = error == EMFILE || error == ENFILE || error == ENOMEM;
  return fail(is_ours ? PSET_SYSTEM_ERROR : PSET_BAD_ARGUMENT, "cannot {} {}: {}", what, path,
              std::strerror(error));
}

// Other nodes make the same folders at the same time, so only what follows can tell a failure.
int make_folders(const fs::path& folder) {
  std::error_code error;
  if (!folder.empty()) fs::create_directories(folder, error);
  return error.value();
}

Result<std::string> make_working_folder(const std::string& path) {
  const int error = make_folders(path);
  if (access((path + "/.").c_str(), X_OK) != 0)
    return cannot("use the folder", path, error != 0 ? error : errno);
  std::error_code lost;
  const fs::path folder = fs::absolute(path, lost);
  if (lost) return cannot("use the folder", path, lost.value());
  return folder.string();
}

// Earlier starts and other nodes may have written to it. A FIFO that nobody reads fails at once.
Result<Descriptor> open_output(const std::string& path) {
  const int error = make_folders(fs::path(path).parent_path());
  constexpr int kFlags = O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC | O_NOCTTY | O_NONBLOCK;
  Descriptor file(open(path.c_str(), kFlags, 0666));
  if (!file) return cannot("write the output to", path, error != 0 ? error : errno);
  fcntl(file.get(), F_SETFL, O_APPEND);
  return file;
}

Result<Descriptor> open_input(const std::string& path) {
  Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOCTTY | O_NONBLOCK));
  struct stat facts {};
  if (!file || fstat(file.get(), &facts) != 0) return cannot("read the input", path, errno);
  if (S_ISREG(facts.st_mode) || path == "/dev/null") return file;
  return fail(PSET_BAD_ARGUMENT,
              "the input {} must be a regular file, since each restart reads it again", path);
}

Result<WorldFiles::Opened> open_all(const WorldPaths& paths) {
  WorldFiles::Opened opened;
  Result<> done;
  const auto step = [&](const std::string& path, auto open, auto& into) {
    if (done && !path.empty()) done = open(path).map([&](auto made) { into = std::move(made); });
  };
  step(paths.input, open_input, opened.input);
  step(paths.chdir, make_working_folder, opened.folder);
  step(paths.output, open_output, opened.output);
  return done.map([&] { return std::move(opened); });
}

}  // namespace

Result<> check_path_pattern(std::string_view pattern) {
  if (pattern.empty()) return fail(PSET_BAD_ARGUMENT, "the path is empty");
  if (fill_in(pattern, "w", "n").find_first_of("{}") == std::string::npos) return {};
  return fail(PSET_BAD_ARGUMENT, "{:?} has a brace that is no part of {{world}} or {{node}}",
              pattern);
}

std::string expand_path(std::string_view pattern, const Plan& plan) {
  return fill_in(pattern, plan.set, plan.node_name);
}

WorldFiles::WorldFiles(const Plan& plan, Wanted wanted) {
  WorldPaths paths{.chdir = expand_path(plan.files.chdir, plan)};
  if (wanted.output) paths.output = expand_path(plan.files.output, plan);
  if (wanted.input) paths.input = expand_path(plan.files.input, plan);
  if (paths.chdir.empty() && paths.output.empty() && paths.input.empty()) return;
  opening_.start([paths] { return open_all(paths); });
}

Duration WorldFiles::longest_wait(Time now) const {
  using std::chrono::milliseconds;
  if (!is_opening()) return Duration::max();
  return std::clamp<Duration>((now - began_) / 4, milliseconds(1), milliseconds(100));
}

}  // namespace pset::launch
