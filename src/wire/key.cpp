#include "wire/key.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdlib>

#include "base/descriptor.hpp"
#include "wire/sodium.hpp"

namespace pset {
namespace {

std::string new_secret() {
  std::string secret;
  for (int part = 0; part < 4; ++part) secret += fmt::format("{:016x}", random_id());
  return secret + '\n';
}

// link() is atomic and never replaces a file, on NFS too: the first complete draft wins.
Result<> create_key(const std::filesystem::path& path) {
  const std::string action = "make the key file " + path.string();
  if (path.has_parent_path()) {
    std::error_code reported_below;
    std::filesystem::create_directories(path.parent_path().parent_path(), reported_below);
    ::mkdir(path.parent_path().c_str(), S_IRWXU);
  }
  std::string draft = path.string() + ".XXXXXX";
  const Descriptor file(::mkostemp(draft.data(), O_CLOEXEC));
  if (!file) return fail_errno(action, PSET_BAD_ARGUMENT);

  const std::string secret = new_secret();
  Result<> result;
  if (::write(file.get(), secret.data(), secret.size()) != std::ssize(secret) ||
      ::fsync(file.get()) != 0 || (::link(draft.c_str(), path.c_str()) != 0 && errno != EEXIST)) {
    result = fail_errno(action);
  }
  ::unlink(draft.c_str());
  return result;
}

Result<> check_private(const struct stat& facts, const std::string& path) {
  if (!S_ISREG(facts.st_mode)) {
    return fail(PSET_BAD_ARGUMENT, "the key file {} is not a regular file", path);
  }
  if (facts.st_uid != ::geteuid()) {
    return fail(PSET_BAD_ARGUMENT, "the key file {} belongs to another user", path);
  }
  if ((facts.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return fail(PSET_BAD_ARGUMENT, "the key file {} has mode {:04o}; it must have mode 0600", path,
                facts.st_mode & ALLPERMS);
  }
  return {};
}

}  // namespace

Result<Key> load_key(const std::string& path) {
  const std::string action = "read the key file " + path;
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  struct stat facts {};
  if (!file || ::fstat(file.get(), &facts) != 0) return fail_errno(action, PSET_BAD_ARGUMENT);
  if (const Result<> safe = check_private(facts, path); !safe) return tl::unexpected(safe.error());

  const size_t size = facts.st_size;
  if (size < kMinKeyFileBytes || size > kMaxKeyFileBytes) {
    return fail(PSET_BAD_ARGUMENT, "the key file {} has {} bytes; it must have from {} to {}", path,
                size, kMinKeyFileBytes, kMaxKeyFileBytes);
  }
  std::string secret(size, '\0');
  if (::read(file.get(), secret.data(), size) != facts.st_size) return fail_errno(action);
  return derive_key(secret);
}

Key derive_key(std::string_view secret) {
  start_sodium();
  Key key;
  crypto_generichash(key.bytes.data(), key.bytes.size(), as_bytes(secret), secret.size(), nullptr,
                     0);
  return key;
}

Result<std::filesystem::path> default_key_path() {
  const char* home = std::getenv("HOME");
  if (home == nullptr || *home == '\0') {
    return fail(PSET_BAD_ARGUMENT, "HOME is not set, so name the key file with --key");
  }
  return std::filesystem::path(home) / ".pset" / "key";
}

Result<Key> load_or_create_key(const std::filesystem::path& path) {
  if (::access(path.c_str(), F_OK) == 0) return load_key(path);
  return create_key(path).and_then([&] { return load_key(path); });
}

uint64_t random_id() {
  start_sodium();
  uint64_t id = 0;
  while (id == 0) randombytes_buf(&id, sizeof id);
  return id;
}

}  // namespace pset
