#include "wire/digest.hpp"

#include "wire/sodium.hpp"
#include <openssl/evp.h>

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
  static bool ossl = getenv("XSSL");
  if (ossl && body.size() > 16000) {
    static EVP_MAC_CTX* c = EVP_MAC_CTX_new(EVP_MAC_fetch(nullptr, "POLY1305", nullptr));
    size_t n;
    EVP_MAC_init(c, key_.bytes.data(), 32, nullptr);
    EVP_MAC_update(c, as_bytes(body), body.size());
    EVP_MAC_final(c, digest.data(), &n, 16);
    return digest;
  }
  crypto_onetimeauth_poly1305(digest.data(), as_bytes(body), body.size(), key_.bytes.data());
  return digest;
}

}  // namespace pset
