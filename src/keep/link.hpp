// A connection between two launchers, with the daemons' handshake and encrypted frames. Its calls
// block, so each link needs a thread. They fail once `stop` is readable, or after 10 s in which we
// have run.
#pragma once

#include <memory>

#include "base/codec.hpp"
#include "base/descriptor.hpp"
#include "keep/cipher.hpp"
#include "wire/handshake.hpp"

namespace pset::keep {

struct Listener {
  Descriptor socket;
  Address address;
};

// On a port that the kernel picks.
[[nodiscard]] Result<Listener> listen_on(uint32_t ip);
// It does not block, and nor does its result. If that is empty, errno says why.
[[nodiscard]] Descriptor accept_from(const Descriptor& listener);
// Whether a failure to dial shows that nothing listens at that address any more.
[[nodiscard]] bool is_refusal(const Error& error);

class Link {
 public:
  [[nodiscard]] static Result<Link> dial(const Identity& self, Address peer, int stop);
  // `socket` must not block. The link is of no use until greet() has returned true.
  [[nodiscard]] static Link accept(const Identity& self, Descriptor socket, int stop);

  // Another link to the same launcher. Any thread may call this.
  [[nodiscard]] Result<Link> dial_again() const { return dial(self_, peer(), stop_); }

  // Goes on with the handshake. It does not wait if descriptor() is readable.
  [[nodiscard]] Result<bool> greet();
  [[nodiscard]] int descriptor() const { return socket_.get(); }
  // 0 until a caller has sent a valid Hello.
  [[nodiscard]] Address peer() const { return handshake_.peer(); }
  void set_stop(int stop) { stop_ = stop; }

  [[nodiscard]] Result<> send(std::string_view body);
  // It is valid until the next call.
  [[nodiscard]] Result<std::string_view> receive();
  template <class T>
  [[nodiscard]] Result<T> receive_as() {
    return receive().and_then([](std::string_view body) {
      return decode<T>(body).map_error([](const Error& error) {
        return Error{PSET_UNREACHABLE, error.message};
      });
    });
  }

 private:
  Link(const Identity& self, Descriptor socket, int stop, Handshake handshake);

  [[nodiscard]] Result<> write(std::string_view bytes);
  [[nodiscard]] Result<> read_more(size_t most_bytes);
  [[nodiscard]] Result<std::string_view> open_frame(size_t size, Cipher::Kind kind);
  [[nodiscard]] Result<> await(int16_t events);
  void pace(size_t sent_bytes);

  Identity self_;
  Descriptor socket_;
  int stop_;
  Handshake handshake_;
  LinkKeys keys_;
  std::optional<Cipher> sending_;    // from the first frame on
  std::optional<Cipher> receiving_;  // the same, of the kind that the peer has chosen
  std::string frame_;                // that is being sent
  std::vector<char> buffer_;
  std::string_view unread_;  // of buffer_
  Duration waited_{};        // in this call
  Time paced_;
  size_t unpaced_bytes_ = 0;
};

}  // namespace pset::keep
