#include "job.hpp"

#include "layout_file/layout_file.hpp"

namespace pset::test {

Job::Job(std::string_view layout_toml) {
  commit({{{.layout = parse_layout(layout_toml, "layout").value()}}});
  elect();
}

Job::Job(std::string_view layout_toml, uint32_t count) : Job(layout_toml) {
  for (uint32_t rank = 0; rank < count; ++rank) send(Attach{.label = {0, rank}}, 0, rank % 2550);
  settle();
}

Request Job::send(Action action, uint32_t author, uint32_t node) {
  last_request_ = last_request_.next();
  Request request{last_request_, applied(), NodeId(node), ProcessId(author), std::move(action)};
  last_request_.value += count_of(request) - 1;  // its followers have the next ids
  planner->submit(request);
  return request;
}

Outcome Job::ask(Action action, uint32_t author, uint32_t node) {
  const RequestId id = send(std::move(action), author, node).id;
  settle();
  const auto outcome = outcomes.find(id);
  return outcome == outcomes.end() ? Outcome{id, PSET_PENDING} : outcome->second;
}

uint32_t Job::attach(const Attach& attach, uint32_t node) {
  return attached.at(ask(attach, 0, node).request);
}

void Job::kill(const Ids& ids, Cause cause) {
  for (const uint32_t id : ids) planner->evict({ProcessId(id), cause});
  settle();
}

void Job::arrive(const SetName& set, uint64_t meeting, const Ids& ids, int64_t value) {
  planner->arrive({set, meeting, to_runs(ids), value}, now);
}

bool Job::step(uint32_t epochs) {
  const Batch planned = planner->plan({applied().next(), now, wall_time(), late, epochs});
  if (!planned.changes.empty()) commit(planned);
  return !planned.changes.empty();
}

void Job::settle() {
  while (planner->has_bulk() || planner->deadline() <= now) step();
}

void Job::pass(Duration time) {
  now += time;
  settle();
}

void Job::elect() {
  commit({});
  Directory replayed;
  for (Index index(1); index <= applied(); index = index.next()) {
    for (const Change& change : batch(index).changes) {
      PSET_ASSERT(replayed.apply(index, times_[index.value - 1], change).has_value());
    }
  }
  planner.emplace(replayed, applied(), now, planner ? planner->startup_spent(now) : Duration());
}

void Job::commit(const Batch& planned) {
  log.push_back(encode(planned));
  times_.push_back(wall_time());
  for (const Change& change : batch(applied()).changes) {
    PSET_ASSERT(directory.apply(applied(), wall_time(), change).has_value());
    for (const Outcome& outcome : change.outcomes) outcomes.emplace(outcome.request, outcome);
    for (const Attached& one : change.attached.rows()) attached[one.request] = one.process.value;
    met.insert(met.end(), change.met.begin(), change.met.end());
    if (after_each_change) after_each_change(change);
  }
}

SetName Job::current(const std::string& name) const { return {name, view().last_version(name)}; }

std::string Job::show(const std::string& name) const {
  const SetPointer set = view().find(name);
  if (!set) return "none";
  return fmt::format("{}: {}", to_string(set->id), fmt::join(ids_of(*set), " "));
}

Batch Job::batch(Index index) const { return decode<Batch>(log.at(index.value - 1)).value(); }

Result<SetPointer> Job::history(const SetName& set) {
  entries_read = 0;
  return directory.history(set, [&](Index index) -> Result<Batch> {
    ++entries_read;
    return batch(index);
  });
}

Ids ids_of(const Set& set) { return expand(set.members.runs()); }

Edit create(std::string name, const Ids& members, pset_repair repair) {
  return {.set = {std::move(name)}, .members = to_runs(members), .repair = repair};
}

Edit edit(EditKind kind, SetName set, const Ids& members, uint32_t rank) {
  return {kind, std::move(set), to_runs(members), rank};
}

Edit combine(EditKind kind, std::string name, std::vector<SetName> parents) {
  return {.kind = kind, .set = {std::move(name)}, .parents = std::move(parents)};
}

}  // namespace pset::test
