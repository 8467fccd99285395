// Encrypts and authenticates the frames of one direction of a link, with OpenSSL's libcrypto.
#pragma once

#include <memory>

#include "wire/key.hpp"

struct evp_cipher_ctx_st;

namespace pset::keep {

// The library is loaded at run time, since that takes milliseconds, which every other use of the
// `pset` command would pay too. A Cipher loads it as well; this only tells of a failure early.
[[nodiscard]] Result<> load_ciphers();

// A frame's number is its nonce, so a key must serve only one direction of one link. For the same
// reason no frame can be dropped, repeated or moved unnoticed.
class Cipher {
 public:
  enum class Kind : uint8_t { kAesGcm, kChaChaPoly };
  static constexpr size_t kTagBytes = 16;

  // AES is very slow without the processor's instructions for it.
  [[nodiscard]] static Kind fastest();
  [[nodiscard]] static Result<Cipher> make(const Key& key, Kind kind);

  // `to` has room for all of `from`, and may be the same bytes.
  [[nodiscard]] bool encrypt(std::string_view from, char* to, char* tag);
  // False if the tag is wrong. `to` then holds nothing of use.
  [[nodiscard]] bool decrypt(std::string_view from, char* to, char* tag);

 private:
  struct Free {
    void operator()(evp_cipher_ctx_st* context) const;
  };

  [[nodiscard]] bool apply(bool encrypts, std::string_view from, char* to, char* tag);

  std::unique_ptr<evp_cipher_ctx_st, Free> context_;
  uint64_t frames_ = 0;
};

}  // namespace pset::keep
