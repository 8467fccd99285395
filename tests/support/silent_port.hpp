// A port that answers nothing, as if the network were cut.
#pragma once

#include "base/descriptor.hpp"
#include "wire/stream.hpp"

namespace pset {

// Its backlog is full, so its kernel drops each SYN. `frozen` must never run.
inline Handle silent_port(uv_loop_t* frozen, Address address) {
  Handle port = listen_tcp(frozen, address, nullptr, [](uv_stream_t*, int) {}).value();
  ::listen(descriptor_of(port), 0);
  sockaddr name{};
  socklen_t size = sizeof name;
  ::getsockname(descriptor_of(port), &name, &size);
  const Descriptor filler(::socket(AF_INET, SOCK_STREAM, 0));
  PSET_ASSERT(::connect(filler.get(), &name, size) == 0);
  return port;
}

}  // namespace pset
