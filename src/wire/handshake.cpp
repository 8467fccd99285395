#include "wire/handshake.hpp"

#include "base/address.hpp"
#include "base/fixed.hpp"
#include "wire/sodium.hpp"

namespace pset {
namespace {

constexpr uint32_t kWireVersion = 12;
constexpr size_t kCodeBytes = sizeof(Key::bytes);

// Offsets in a Hello.
constexpr size_t kVersionAt = 4;
constexpr size_t kDialerAt = 8;
constexpr size_t kAcceptorAt = 16;
constexpr size_t kJobNameAt = 24;
constexpr size_t kHostsAt = 32;
constexpr size_t kHelloCodeAt = 40 + sizeof(Nonce);

// The first byte of each later message. A refusal is that byte alone.
constexpr char kNudge = '\0';
constexpr char kWelcome = 'W';
constexpr char kProof = 'P';
constexpr char kStandbysProof = 'S';
constexpr char kWrongKey = 'K';
constexpr char kWrongVersion = 'V';
constexpr char kWrongJobName = 'J';
constexpr char kWrongHosts = 'H';
constexpr char kWrongAddress = 'A';

// Both ends give the same reason.
tl::unexpected<Error> refusal(char cause) {
  switch (cause) {
    case kWrongKey:
      return fail(PSET_BAD_ARGUMENT, "it has a different key; all daemons need the same key file");
    case kWrongVersion:
      return fail(PSET_BAD_ARGUMENT, "it speaks another version of the protocol");
    case kWrongJobName:
      return fail(PSET_BAD_ARGUMENT,
                  "it serves a job of another name; all daemons of a job need the same --job");
    case kWrongHosts:
      return fail(PSET_BAD_ARGUMENT,
                  "it serves a job with another host list; all daemons of a job need its first "
                  "list, spelled the same");
    case kWrongAddress:
      return fail(PSET_BAD_ARGUMENT, "the address that was called is not the daemon's --listen");
    default:
      return fail(PSET_BAD_ARGUMENT, "it does not speak pset's protocol");
  }
}

tl::unexpected<Error> refuse(char cause, std::string& output) {
  output += cause;
  return refusal(cause);
}

}  // namespace

Handshake Handshake::dial(const Identity& self, Address peer, const Nonce& nonce,
                          std::string& output, bool standby) {
  Handshake handshake(self, nonce, Awaiting::kWelcome);
  handshake.peer_ = peer;
  handshake.standby_ = standby;
  std::string& hello = handshake.transcript_;
  hello = kMagic;
  append_fixed(hello, kWireVersion);
  append_fixed(hello, self.address.value);
  append_fixed(hello, peer.value);
  append_fixed(hello, self.job.name);
  append_fixed(hello, self.job.hosts);
  hello.append(nonce.data(), nonce.size());
  output += hello;
  handshake.append_code(Purpose::kHello, output);
  return handshake;
}

Handshake Handshake::accept(const Identity& self, const Nonce& nonce) {
  return {self, nonce, Awaiting::kHello};
}

void Handshake::nudge(std::string& output) { output += kNudge; }

Handshake::Outcome Handshake::receive(std::string_view& input, std::string& output) {
  if (input.empty()) return std::nullopt;
  if (awaiting_ == Awaiting::kHello) return receive_hello(input, output);
  if (awaiting_ == Awaiting::kWelcome) return receive_welcome(input, output);
  return receive_proof(input);
}

Handshake::Outcome Handshake::receive_hello(std::string_view& input, std::string& output) {
  if (!kMagic.starts_with(input.substr(0, kMagic.size()))) return refusal({});
  if (input.size() < kDialerAt) return std::nullopt;
  if (load_fixed<uint32_t>(input, kVersionAt) != kWireVersion) return refuse(kWrongVersion, output);
  if (input.size() < kHelloCodeAt + kCodeBytes) return std::nullopt;

  transcript_ = input.substr(0, kHelloCodeAt);
  input.remove_prefix(kHelloCodeAt);
  if (!take_code(Purpose::kHello, input)) return refuse(kWrongKey, output);
  const auto field = [&](size_t at) { return load_fixed<uint64_t>(transcript_, at); };
  if (field(kJobNameAt) != self_.job.name) return refuse(kWrongJobName, output);
  if (field(kHostsAt) != self_.job.hosts) return refuse(kWrongHosts, output);
  if (Address(field(kAcceptorAt)) != self_.address) return refuse(kWrongAddress, output);
  peer_ = Address(field(kDialerAt));

  transcript_.append(1, kWelcome).append(nonce_.data(), nonce_.size());
  output.append(transcript_, kHelloCodeAt);
  append_code(Purpose::kWelcome, output);
  awaiting_ = Awaiting::kProof;
  return receive_proof(input);
}

Handshake::Outcome Handshake::receive_welcome(std::string_view& input, std::string& output) {
  constexpr size_t kCodeAt = 1 + sizeof(Nonce);
  if (input.front() != kWelcome) return refusal(input.front());
  if (input.size() < kCodeAt + kCodeBytes) return std::nullopt;

  transcript_ += input.substr(0, kCodeAt);
  input.remove_prefix(kCodeAt);
  if (!take_code(Purpose::kWelcome, input)) return refusal(kWrongKey);
  transcript_ += standby_ ? kStandbysProof : kProof;
  output += transcript_.back();
  append_code(Purpose::kProof, output);
  return LinkKeys{.sending = derive(Purpose::kDialerKey),
                  .receiving = derive(Purpose::kAcceptorKey)};
}

Handshake::Outcome Handshake::receive_proof(std::string_view& input) {
  input.remove_prefix(std::min(input.find_first_not_of(kNudge), input.size()));
  if (input.empty()) return std::nullopt;
  standby_ = input.front() == kStandbysProof;
  if (!standby_ && input.front() != kProof) return refusal({});
  if (input.size() < 1 + kCodeBytes) return std::nullopt;

  transcript_ += input.front();
  input.remove_prefix(1);
  if (!take_code(Purpose::kProof, input)) return refusal(kWrongKey);
  return LinkKeys{.sending = derive(Purpose::kAcceptorKey),
                  .receiving = derive(Purpose::kDialerKey)};
}

Key Handshake::derive(Purpose purpose) const {
  const std::string text = static_cast<char>(purpose) + transcript_;
  Key derived;
  crypto_generichash(derived.bytes.data(), derived.bytes.size(), as_bytes(text), text.size(),
                     self_.key.bytes.data(), self_.key.bytes.size());
  return derived;
}

void Handshake::append_code(Purpose purpose, std::string& output) const {
  const Key code = derive(purpose);
  output.append(code.bytes.begin(), code.bytes.end());
}

bool Handshake::take_code(Purpose purpose, std::string_view& input) const {
  const bool right = sodium_memcmp(derive(purpose).bytes.data(), input.data(), kCodeBytes) == 0;
  input.remove_prefix(kCodeBytes);
  return right;
}

}  // namespace pset
