// pset for C++17: owning handles over pset.h, which documents each call. Any status but PSET_OK is
// thrown as pset::Error. Handles move but don't copy; get() gives the C handle.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "pset.h"

// The inline namespace keeps these names apart from the static library's own at link time.
namespace pset {
inline namespace api {

using Timeout = std::chrono::milliseconds;
inline constexpr Timeout kForever{PSET_FOREVER};

class Error : public std::runtime_error {
 public:
  Error(pset_status status, int64_t value)
      : std::runtime_error(std::string(pset_status_name(status)) + ": " + pset_error_message()),
        status_(status),
        job_status_(status == PSET_ENDED ? static_cast<int>(value) : 0) {}
  pset_status status() const { return status_; }
  // With PSET_ENDED: what the job ended with.
  int job_status() const { return job_status_; }

 private:
  pset_status status_;
  int job_status_;
};

namespace detail {

inline void check(pset_status status, int64_t value = 0) {
  if (status != PSET_OK) throw Error(status, value);
}

template <typename T, void (*Free)(T*)>
class Handle {
 public:
  Handle() = default;
  explicit Handle(T* handle) : handle_(handle) {}
  T* get() const { return handle_.get(); }
  T* release() { return handle_.release(); }
  explicit operator bool() const { return handle_ != nullptr; }

 private:
  struct Deleter {
    void operator()(T* handle) const { Free(handle); }
  };
  std::unique_ptr<T, Deleter> handle_;
};

// For the C functions that fill up to a capacity and return how many items exist.
template <typename T, typename Fill>
std::vector<T> collect(Fill fill) {
  std::vector<T> items(fill(nullptr, 0));
  fill(items.data(), items.size());
  return items;
}

inline std::optional<uint32_t> optional_rank(int64_t rank) {
  if (rank < 0) return std::nullopt;
  return static_cast<uint32_t>(rank);
}

}  // namespace detail

class Set : public detail::Handle<pset_set, pset_set_free> {
 public:
  using Handle::Handle;
  const char* name() const { return pset_set_name(get()); }
  uint64_t version() const { return pset_set_version(get()); }
  uint64_t epoch() const { return pset_set_epoch(get()); }
  uint64_t stamp() const { return pset_set_stamp(get()); }
  uint64_t meetings() const { return pset_set_meetings(get()); }
  int64_t committed() const { return pset_set_committed(get()); }
  uint32_t size() const { return pset_set_size(get()); }
  uint32_t vacancies() const { return pset_set_vacancies(get()); }
  bool is_history() const { return pset_set_is_history(get()) != 0; }
  uint32_t member(uint32_t rank) const { return pset_set_member(get(), rank); }
  std::optional<uint32_t> rank(uint32_t member) const {
    return detail::optional_rank(pset_set_rank(get(), member));
  }
  std::optional<uint32_t> translate(uint32_t rank, const Set& to) const {
    return detail::optional_rank(pset_set_translate(get(), rank, to.get()));
  }
  std::vector<uint32_t> members() const {
    return detail::collect<uint32_t>(
        [&](uint32_t* out, size_t room) { return pset_set_members(get(), out, room); });
  }
  // The ranks of `to` whose holder differs here.
  std::vector<uint32_t> diff(const Set& to) const {
    return detail::collect<uint32_t>(
        [&](uint32_t* out, size_t room) { return pset_set_diff(get(), to.get(), out, room); });
  }
};

class View : public detail::Handle<pset_view, pset_view_free> {
 public:
  using Handle::Handle;
  uint64_t epoch() const { return pset_view_epoch(get()); }
  // 0 if there is no such set.
  uint64_t version(const std::string& name) const { return pset_view_version(get(), name.c_str()); }
  Set set(const std::string& name) const {
    pset_set* set = nullptr;
    detail::check(pset_view_set(get(), name.c_str(), &set));
    return Set(set);
  }
  std::vector<std::string> names() const {
    std::vector<std::string> names(pset_view_count(get()));
    for (size_t i = 0; i < names.size(); ++i) names[i] = pset_view_name(get(), i);
    return names;
  }
  std::vector<std::string> sets_of(uint32_t member) const {
    const auto indexes = detail::collect<size_t>(
        [&](size_t* out, size_t room) { return pset_view_sets_of(get(), member, out, room); });
    std::vector<std::string> names(indexes.size());
    for (size_t i = 0; i < names.size(); ++i) names[i] = pset_view_name(get(), indexes[i]);
    return names;
  }
};

// As pset_result. A handle that the call does not return is empty.
struct Result {
  View view;
  Set set;
  int64_t value = 0;
  uint64_t meeting = 0;
  uint64_t skipped = 0;
};

namespace detail {

inline Result adopt(pset_status status, const pset_result& raw) {
  Result result{View(raw.view), Set(raw.set), raw.value, raw.meeting, raw.skipped};
  check(status, raw.value);
  return result;
}

template <typename Function, typename... Arguments>
Result call(Function function, Arguments... arguments) {
  pset_result raw{};
  const pset_status status = function(arguments..., &raw);
  return adopt(status, raw);
}

}  // namespace detail

// Seals $PSET_KEEP/next as this rank's part of a checkpoint. False if that one is skipped.
inline bool keep(int64_t number) {
  const pset_status status = pset_keep(number);
  if (status != PSET_TIMED_OUT) detail::check(status);
  return status == PSET_OK;
}

// Waits until that checkpoint or a later one has reached the level, and gives its number. Nothing
// if it was skipped or dropped.
inline std::optional<int64_t> keep_wait(int64_t number, pset_keep_level level,
                                        Timeout timeout = kForever) {
  int64_t reached = PSET_NO_VALUE;
  const pset_status status = pset_keep_wait(number, level, timeout.count(), &reached);
  if (status != PSET_NOT_FOUND) detail::check(status);
  return reached == PSET_NO_VALUE ? std::nullopt : std::optional<int64_t>(reached);
}
// The number of the last checkpoint at that level, if there is one.
inline std::optional<int64_t> kept(pset_keep_level level) {
  return keep_wait(PSET_NO_VALUE, level);
}
// Gives up the checkpoints from that number on, and restarts the world.
inline void keep_reject(int64_t number = PSET_NO_VALUE, const std::string& reason = "") {
  detail::check(pset_keep_reject(number, reason.c_str()));
}

// The meeting that made this program's MPI world.
inline Result world() { return detail::call(pset_world); }
inline void world_save(const Result& met, int descriptor) {
  const pset_result raw{met.view.get(), met.set.get(), met.value, met.meeting, met.skipped};
  detail::check(pset_world_save(&raw, descriptor));
}
inline void progress() { detail::check(pset_progress()); }

// A call that has been started. It becomes empty with its outcome; destroying it earlier cancels.
class Request : public detail::Handle<pset_request, pset_cancel> {
 public:
  using Handle::Handle;
  // Nothing while the call is pending.
  std::optional<Result> test() {
    pset_result raw{};
    const pset_status status = pset_test(get(), &raw);
    if (status == PSET_PENDING) return std::nullopt;
    release();
    return detail::adopt(status, raw);
  }
  Result finish() { return detail::call(pset_finish, release()); }
};

// Edits to publish as one epoch. Each takes the version that the set must have.
class Change : public detail::Handle<pset_change, pset_change_free> {
 public:
  using Members = std::vector<uint32_t>;
  using Parents = std::vector<std::pair<std::string, uint64_t>>;

  Change() : Handle(pset_change_new()) {
    if (!*this) throw std::bad_alloc();
  }
  Change& create(const std::string& name, const Members& members,
                 pset_repair repair = PSET_REPAIR_REPLACE) {
    return edit(pset_change_create, name, members.data(), members.size(), repair);
  }
  Change& combine(const std::string& name, pset_combination how, const Parents& parents) {
    std::vector<const char*> names;
    std::vector<uint64_t> versions;
    for (const auto& [parent, version] : parents) {
      names.push_back(parent.c_str());
      versions.push_back(version);
    }
    return edit(pset_change_combine, name, how, names.data(), versions.data(), parents.size());
  }
  Change& erase(const std::string& name, uint64_t version) {
    return edit(pset_change_delete, name, version);
  }
  Change& add(const std::string& name, uint64_t version, const Members& members) {
    return edit(pset_change_add, name, version, members.data(), members.size());
  }
  Change& remove(const std::string& name, uint64_t version, const Members& members) {
    return edit(pset_change_remove, name, version, members.data(), members.size());
  }
  Change& replace(const std::string& name, uint64_t version, uint32_t rank, uint32_t member) {
    return edit(pset_change_replace, name, version, rank, member);
  }

 private:
  template <typename Function, typename... Arguments>
  Change& edit(Function function, const std::string& name, Arguments... arguments) {
    detail::check(function(get(), name.c_str(), arguments...));
    return *this;
  }
};

inline void use_family(const std::string& family) { pset_use_family(family.c_str()); }

// One attachment. Destroying it without leave() counts as a crash, which is what an exception that
// unwinds past it should be.
class Process : public detail::Handle<pset_process, pset_detach> {
 public:
  using Handle::Handle;

  static Process attach(const pset_options& options = PSET_OPTIONS_INIT,
                        Timeout timeout = kForever) {
    auto [process, request] = attach_start(options, timeout);
    request.finish();
    return std::move(process);
  }
  static std::pair<Process, Request> attach_start(const pset_options& options = PSET_OPTIONS_INIT,
                                                  Timeout timeout = kForever) {
    pset_process* process = nullptr;
    pset_request* request = nullptr;
    detail::check(pset_attach_start(&options, timeout.count(), &process, &request));
    return {Process(process), Request(request)};
  }

  // Only a request tells the status of a job that has ended.
  void leave(Timeout timeout = kForever) { leave_start(timeout).finish(); }
  void rejoin(Timeout timeout = kForever) { rejoin_start(timeout).finish(); }
  void end(int status, const std::string& reason, Timeout timeout = kForever) {
    end_start(status, reason, timeout).finish();
  }
  Result latest(Timeout timeout = kForever) {
    return detail::call(pset_latest, get(), timeout.count());
  }
  Result lookup(const std::string& name, uint64_t version, Timeout timeout = kForever) {
    return detail::call(pset_lookup, get(), name.c_str(), version, timeout.count());
  }
  Result history(const std::string& name, uint64_t version, Timeout timeout = kForever) {
    return detail::call(pset_history, get(), name.c_str(), version, timeout.count());
  }
  Result wait(Timeout timeout = kForever) {
    return detail::call(pset_wait, get(), timeout.count());
  }
  Result meet(const Set& set, int64_t value = PSET_NO_VALUE, Timeout timeout = kForever) {
    return detail::call(pset_meet, get(), set.get(), value, timeout.count());
  }
  Result rebuild(const std::string& name, int64_t value = PSET_NO_VALUE, uint64_t newer_than = 0,
                 Timeout timeout = kForever) {
    return detail::call(pset_rebuild, get(), name.c_str(), value, newer_than, timeout.count());
  }
  Result rebuild_any(const std::string& prefix = "", Timeout timeout = kForever) {
    return detail::call(pset_rebuild_any, get(), prefix.c_str(), timeout.count());
  }
  void follow(const std::string& name) { detail::check(pset_follow(get(), name.c_str())); }
  void offer(const std::string& name) { detail::check(pset_offer(get(), name.c_str())); }
  void commit(const std::string& name, uint64_t version, int64_t value,
              Timeout timeout = kForever) {
    detail::call(pset_commit, get(), name.c_str(), version, value, timeout.count());
  }
  Result publish(Change& change, Timeout timeout = kForever) {
    return detail::call(pset_publish, get(), change.get(), timeout.count());
  }

  Request leave_start(Timeout timeout = kForever) {
    return start(pset_leave_start, timeout.count());
  }
  Request rejoin_start(Timeout timeout = kForever) {
    return start(pset_rejoin_start, timeout.count());
  }
  Request end_start(int status, const std::string& reason, Timeout timeout = kForever) {
    return start(pset_end_start, status, reason.c_str(), timeout.count());
  }
  Request latest_start(Timeout timeout = kForever) {
    return start(pset_latest_start, timeout.count());
  }
  Request lookup_start(const std::string& name, uint64_t version, Timeout timeout = kForever) {
    return start(pset_lookup_start, name.c_str(), version, timeout.count());
  }
  Request history_start(const std::string& name, uint64_t version, Timeout timeout = kForever) {
    return start(pset_history_start, name.c_str(), version, timeout.count());
  }
  Request wait_start(Timeout timeout = kForever) { return start(pset_wait_start, timeout.count()); }
  Request meet_start(const Set& set, int64_t value = PSET_NO_VALUE, Timeout timeout = kForever) {
    return start(pset_meet_start, set.get(), value, timeout.count());
  }
  Request rebuild_start(const std::string& name, int64_t value = PSET_NO_VALUE,
                        uint64_t newer_than = 0, Timeout timeout = kForever) {
    return start(pset_rebuild_start, name.c_str(), value, newer_than, timeout.count());
  }
  Request rebuild_any_start(const std::string& prefix = "", Timeout timeout = kForever) {
    return start(pset_rebuild_any_start, prefix.c_str(), timeout.count());
  }
  Request commit_start(const std::string& name, uint64_t version, int64_t value,
                       Timeout timeout = kForever) {
    return start(pset_commit_start, name.c_str(), version, value, timeout.count());
  }
  Request publish_start(Change& change, Timeout timeout = kForever) {
    return start(pset_publish_start, change.get(), timeout.count());
  }

  uint32_t id() const { return pset_id(get()); }
  uint64_t job() const { return pset_job(get()); }
  pset_state check(const Set& set) const { return pset_check(get(), set.get()); }
  void heartbeat() { pset_heartbeat(get()); }
  int descriptor() { return pset_descriptor(get()); }
  void acknowledge() { pset_acknowledge(get()); }
  pset_member_info describe(uint32_t member) const {
    pset_member_info info{};
    detail::check(pset_describe(get(), member, &info));
    return info;
  }

 private:
  template <typename Function, typename... Arguments>
  Request start(Function function, Arguments... arguments) {
    pset_request* request = nullptr;
    detail::check(function(get(), arguments..., &request));
    return Request(request);
  }
};

}  // namespace api
}  // namespace pset
