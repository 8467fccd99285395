#include "wire/digest.hpp"

#include "wire/sodium.hpp"

namespace pset {
namespace {

// Poly1305 is quicker for each byte, but takes 1,400 instructions to start and finish.
constexpr size_t kShortBodyBytes = 512;

}  // namespace

// What the handshake hashes under the same key begins with a byte below 6.
Key key_for(std::string_view purpose, const Key& job_key) {
  start_sodium();
  Key key;
  crypto_generichash(key.bytes.data(), key.bytes.size(), as_bytes(purpose), purpose.size(),
                     job_key.bytes.data(), job_key.bytes.size());
  return key;
}

Digester::Digester(const Key& job_key)
    : short_key_(key_for("short digests", job_key)), long_key_(key_for("digests", job_key)) {}

Digest Digester::operator()(std::string_view body) const {
  Digest digest;
  if (body.size() <= kShortBodyBytes) {
    crypto_shorthash_siphashx24(digest.data(), as_bytes(body), body.size(),
                                short_key_.bytes.data());
  } else {
    crypto_onetimeauth_poly1305(digest.data(), as_bytes(body), body.size(), long_key_.bytes.data());
  }
  return digest;
}

}  // namespace pset
