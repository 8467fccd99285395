#include "agent/huddle.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include "agent/require.hpp"
#include "base/descriptor.hpp"

namespace pset::bench {
namespace {

void announce(Word& word, uint32_t value) {
  word = value;
  wake_all(word);
}

}  // namespace

Huddle::Huddle(const std::string& directory) {
  const Descriptor file(
      checked(::open((directory + "/huddle").c_str(), O_RDWR | O_CREAT, 0600), "open"));
  checked(::ftruncate(file.get(), sizeof(Shared)), "ftruncate");
  void* memory = ::mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  require(memory != MAP_FAILED, "cannot map a file in {}", directory);
  shared_ = static_cast<Shared*>(memory);
}

void Huddle::call(uint32_t meeting) { announce(shared_->stage, 2 * meeting - 1); }

void Huddle::await_arrivals(uint32_t meeting) { wait_until(shared_->complete, meeting); }

void Huddle::release(uint32_t meeting) { announce(shared_->stage, 2 * meeting); }

bool Huddle::arrive(uint32_t meeting, uint32_t members) {
  wait_until(shared_->stage, 2 * meeting - 1);
  return ++shared_->arrivals % members == 0;
}

void Huddle::report_arrivals(uint32_t meeting) { announce(shared_->complete, meeting); }

void Huddle::await_release(uint32_t meeting) { wait_until(shared_->stage, 2 * meeting); }

}  // namespace pset::bench
