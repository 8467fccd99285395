#include "local/mailbox.hpp"

namespace pset {
namespace {

constexpr size_t kCapacity = MailboxLayout::Bytes::kCapacity;

auto damaged() { return fail(PSET_BAD_ARGUMENT, "a mailbox in shared memory is damaged"); }

// A rare large message should not hold on to its memory.
void empty_buffer(std::string& buffer) {
  buffer.clear();
  if (buffer.capacity() > kCapacity) buffer.shrink_to_fit();
}

}  // namespace

Result<Mailbox> Mailbox::open(int file, Side side) {
  return Mapping::map(file, sizeof(MailboxLayout), Mapping::Access::kWrite)
      .map([&](Mapping&& memory) { return Mailbox(std::move(memory), side); });
}

Result<bool> Mailbox::send() {
  if (backlog() == 0) return false;
  MailboxLayout::Stream& stream = shared().streams[own_];
  // Say so before looking at the room, or the reader could make room unnoticed in between.
  if (written_ - stream.taken.load() + backlog() > kCapacity) stream.full.store(1);
  const uint64_t waiting = written_ - stream.taken.load();
  if (waiting > kCapacity) return damaged();
  const size_t size = std::min(backlog(), kCapacity - waiting);
  shared().bytes[own_].write(written_, std::string_view(unsent_).substr(sent_, size));
  written_ += size;
  sent_ += size;
  stream.written.store(written_);
  if (backlog() == 0) {
    empty_buffer(unsent_);
    sent_ = 0;
  } else {
    // The reader may have answered the first flag before these bytes came. It looks again when
    // woken for them.
    stream.full.store(1);
  }
  return size > 0;
}

Result<bool> Mailbox::pull() {
  MailboxLayout::Stream& stream = shared().streams[1 - own_];
  const uint64_t size = stream.written.load() - taken_;
  if (size > kCapacity) return damaged();
  if (size > 0) {
    shared().bytes[1 - own_].append_to(received_, taken_, size);
    taken_ += size;
    stream.taken.store(taken_);
  }
  return stream.full.load() != 0 && stream.full.exchange(0) != 0;
}

Result<> Mailbox::keep(std::string_view partial_frame) {
  if (frame_length(partial_frame) > kMaxMessage) {
    return fail(PSET_BAD_ARGUMENT, "a local message is over the limit of {} bytes", kMaxMessage);
  }
  if (partial_frame.empty()) {
    empty_buffer(received_);
  } else {
    received_.erase(0, received_.size() - partial_frame.size());
  }
  return {};
}

bool Mailbox::take_pulse() {
  const uint32_t pulse = shared().pulse.load(std::memory_order_relaxed);
  return std::exchange(pulse_, pulse) != pulse;
}

}  // namespace pset
