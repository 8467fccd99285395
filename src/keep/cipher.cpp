#include "keep/cipher.hpp"

#include <dlfcn.h>
#include <openssl/evp.h>
#include <sys/auxv.h>

#include <array>

#include "base/fixed.hpp"
#include "wire/sodium.hpp"

namespace pset::keep {
namespace {

// These calls are the same in OpenSSL 1.1 and 3.
struct Library {
  decltype(&EVP_CIPHER_CTX_new) make = nullptr;
  decltype(&EVP_CIPHER_CTX_free) free = nullptr;
  decltype(&EVP_CIPHER_CTX_ctrl) control = nullptr;
  decltype(&EVP_CipherInit_ex) begin = nullptr;
  decltype(&EVP_CipherUpdate) update = nullptr;
  decltype(&EVP_CipherFinal_ex) finish = nullptr;
  decltype(&EVP_aes_256_gcm) aes_gcm = nullptr;
  decltype(&EVP_chacha20_poly1305) chacha_poly = nullptr;
};

Result<Library> load_library() {
  void* handle = dlopen("libcrypto.so.3", RTLD_NOW | RTLD_LOCAL);
  if (!handle) handle = dlopen("libcrypto.so.1.1", RTLD_NOW | RTLD_LOCAL);
  const auto find = [&]<class Function>(Function& function, const char* name) {
    function = reinterpret_cast<Function>(dlsym(handle, name));
    return function != nullptr;
  };
  Library library;
  if (handle && find(library.make, "EVP_CIPHER_CTX_new") &&
      find(library.free, "EVP_CIPHER_CTX_free") && find(library.control, "EVP_CIPHER_CTX_ctrl") &&
      find(library.begin, "EVP_CipherInit_ex") && find(library.update, "EVP_CipherUpdate") &&
      find(library.finish, "EVP_CipherFinal_ex") && find(library.aes_gcm, "EVP_aes_256_gcm") &&
      find(library.chacha_poly, "EVP_chacha20_poly1305")) {
    return library;
  }
  return fail(PSET_SYSTEM_ERROR,
              "--keep needs OpenSSL's libcrypto.so.3 or libcrypto.so.1.1 to encrypt its copies");
}

const Result<Library>& library() {
  static const Result<Library> loaded = load_library();
  return loaded;
}

}  // namespace

Result<> load_ciphers() {
  return Cipher::make(Key(), Cipher::fastest()).map([](const Cipher& /*works*/) {});
}

Cipher::Kind Cipher::fastest() {
#if defined(__x86_64__)
  if (!__builtin_cpu_supports("aes")) return Kind::kChaChaPoly;
#elif defined(__aarch64__)
  if ((getauxval(AT_HWCAP) & HWCAP_AES) == 0) return Kind::kChaChaPoly;
#endif
  return Kind::kAesGcm;
}

Result<Cipher> Cipher::make(const Key& key, Kind kind) {
  return library().and_then([&](const Library& calls) -> Result<Cipher> {
    Cipher cipher;
    cipher.context_.reset(calls.make());
    const EVP_CIPHER* algorithm = kind == Kind::kAesGcm ? calls.aes_gcm() : calls.chacha_poly();
    if (cipher.context_ &&
        calls.begin(cipher.context_.get(), algorithm, nullptr, key.bytes.data(), nullptr, 1) == 1)
      return cipher;
    return fail(PSET_SYSTEM_ERROR, "OpenSSL can't set up {}",
                kind == Kind::kAesGcm ? "AES-256-GCM" : "ChaCha20-Poly1305");
  });
}

bool Cipher::encrypt(std::string_view from, char* to, char* tag) {
  return apply(true, from, to, tag);
}

bool Cipher::decrypt(std::string_view from, char* to, char* tag) {
  return apply(false, from, to, tag);
}

bool Cipher::apply(bool encrypts, std::string_view from, char* to, char* tag) {
  const Library& calls = *library();
  std::array<char, 12> nonce{};
  store_fixed(nonce.data(), frames_++);
  EVP_CIPHER_CTX* context = context_.get();
  auto* out = reinterpret_cast<unsigned char*>(to);
  int size = 0;
  return calls.begin(context, nullptr, nullptr, nullptr, as_bytes({nonce.data(), nonce.size()}),
                     encrypts ? 1 : 0) == 1 &&
         (from.empty() ||
          calls.update(context, out, &size, as_bytes(from), static_cast<int>(from.size())) == 1) &&
         (encrypts || calls.control(context, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1) &&
         calls.finish(context, out, &size) == 1 &&
         (!encrypts || calls.control(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
}

void Cipher::Free::operator()(evp_cipher_ctx_st* context) const { library()->free(context); }

}  // namespace pset::keep
