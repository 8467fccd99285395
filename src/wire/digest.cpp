#include "wire/digest.hpp"

#include "wire/sodium.hpp"

namespace pset {

// What the handshake hashes under the same key begins with a byte below 6.
Digester::Digester(const Key& job_key) {
  constexpr std::string_view kPurpose = "digests";
  start_sodium();
  crypto_generichash(key_.bytes.data(), key_.bytes.size(), as_bytes(kPurpose), kPurpose.size(),
                     job_key.bytes.data(), job_key.bytes.size());
}

Digest Digester::operator()(std::string_view body) const {
  Digest digest;
  crypto_onetimeauth_poly1305(digest.data(), as_bytes(body), body.size(), key_.bytes.data());
  return digest;
}

}  // namespace pset
