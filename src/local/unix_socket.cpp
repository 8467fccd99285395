#include "local/unix_socket.hpp"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

namespace pset {
namespace {

// sun_path holds 107 bytes, so a longer path is reached through a descriptor of its directory.
class SocketAddress {
 public:
  SocketAddress(const std::filesystem::path& directory, std::string_view name) {
    std::string path = directory / name;
    if (path.size() >= sizeof address_.sun_path) {
      directory_ = Descriptor(::open(directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
      path = fmt::format("/proc/self/fd/{}/{}", directory_.get(), name);
    }
    path.copy(address_.sun_path, sizeof address_.sun_path - 1);
  }

  explicit SocketAddress(std::string_view abstract_name) {
    abstract_name.copy(address_.sun_path + 1, sizeof address_.sun_path - 1);
  }

  [[nodiscard]] const char* path() const { return address_.sun_path; }
  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&address_); }

 private:
  Descriptor directory_;
  sockaddr_un address_{.sun_family = AF_UNIX};
};

Descriptor new_socket() {
  return Descriptor(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

Result<Descriptor> connect_to(const SocketAddress& address, const std::string& action) {
  Descriptor socket = new_socket();
  if (!socket) return fail_errno(action);
  if (::connect(socket.get(), address.get(), sizeof(sockaddr_un)) != 0) {
    return fail_errno(action, errno == EACCES ? PSET_BAD_ARGUMENT : PSET_UNREACHABLE);
  }
  return same_user_peer(socket.get()).map([&](pid_t) { return std::move(socket); });
}

}  // namespace

Result<Descriptor> listen_at(const std::filesystem::path& directory, std::string_view name) {
  const std::string action = "listen at " + (directory / name).string();
  const SocketAddress address(directory, name);
  if (struct stat facts{}; ::lstat(address.path(), &facts) == 0) {
    if (!S_ISSOCK(facts.st_mode))
      return fail(PSET_BAD_ARGUMENT, "cannot {}: a file that is no socket is in the way", action);
    ::unlink(address.path());
  }
  Descriptor socket = new_socket();
  if (!socket || ::bind(socket.get(), address.get(), sizeof(sockaddr_un)) != 0 ||
      ::chmod(address.path(), S_IRUSR | S_IWUSR) != 0 || ::listen(socket.get(), SOMAXCONN) != 0) {
    return fail_errno(action);
  }
  return socket;
}

Result<Descriptor> connect_at(const std::filesystem::path& directory, std::string_view name) {
  return connect_to({directory, name}, "reach a daemon at " + (directory / name).string());
}

// Any user can connect, and leave a descriptor there whose closing blocks for as long as they like.
// The kernel does not let it block a process that is exiting, so only the exit closes a sign.
void raise_sign(std::string_view name) {
  Descriptor socket = new_socket();
  if (::bind(socket.get(), SocketAddress(name).get(), sizeof(sockaddr_un)) == 0)
    ::listen(socket.release(), SOMAXCONN);
}

bool has_sign(std::string_view name) {
  return connect_to(SocketAddress(name), "read a sign").has_value();
}

Result<pid_t> same_user_peer(int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  if (::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) {
    return fail_errno("identify a local peer");
  }
  if (peer.uid != ::geteuid()) {
    return fail(PSET_BAD_ARGUMENT, "the other end of the socket runs as user {}, not as user {}",
                peer.uid, ::geteuid());
  }
  return peer.pid;
}

}  // namespace pset
