// Non-blocking TCP sockets. A contact is "IPV4:PORT".
#pragma once

#include <optional>
#include <string>
#include <utility>

namespace tidewater {

// Failures of this machine (no descriptors, a wrong address) throw. A peer's failure makes the
// socket broken, for good.
class Socket {
 public:
  static Socket listen(const std::string& address);
  static Socket connect(const std::string& contact);

  Socket(Socket&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)), broken_(other.broken_) {}
  Socket& operator=(Socket&&) = delete;
  ~Socket();

  int descriptor() const { return descriptor_; }
  bool broken() const { return broken_; }

  // For a listener.
  std::string contact() const;
  std::optional<Socket> accept() const;

  // Sends what the kernel takes now, and drops it from `bytes`.
  void write_some(std::string& bytes);
  // Appends what has arrived.
  void read_some(std::string& bytes);

 private:
  explicit Socket(int descriptor);

  int descriptor_;
  bool broken_ = false;
};

}  // namespace tidewater
