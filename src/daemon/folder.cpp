#include "daemon/folder.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <ctime>

#include "daemon/handover.hpp"
#include "daemon/log_shelving.hpp"
#include "local/end_note.hpp"
#include "local/job_note.hpp"
#include "local/tether.hpp"
#include "local/unix_socket.hpp"
#include "storage/format.hpp"

namespace pset {
namespace {

constexpr time_t kMarkIntervalSeconds = 3600;

}  // namespace

// restore() reports a note that can't be written. It must not cost the vote.
Result<> Folder::claim() {
  const std::lock_guard guard(*mutex_);
  if (end_is_noted_ && !(leads_to(path(), lock_.directory()) && read_end_note(path()))) {
    return fail(PSET_ENDED, "the job has ended, and its files in {} have been removed",
                path().string());
  }
  return renew().map([&] { std::ignore = keep_notes(); });
}

// Another job may have come and gone since the directory was removed.
Result<> Folder::renew() {
  is_another_ = is_another_ || !leads_to(path(), lock_.directory());
  return lock_.renew()
      .and_then([&] { return is_another_ ? make_way(path(), options_->job) : Result<>(); })
      .map([&] { is_another_ = false; });
}

void Folder::hurry_end(EndNote end) {
  const std::lock_guard guard(*mutex_);
  const bool in_place = leads_to(path(), lock_.directory());
  if (leave_end_note(lock_.directory(), end) && in_place) end_is_noted_ = true;
}

Result<> Folder::keep_notes() {
  Result<> ended = end_ && !end_is_noted_ ? leave_end_note(lock_.directory(), *end_) : Result<>();
  end_is_noted_ = end_is_noted_ || (end_ && ended);
  return leave_note(*options_, lock_).and_then([&] { return ended; });
}

// Cleaners go by age, and not all respect a lock. An access time in the future keeps them off at no
// cost, and unlike the sticky bit it lapses once the daemon has gone.
void Folder::mark_as_used(const StoredLog* log) {
  mark_at_ = std::time(nullptr) + kMarkIntervalSeconds;
  const std::array<timespec, 2> accessed{
      {{.tv_sec = mark_at_ + kMarkIntervalSeconds}, {.tv_nsec = UTIME_OMIT}}};
  // Another log may have come to its path, and is judged by when it last changed.
  if (log != nullptr) ::futimens(log->file().descriptor().get(), accessed.data());
  for (const std::string_view name : std::initializer_list<std::string_view>{
           log_format::kArchiveName, kLockName, kJobNoteName, kTetherFile}) {
    ::utimensat(AT_FDCWD, (path() / name).c_str(), accessed.data(), 0);
  }
}

void Folder::adopt_socket(std::string_view name) {
  sockets_.push_back({std::string(name), id_of(options_->dir / name)});
}

bool Folder::is_in_place(const Socket& socket) const {
  return socket.id && id_of(options_->dir / socket.name) == socket.id;
}

std::optional<Folder::Stamp> Folder::stamp() const {
  struct stat facts {};
  if (::stat(path().c_str(), &facts) != 0) return std::nullopt;
  return Stamp(facts.st_dev, facts.st_ino, facts.st_ctim.tv_sec, facts.st_ctim.tv_nsec);
}

// Two changes can bear one time, so a stamp is trusted only after a second look.
Result<> Folder::restore(const StoredLog* log, std::vector<NewSocket>& made) {
  const std::lock_guard guard(*mutex_);
  if (end_is_noted_) return {};
  const std::optional<Stamp> before = std::exchange(seen_, stamp());
  const bool unchanged = seen_ && seen_ == before;
  if (unchanged && settled_ && std::time(nullptr) < mark_at_ && read_job_note(path())) return {};
  Result<> remade = remake(log, made);
  settled_ = unchanged && remade;
  return remade;
}

// A disk without room for the note may still take sockets.
Result<> Folder::remake(const StoredLog* log, std::vector<NewSocket>& made) {
  if (Result<> locked = renew(); !locked) return locked;
  mark_as_used(log);
  for (Socket& socket : sockets_) {
    if (is_in_place(socket)) continue;
    Result<Descriptor> listener = listen_at(options_->dir, socket.name);
    if (!listener) return tl::unexpected(listener.error());
    socket.id = id_of(options_->dir / socket.name);
    made.push_back({socket.name, std::move(*listener)});
  }
  return keep_notes();
}

void Folder::remove_sockets() {
  for (const Socket& socket : sockets_) {
    if (is_in_place(socket)) ::unlink((options_->dir / socket.name).c_str());
  }
}

}  // namespace pset
