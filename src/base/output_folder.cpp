#include "base/output_folder.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <climits>
#include <deque>
#include <map>
#include <random>

namespace pset {
namespace {

namespace fs = std::filesystem;

constexpr int kMostLinks = 40;  // as in the kernel

tl::unexpected<Error> cannot_open(const fs::path& name) {
  const std::string action = "open " + name.string();
  return errno == ENOENT ? fail_errno(action, PSET_NOT_FOUND) : fail_on_disk(action);
}

// Where a path has led.
struct Walk {
  Descriptor folder;
  struct stat facts {};
  // Links that any user may have made, or that name the folder itself, by their owners. A
  // colleague's link further up in a project's folders is not among them.
  std::map<uid_t, fs::path> links;
};

// Follows one name at a time, so that the links which it reports are those that it has followed.
Result<Walk> walk_to(const fs::path& name) {
  Walk walk;
  std::error_code unknown;
  const fs::path whole = fs::absolute(name, unknown);
  std::deque<fs::path> left(whole.begin(), whole.end());
  bool is_public = false;  // all users can write to a folder on the way
  for (int followed = 0; !left.empty();) {
    const fs::path part = std::move(left.front());
    left.pop_front();
    if (part.empty() || part == ".") continue;
    constexpr int kFlags = O_PATH | O_NOFOLLOW | O_CLOEXEC;
    // Only with O_DIRECTORY does the kernel mount what is to be mounted on demand.
    Descriptor next(::openat(walk.folder.get(), part.c_str(), kFlags | O_DIRECTORY));
    if (!next && errno == ENOTDIR)
      next = Descriptor(::openat(walk.folder.get(), part.c_str(), kFlags));
    if (!next || ::fstat(next.get(), &walk.facts) != 0) return cannot_open(name);
    if (S_ISDIR(walk.facts.st_mode)) {
      is_public = (is_public && part != "/") || (walk.facts.st_mode & S_IWOTH) != 0;
      walk.folder = std::move(next);
      continue;
    }
    std::array<char, PATH_MAX> text{};
    errno = S_ISLNK(walk.facts.st_mode) ? ELOOP : ENOTDIR;
    if (!S_ISLNK(walk.facts.st_mode) || ++followed > kMostLinks ||
        ::readlinkat(next.get(), "", text.data(), text.size() - 1) < 0) {
      return cannot_open(name);
    }
    const auto is_no_step = [](const fs::path& rest) { return rest.empty() || rest == "."; };
    if (is_public || std::ranges::all_of(left, is_no_step)) walk.links[walk.facts.st_uid] = part;
    const fs::path target = text.data();
    left.insert(left.begin(), target.begin(), target.end());
  }
  errno = ENOENT;
  if (whole.empty() || ::fstat(walk.folder.get(), &walk.facts) != 0) return cannot_open(name);
  return walk;
}

// Who this user is to the folder's file system. It is nobody's fault if a full disk hides that.
Result<uid_t> owner_of_new_files(const Descriptor& folder) {
  const fs::path name = draft_beside({});
  const Descriptor probe(
      ::openat(folder.get(), name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!probe && errno == EACCES) return ::geteuid();
  struct stat facts {};
  if (!probe || ::fstat(probe.get(), &facts) != 0) return fail_on_disk("make a file in it");
  ::unlinkat(folder.get(), name.c_str(), 0);
  return facts.st_uid;
}

Result<> check_owners(const Walk& walk, const fs::path& name) {
  const Result<uid_t> own =
      walk.facts.st_uid == ::geteuid() ? ::geteuid() : owner_of_new_files(walk.folder);
  if (!own) return tl::unexpected(own.error());
  if (walk.facts.st_uid != *own || (walk.facts.st_mode & S_IWOTH) != 0) {
    return fail(PSET_BAD_ARGUMENT, "{} must be your own, and closed to writes by all users",
                name.string());
  }
  for (const auto& [owner, link] : walk.links) {
    if (owner == 0 || owner == ::geteuid() || owner == *own) continue;
    return fail(PSET_BAD_ARGUMENT,
                "the link {:?} on the way to {} belongs to user {}; name the folder without it",
                link.string(), name.string(), owner);
  }
  return {};
}

fs::path path_through(const Descriptor& folder) {
  return fmt::format("/proc/self/fd/{}", folder.get());
}

}  // namespace

Result<OutputFolder> OutputFolder::open(const fs::path& name) {
  return walk_to(name).and_then([&](Walk&& walk) {
    return check_owners(walk, name).map([&] { return OutputFolder(std::move(walk.folder), name); });
  });
}

// A folder that this makes behind another user's link is refused, and stays empty.
Result<OutputFolder> OutputFolder::make(const fs::path& name) {
  return make_synced_folder(name, S_IRWXU).and_then([&] { return open(name); });
}

Result<OutputFolder> OutputFolder::open_to_read(const fs::path& name) {
  Descriptor folder(::open(name.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!folder) return cannot_open(name);
  return OutputFolder(std::move(folder), name);
}

fs::path OutputFolder::path() const { return path_through(folder_); }

Error OutputFolder::explain(Error error) const {
  const std::string held = path();
  const std::string name = name_;
  for (size_t at = error.message.find(held); at != std::string::npos;) {
    const size_t end = at + held.size();
    const bool is_another = end < error.message.size() && std::isdigit(error.message[end]) != 0;
    if (!is_another) error.message.replace(at, held.size(), name);
    at = error.message.find(held, is_another ? end : at + name.size());
  }
  return error;
}

tl::unexpected<Error> fail_on_disk(std::string_view action) {
  constexpr std::array kOutages{EIO,       ESTALE,    ETIMEDOUT, EAGAIN,  EINTR,  ENOTCONN,
                                ESHUTDOWN, EHOSTDOWN, EREMOTEIO, EBADMSG, EUCLEAN};
  const bool is_outage = std::ranges::count(kOutages, errno) > 0;
  return fail_errno(action, is_outage ? PSET_UNREACHABLE : PSET_SYSTEM_ERROR);
}

Result<> make_synced_folder(const fs::path& folder, mode_t mode) {
  if (::mkdir(folder.c_str(), mode) == 0) return sync_folder(folder / "..");
  return errno == EEXIST ? Result<>() : fail_on_disk("make " + folder.string());
}

fs::path draft_beside(const fs::path& target) {
  return fs::path(target).replace_filename(std::string(kDraftPrefix) + random_word());
}

Result<> write_all(const Descriptor& file, std::string_view bytes, const std::string& name) {
  while (!bytes.empty()) {
    const ssize_t count = ::write(file.get(), bytes.data(), bytes.size());
    if (count < 0) return fail_on_disk("write " + name);
    bytes.remove_prefix(count);
  }
  return {};
}

Result<> sync_and_close(Descriptor file, const std::string& name) {
  if (::fsync(file.get()) == 0 && ::close(file.release()) == 0) return {};
  return fail_on_disk("write " + name);
}

// Some network file systems have no such call, and need none.
Result<> sync_folder(const fs::path& folder) {
  const Descriptor opened(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (opened ? ::fsync(opened.get()) == 0 || errno == EINVAL : errno == EACCES) return {};
  return fail_on_disk("sync " + folder.string());
}

std::string random_word() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}", random(), random());
}

}  // namespace pset
