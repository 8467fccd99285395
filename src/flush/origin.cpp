#include "flush/origin.hpp"

#include <chrono>

#include "base/output_folder.hpp"
#include "flush/commit.hpp"

namespace pset::flush {
namespace {

constexpr const char* kArrayLabel = "array-index";
constexpr const char* kParameterLabel = "parameter";
constexpr const char* kMarkName = ".pset-folder";
constexpr size_t kMarkBytes = 32;

// Gives the label that the folder then has. Of two jobs that come at once, only one can write it.
Result<std::string> label(Disk& disk, const std::string& name, const std::string& text) {
  Result<std::string> found = disk.read(name);
  if (!found && found.error().status == PSET_NOT_FOUND) {
    found = disk.publish(name, text + "\n").and_then([&](bool is_ours) {
      return is_ours ? Result<std::string>(text + "\n") : disk.read(name);
    });
  }
  if (found && found->ends_with('\n')) found->pop_back();
  return found;
}

// An index is written before any rank starts, so a folder without one has never been used.
std::string why_not_new(Disk& above, const Origin& origin) {
  if (origin.has_flushed) {
    return "it has no index, though the earlier run has flushed checkpoints; restore the folder, "
           "or leave out --after to start from the beginning";
  }
  for (const std::string& name : origin.other_names) {
    const auto indexes = above.list(fmt::format("{}/{}", name, kIndexFolder));
    if (!indexes || indexes->empty()) continue;
    return fmt::format(
        "it is new, but {} beside it is of the same copy; keep `copies` as it was, or rename that "
        "folder",
        name);
  }
  return "";
}

Result<std::string> check_array(Disk& disk, const std::string& index) {
  if (index.empty()) return "";
  return label(disk, kArrayLabel, index).map([&](const std::string& found) {
    if (found == index) return std::string();
    return fmt::format(
        "it is member {:.20}'s of a job array, and this is member {}; give each its own --flush, "
        "or "
        "set PSET_ARRAY_INDEX to nothing if they are a chain",
        found, index);
  });
}

Result<std::string> check_parameter(Disk& disk, const std::string& parameter, bool is_empty) {
  if (parameter.empty()) return "";
  if (is_empty) disk.remove(kParameterLabel);
  return label(disk, kParameterLabel, parameter).map([&](const std::string& found) {
    if (found == parameter) return std::string();
    return fmt::format(
        "its checkpoints were computed with another parameter; to go on from them all the same, "
        "remove its file `{}`",
        kParameterLabel);
  });
}

}  // namespace

Result<std::string> check_origin(Disk& disk, Disk& above, const Origin& origin) {
  const Result<Findings> newest = read_newest_index(disk);
  if (!newest && newest.error().status != PSET_NOT_FOUND) return tl::unexpected(newest.error());
  if (std::string why = newest ? "" : why_not_new(above, origin); !why.empty()) return why;
  return check_array(disk, origin.array_index).and_then([&](const std::string& why) {
    return why.empty() ? check_parameter(disk, origin.parameter, !newest || newest->list.empty())
                       : why;
  });
}

// It begins with the time, so that older marks sort first. Another user may have written it.
Result<std::string> mark_of(Disk& above) {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  const std::string fresh = fmt::format("{:016x}{}", now.count(), random_word());
  Result<std::string> mark = label(above, kMarkName, fresh);
  const bool is_malformed =
      mark && (mark->size() > kMarkBytes ||
               mark->find_first_not_of("0123456789abcdef") != std::string::npos);
  if (is_malformed) return fail(kDamaged, "{} is malformed", kMarkName);
  return mark;
}

}  // namespace pset::flush
