// Memory runs out while the client applies an entry.
#include <cstdlib>
#include <new>

#include "scripted_desk.hpp"

namespace {
thread_local int64_t allocations_left = -1;  // until one fails; negative for never
}

void* operator new(size_t size) {
  void* memory = allocations_left-- == 0 ? nullptr : std::malloc(size + 1);
  if (memory == nullptr) throw std::bad_alloc();
  return memory;
}
void* operator new(size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return std::malloc(size + 1);
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, size_t /*size*/) noexcept {
  std::free(memory);
}

namespace pset {
namespace {

TEST_F(ClientTest, AnEntryThatMemoryRanOutInIsNeitherShownNorAppliedTwice) {
  const News deletion = entry({.sets = {{.set = {"a", Version(1)}, .deleted = true}},
                               .met = {{{"b", Version(1)}, 1, 5}},
                               .outcomes = {{RequestId(9), PSET_CONFLICT, std::string(99, '.')}}});
  const std::string snapshot = client.session().replica.view().snapshot();
  for (int64_t failing = 0, left = -1; left < 0; ++failing) {
    Client fresh(2);
    fresh.connected();
    fresh.receive(now, Welcome{JobId(1), deletion.index.previous(), snapshot});
    const AttachmentPointer observer = Client::open({.role = PSET_ROLE_OBSERVER});
    fresh.cancel(fresh.start(now, observer, JoinCall{}, kNever));
    allocations_left = failing;
    try {
      fresh.learn(deletion);
    } catch (const std::bad_alloc&) {
      fresh.learn(deletion);  // as the library's thread does
    }
    left = std::exchange(allocations_left, -1);
    const CallId latest = fresh.start(now, observer, LatestCall{}, kNever);
    fresh.receive(now, LatestAnswer{1, deletion.index.previous()});
    const Answer got = fresh.poll(now, latest).value_or(Answer{PSET_PENDING});
    ASSERT_TRUE(got.view ? got.view->epoch() == Epoch(2) : got.status == PSET_SYSTEM_ERROR)
        << failing;
  }
}

}  // namespace
}  // namespace pset
