// Idle TCP connections between link-local addresses. A firewall that starts under a running job
// bars new connections and datagrams, but lets these go on. So a kernel can still be asked there.
#pragma once

#include <list>

#include "wire/stream.hpp"

namespace pset {

// Either end. It carries only nudges, which are bytes without a meaning.
class HeldConnection final : private Stream {
 public:
  HeldConnection(uv_loop_t* loop, const sockaddr_in6& to);
  explicit HeldConnection(uv_stream_t* listener);

  // Whether it is open and TCP has nothing to repeat, so that a nudge would leave at once.
  [[nodiscard]] bool is_ready() const { return is_open() && unacknowledged() == 0; }
  [[nodiscard]] bool is_open() const { return connected_ && !closed(); }
  // Asks the peer's kernel for an acknowledgement. TCP sends only about ten that get none.
  void nudge(Time now);
  // Whether a recent nudge has been acknowledged since the last call.
  [[nodiscard]] bool take_answer(Time now);

 private:
  void on_connected() override;
  void on_bytes(std::string_view /*bytes*/) override {}
  void on_error(int /*error*/) override { close(); }
  [[nodiscard]] int unacknowledged() const;

  bool connected_ = false;
  int awaited_ = 0;  // nudges
  Time nudged_at_ = Time::min();
};

// Keeps the connections that peers hold to this node open.
class HeldConnectionListener {
 public:
  // If the port can't be had, peers hold no connection.
  HeldConnectionListener(uv_loop_t* loop, const sockaddr_in6& name);
  HeldConnectionListener(HeldConnectionListener&&) = delete;

 private:
  void accept();

  Handle listener_;
  std::list<HeldConnection> accepted_;  // oldest first
};

}  // namespace pset
