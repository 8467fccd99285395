// How two daemons prove to each other that they hold the key and serve one job: Hello, Welcome and
// Proof, as docs/security.md describes them. No I/O; the caller supplies the randomness.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.hpp"
#include "base/job_identity.hpp"
#include "wire/key.hpp"

namespace pset {

struct Identity {
  Address address;  // where the daemon listens
  Key key;
  JobDigests job;
};

using Nonce = std::array<char, 16>;

// Fresh for each link.
struct LinkKeys {
  Key sending;
  Key receiving;
};

// Bytes for the peer are appended to `output`.
class Handshake {
 public:
  static constexpr std::string_view kMagic = "pset";  // how a Hello begins

  [[nodiscard]] static Handshake dial(const Identity& self, Address peer, const Nonce& nonce,
                                      std::string& output, bool standby = false);
  [[nodiscard]] static Handshake accept(const Identity& self, const Nonce& nonce);

  // Takes whole messages off `input`, and leaves under 100 bytes unless it finishes. Returns the
  // keys once the peer is proven. After a failure, `output` may hold a refusal to send.
  [[nodiscard]] Result<std::optional<LinkKeys>> receive(std::string_view& input,
                                                        std::string& output);

  // While a dialer waits it has nothing in flight, so TCP could not tell that the path has died.
  // This appends a byte that the peer ignores.
  static void nudge(std::string& output);

  // An acceptor learns it from the Hello, and has 0 until then. Only a finished handshake shows
  // that the Hello was no replay.
  [[nodiscard]] Address peer() const { return peer_; }
  // The dialer means the link as a Standby. An acceptor learns it from the Proof.
  [[nodiscard]] bool standby() const { return standby_; }

 private:
  enum class Awaiting : uint8_t { kHello, kWelcome, kProof };
  enum class Purpose : char { kHello = 1, kWelcome, kProof, kDialerKey, kAcceptorKey };
  using Outcome = Result<std::optional<LinkKeys>>;

  Handshake(const Identity& self, const Nonce& nonce, Awaiting awaiting)
      : self_(self), nonce_(nonce), awaiting_(awaiting) {}

  [[nodiscard]] Outcome receive_hello(std::string_view& input, std::string& output);
  [[nodiscard]] Outcome receive_welcome(std::string_view& input, std::string& output);
  [[nodiscard]] Outcome receive_proof(std::string_view& input);

  // A keyed hash of the transcript so far.
  [[nodiscard]] Key derive(Purpose purpose) const;
  void append_code(Purpose purpose, std::string& output) const;
  [[nodiscard]] bool take_code(Purpose purpose, std::string_view& input) const;

  Identity self_;
  Nonce nonce_;
  Awaiting awaiting_;
  Address peer_;
  bool standby_ = false;
  std::string transcript_;  // the messages, less their codes
};

}  // namespace pset
