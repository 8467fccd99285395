#include "cli/observer.hpp"

#include "cli/words.hpp"
#include "client/handles.hpp"

namespace pset::cli {
namespace {

constexpr int64_t kTimeoutMs = 10'000;

// A call's result, freed unless it is taken.
struct Answer : pset_result {
  Answer() : pset_result{} {}
  Answer(const Answer&) = delete;
  Answer& operator=(const Answer&) = delete;
  ~Answer() { pset_result_clear(this); }

  ViewHandle take_view() { return ViewHandle(std::exchange(view, nullptr)); }
  SetHandle take_set() { return SetHandle(std::exchange(set, nullptr)); }
};

}  // namespace

void check(pset_status status) {
  if (status != PSET_OK) throw Failure(Error{status, pset_error_message()});
}

Observer::Observer(const Daemon& daemon) {
  require_sure(daemon);
  if (daemon.status.applied == Index() && !daemon.status.in_touch) {
    throw Failure(PSET_NO_QUORUM,
                  "the daemon has heard no quorum since it started; see pset status");
  }
  pset_options options = PSET_OPTIONS_INIT;
  options.directory = daemon.dir.c_str();
  options.role = PSET_ROLE_OBSERVER;
  pset_process* process = nullptr;
  const pset_status status = pset_attach(&options, kTimeoutMs, &process);
  process_.reset(process);
  check(status);
}

ViewHandle Observer::latest() {
  Answer answer;
  check(pset_latest(process_.get(), kTimeoutMs, &answer));
  return answer.take_view();
}

SetHandle Observer::history(const SetName& set) {
  Answer answer;
  const pset_status status =
      pset_history(process_.get(), set.name.c_str(), set.version.value, kTimeoutMs, &answer);
  if (status == PSET_NOT_FOUND) {
    const Error error{status, pset_error_message()};
    const ViewHandle view = next(0).view;
    if (view && view->view->last_version(set.name) != Version()) throw Failure(error);
    throw unknown_name("set", set.name, view ? names_in(*view) : std::vector<std::string>());
  }
  check(status);
  return answer.take_set();
}

ViewHandle Observer::publish(pset_change& change) {
  const Time deadline = current_time() + std::chrono::milliseconds(kTimeoutMs);
  pset_status status = PSET_UNKNOWN;
  while (status == PSET_UNKNOWN && current_time() < deadline) {
    const bool last_word = process_->link->is_spent();
    status = pset_publish(process_.get(), &change, kTimeoutMs, nullptr);
    if (last_word) break;
  }
  if (status == PSET_UNKNOWN) return nullptr;
  check(status);
  return ViewHandle(view_made_by(*process_, change));
}

pset_member_info Observer::describe(uint32_t member) {
  pset_member_info info{};
  check(pset_describe(process_.get(), member, &info));
  return info;
}

Observer::Next Observer::next(int64_t timeout_ms) {
  Answer answer;
  const pset_status status = wait_in_full(process_.get(), timeout_ms, &answer);
  if (status == PSET_ENDED) return {.ended = answer.value};
  // A wait whose time is up says why nothing came.
  const bool may_pass =
      (status == PSET_UNREACHABLE || status == PSET_NO_QUORUM) && !process_->link->is_spent();
  if (status != PSET_TIMED_OUT && (timeout_ms == 0 || !may_pass)) check(status);
  return {.view = answer.take_view(), .skipped = answer.skipped};
}

std::optional<int32_t> Observer::final_status() { return process_->link->final_status(); }

std::vector<std::string> names_in(const pset_view& view) {
  std::vector<std::string> names(pset_view_count(&view));
  for (size_t index = 0; index < names.size(); ++index) names[index] = pset_view_name(&view, index);
  return names;
}

SetHandle set_in(const pset_view& view, const std::string& name) {
  if (pset_view_version(&view, name.c_str()) == 0) throw unknown_name("set", name, names_in(view));
  pset_set* set = nullptr;
  check(pset_view_set(&view, name.c_str(), &set));
  return SetHandle(set);
}

std::vector<uint32_t> members_of(const pset_set& set) {
  std::vector<uint32_t> members(pset_set_size(&set));
  pset_set_members(&set, members.data(), members.size());
  return members;
}

std::string vacant_ranks(const std::vector<uint32_t>& members) {
  Runs vacant;
  for (uint32_t rank = 0; rank < members.size(); ++rank) {
    if (members[rank] == PSET_VACANT) append(vacant, rank);
  }
  return format_ranges(vacant);
}

Json summary_of(const SetName& set, Epoch epoch, uint32_t size, const std::string& vacant) {
  return {{"name", set.name},
          {"version", set.version.value},
          {"epoch", epoch.value},
          {"size", size},
          {"vacant", vacant}};
}

Json summary_of(const pset_set& set) {
  return summary_of({pset_set_name(&set), Version(pset_set_version(&set))},
                    Epoch(pset_set_epoch(&set)), pset_set_size(&set),
                    pset_set_vacancies(&set) == 0 ? "" : vacant_ranks(members_of(set)));
}

Json summaries_of(const pset_view& view) {
  Json sets = Json::array();
  for (const std::string& name : names_in(view)) sets.push_back(summary_of(*set_in(view, name)));
  return sets;
}

std::string table_of_sets(const Json& summaries) {
  if (summaries.empty()) return "no sets\n";
  Json rows = summaries;
  for (Json& row : rows) row["vacant"] = abridged(row["vacant"]);
  return table(rows, {"name", "version", "size", "epoch", "vacant"});
}

}  // namespace pset::cli
