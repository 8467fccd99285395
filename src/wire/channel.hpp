// One end of a link as a pure machine: a handshake, then frames. Bytes in, messages and bytes out.
// The peer's bytes may come by TCP and in datagrams too. Each counts once, and in its order.
#pragma once

#include <functional>
#include <variant>

#include "wire/datagram.hpp"
#include "wire/frames.hpp"
#include "wire/handshake.hpp"

namespace pset {

class Channel {
 public:
  // Dials `peer`, or without one accepts a call.
  Channel(const Identity& self, std::optional<Address> peer, const Nonce& nonce,
          bool standby = false);

  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_established() = 0;
    // Its body is valid during the call.
    virtual void on_frame(const Frame& frame) = 0;
  };

  enum class CopyFate : uint8_t {
    kRefused,   // the peer did not seal it for this link
    kNeedless,  // its bytes are known, or lie beyond a gap
    kUsed
  };

  // Takes TCP's bytes, split anywhere. After a failure, send what output() holds and close.
  [[nodiscard]] Result<> receive(std::string_view bytes, Listener& listener);
  // The same for any datagram. `unread` more of TCP's bytes have come, and wait in the kernel.
  [[nodiscard]] Result<CopyFate> receive(const Datagram& copy, size_t unread, Listener& listener);
  // These three are for once it is established.
  [[nodiscard]] std::string seal(LinkSlice slice) const;
  void send(std::string_view body, FrameKind kind = FrameKind::kPlain);
  // The same, but the caller must put the body behind output().
  void send_header(size_t size, const Digest& digest);

  [[nodiscard]] bool established() const { return std::holds_alternative<Frames>(phase_); }
  // As Handshake::peer().
  [[nodiscard]] Address peer() const { return peer_; }
  // As Handshake::standby().
  [[nodiscard]] bool standby() const { return standby_; }
  // Bytes for the peer. The caller takes them out.
  [[nodiscard]] std::string& output() { return output_; }
  [[nodiscard]] const std::string& output() const { return output_; }

 private:
  struct Frames {
    FrameWriter writer;
    FrameReader reader;
    LinkKeys keys;
  };

  [[nodiscard]] Result<> take_new(LinkSlice slice, Listener& listener);
  [[nodiscard]] Result<> consume(std::string_view& input, Listener& listener);

  std::string output_;
  std::string partial_;    // the beginning of a message or frame
  uint64_t streamed_ = 0;  // bytes that TCP has brought
  uint64_t taken_ = 0;     // with those that only datagrams have
  Address self_;
  Address peer_;
  bool standby_;
  Digester digester_;
  std::variant<Handshake, Frames> phase_;
};

}  // namespace pset
