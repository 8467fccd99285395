// The memory that a daemon shares with one OS process: a stream of messages each way, and the
// process's heartbeat. Passing a message takes no system call, only waking its reader does.
//
// Neither end trusts the memory: whatever the other writes there, the worst result is an error.
#pragma once

#include <atomic>
#include <string>

#include "local/mapping.hpp"
#include "local/ring.hpp"

namespace pset {

struct MailboxLayout {
  struct Stream {
    std::atomic<uint64_t> written;
    std::atomic<uint64_t> taken;
    std::atomic<uint32_t> full;  // the writer has more, and wants to be woken
  };
  using Bytes = Ring<size_t{16} << 10>;

  std::atomic<uint32_t> pulse;
  std::atomic<uint32_t> rung;     // the daemon has been woken, and has not looked yet
  std::atomic<uint64_t> reached;  // the last entry that the process has; 0 before its first view
  Stream streams[2];
  Bytes bytes[2];
};

class Mailbox {
 public:
  enum class Side : uint8_t { kDaemon, kProcess };
  static constexpr size_t kMaxMessage = size_t{64} << 20;

  [[nodiscard]] static Result<Descriptor> create() {
    return create_memory("pset-mailbox", sizeof(MailboxLayout));
  }
  [[nodiscard]] static Result<Mailbox> open(int file, Side side);

  // Queues a message for send().
  template <class Message>
  void post(const Message& message) {
    append_frame(unsent_, message);
  }
  [[nodiscard]] size_t backlog() const { return unsent_.size() - sent_; }
  // Passes on as much as fits; true if that was anything. If some is left, call it again when
  // woken.
  [[nodiscard]] Result<bool> send();

  // Calls `take(Message)` for each that has come. True if the other end must be woken to send more.
  template <class Message, class Take>
  [[nodiscard]] Result<bool> receive(Take take) {
    Result<bool> wake = pull();
    if (!wake || received_.empty()) return wake;
    std::string_view frames = received_;
    while (const auto frame = take_frame(frames)) {
      Result<Message> message = decode<Message>(*frame);
      if (!message) return tl::unexpected(message.error());
      take(std::move(*message));
    }
    return keep(frames).map([&] { return *wake; });
  }

  // Whether there is nothing to send or to receive.
  [[nodiscard]] bool is_idle() const {
    const MailboxLayout::Stream& incoming = shared().streams[1 - own_];
    return backlog() == 0 && incoming.written.load() == taken_ && incoming.full.load() == 0;
  }

  // Whether some message is on its way in pieces, in either direction.
  [[nodiscard]] bool is_amid_message() const { return backlog() > 0 || !received_.empty(); }

  // For the process, after send(): false if an earlier wake-up will cover it.
  [[nodiscard]] bool ring() { return shared().rung.exchange(1) == 0; }
  // For the daemon, before receive().
  void answer_ring() { shared().rung.store(0); }

  void set_reached(Index index) { shared().reached.store(index.value, std::memory_order_relaxed); }
  [[nodiscard]] Index reached() const { return Index(shared().reached.load()); }

  void beat() { shared().pulse.fetch_add(1, std::memory_order_relaxed); }
  // Whether there has been a beat since the last call.
  [[nodiscard]] bool take_pulse();

 private:
  Mailbox(Mapping memory, Side side)
      : memory_(std::move(memory)), own_(static_cast<size_t>(side)) {}
  [[nodiscard]] MailboxLayout& shared() const { return memory_.as<MailboxLayout>(); }
  [[nodiscard]] Result<bool> pull();
  [[nodiscard]] Result<> keep(std::string_view partial_frame);

  Mapping memory_;
  size_t own_;  // the stream that this end writes
  uint64_t written_ = 0;
  uint64_t taken_ = 0;
  uint32_t pulse_ = 0;
  std::string unsent_;
  size_t sent_ = 0;  // of unsent_
  std::string received_;
};

}  // namespace pset
