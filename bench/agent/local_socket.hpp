// The socket between the floor's daemon and its node's processes.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include "agent/require.hpp"
#include "base/descriptor.hpp"

namespace pset::bench {

// `call` is bind or connect.
template <class Call>
Descriptor local_socket(Call call, const std::string& directory) {
  sockaddr_un name{.sun_family = AF_UNIX};
  const std::string path = directory + "/socket";
  require(path.copy(name.sun_path, sizeof name.sun_path - 1) == path.size(), "{} is too long",
          path);
  Descriptor socket(checked(::socket(AF_UNIX, SOCK_SEQPACKET, 0), "socket"));
  checked(call(socket.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name), path.c_str());
  return socket;
}

}  // namespace pset::bench
