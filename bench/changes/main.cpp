// How long the dearest legal changes hold an event loop: the CPU time of the longest step that
// plans one batch, and of the longest that decodes and applies one.
#include <algorithm>
#include <numeric>
#include <random>

#include "job.hpp"

namespace pset {
namespace {

std::string name_of(char kind, size_t number) { return fmt::format("{}{:040}", kind, number); }

Edit plain(size_t number, Runs members) {
  return {.set = {name_of('s', number)}, .members = std::move(members)};
}

Edit combination(const Job& job, EditKind kind, size_t number, size_t first, size_t parents) {
  Edit edit{.kind = kind, .set = {name_of(kind == EditKind::kUnion ? 'u' : 'i', number)}};
  for (size_t step = 0; step < parents; ++step) {
    edit.parents.push_back(job.current(name_of('s', first + step)));
  }
  return edit;
}

Ids shuffled(uint32_t count, size_t seed) {
  Ids ids(count);
  std::iota(ids.begin(), ids.end(), 1);
  std::ranges::shuffle(ids, std::mt19937(seed));
  return ids;
}

void many_sets() {
  Job job(40800);
  job.build(15360, 1024, [](uint32_t set) { return plain(set, {{2 * set + 1, 2}}); });
  job.build(1024, 64, [&](size_t set) { return combination(job, EditKind::kUnion, set, set, 16); });
  job.kill({100});
  job.measure("16,384 sets, 1,024 unions of 16: a death");
  const auto erase = [&](size_t set) {
    return Edit{EditKind::kDelete, job.current(name_of('s', 2000 + set))};
  };
  job.send(Job::publish(4096, erase));
  job.measure("  delete 4,096");
  job.send(Job::publish(
      4096, [&](size_t set) { return combination(job, EditKind::kIntersection, set, 0, 2); }));
  job.measure("  create 4,096 intersections");
  for (size_t set = 0; set < 500; ++set) {
    job.send(Publish{{{EditKind::kAdd, job.current(name_of('s', set)), {{39000, 1}}}}});
  }
  job.measure("  500 small changes at once");
  job.kill(expand({{1, 8000}}));
  job.measure("  8,000 deaths");
}

void small_publishes() {
  Job job(40800);
  job.build(16384, 1024, [](uint32_t set) { return plain(set, {{2 * set + 1, 2}}); });
  double total_ms = 0;
  time_step(total_ms, [&] {
    job.build(1000, 1, [&](size_t set) {
      return Edit{EditKind::kAdd, job.current(name_of('s', set)), {{32000, 1}}};
    });
  });
  fmt::print("{:<58} {:>15.1f}\n", "16,384 sets: 1,000 small changes in turn, in all", total_ms);
}

void wide_unions() {
  Job job(40800);
  job.build(4096, 64, [](size_t set) { return plain(set, {{1, 2}}); });
  job.build(200, 1, [&](size_t set) { return combination(job, EditKind::kUnion, set, 0, 4096); });
  job.kill({1});
  job.measure("Up to 200 unions of 4,096 small sets: a death");
}

void overlapping_unions() {
  Job job(40800);
  job.build(32, 1, [](size_t set) { return plain(set, {{1, 8000}}); });
  job.build(1024, 1, [&](size_t set) { return combination(job, EditKind::kUnion, set, 0, 32); });
  job.kill({1});
  job.measure("Up to 1,024 unions of 32 equal sets of 8,000: a death");
}

void many_ranks() {
  Job job(48000);
  job.build(200, 1, [](size_t set) { return plain(set, to_runs(shuffled(40000, set))); });
  job.kill({1});
  job.measure("200 shuffled sets of 40,000: a death");
  job.kill(expand({{1000, 200}}));
  job.measure("  200 deaths");
  for (size_t change = 0; change < 100; ++change) {
    job.send(Publish{{combination(job, EditKind::kIntersection, change, 0, 200)}});
  }
  job.measure("  100 intersections of them all at once");
  job.send(Job::publish(200, [&](size_t set) {
    return Edit{EditKind::kRemove, job.current(name_of('s', set)), {{5000, 1000}}};
  }));
  job.measure("  take 1,000 out of each");
  job.kill(expand({{10000, 4000}}));
  job.measure("  4,000 deaths");
}

void large_changes() {
  Job job(40800);
  job.send(Job::publish(25, [](size_t set) { return plain(set, to_runs(shuffled(40000, set))); }));
  job.measure("Create 25 shuffled sets of 40,000");
  job.send(Job::publish(4096, [](size_t set) { return plain(100 + set, {{1, 1700}}); }));
  job.measure("Create 4,096 sets of 1,700");
}

}  // namespace
}  // namespace pset

int main() {
  fmt::print("{:<58} {:>7} {:>7} {:>9}  {}\n", "Change", "plan ms", "apply ms", "bytes", "Refusal");
  pset::many_sets();
  pset::small_publishes();
  pset::wide_unions();
  pset::overlapping_unions();
  pset::many_ranks();
  pset::large_changes();
}
