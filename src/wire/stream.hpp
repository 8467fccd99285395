// libuv's handles and byte streams, with owners.
#pragma once

#include <uv.h>

#include <memory>
#include <string>
#include <string_view>

#include "base/ids.hpp"
#include "base/result.hpp"
#include "wire/file_range.hpp"

namespace pset {

[[nodiscard]] inline Time current_time() {
  return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
}

// Empties a buffer for its next message. It keeps its memory, unless that is more than most need.
void recycle(std::string& buffer);

struct HandleCloser {
  void operator()(uv_any_handle* handle) const;
};

// Closed when its owner lets go, after which `data` is null; the loop must run once more to free
// it.
using Handle = std::unique_ptr<uv_any_handle, HandleCloser>;

// `init` is a function such as uv_timer_init, and `arguments` follow the loop and the handle.
template <class T, class... Arguments>
[[nodiscard]] Handle make_handle(uv_loop_t* loop, void* data,
                                 int (*init)(uv_loop_t*, T*, Arguments...),
                                 std::type_identity_t<Arguments>... arguments) {
  auto* handle = new uv_any_handle;
  const int error = init(loop, reinterpret_cast<T*>(handle), arguments...);
  PSET_ASSERT(error == 0);
  handle->handle.data = data;
  return Handle(handle);
}

// A listening TCP socket. The error names the address, and says so if the port is taken.
[[nodiscard]] Result<Handle> listen_tcp(uv_loop_t* loop, Address address, void* data,
                                        uv_connection_cb on_connection);

[[nodiscard]] int descriptor_of(const Handle& handle);
// For options that only tune a socket, so a failure is ignored.
void set_tcp_option(int socket, int option, int value);

// A connection. All of a thread's streams read into one buffer.
class Stream {
 public:
  Stream() = default;
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  virtual ~Stream() = default;

 protected:
  // These return libuv's error, or 0.
  [[nodiscard]] int accept(uv_stream_t* listener);
  // `segment_bytes` limits the segments of both directions, unless it is 0.
  [[nodiscard]] int connect(uv_loop_t* loop, Address from, Address to, int segment_bytes = 0);
  [[nodiscard]] int connect(uv_loop_t* loop, const sockaddr_in6& to);
  // Empties `bytes`. What the socket can't take now is kept and sent later.
  [[nodiscard]] int write(std::string& bytes);
  // The same, with `rest` behind them. The process must ignore SIGPIPE.
  [[nodiscard]] int write(std::string& bytes, FileRange rest);

  void close() { handle_.reset(); }
  // Closing then sends a reset, which leaves nothing behind in either kernel.
  void reset_on_close();
  [[nodiscard]] bool closed() const { return !handle_; }
  [[nodiscard]] int descriptor() const { return descriptor_of(handle_); }
  // The other end of a TCP connection.
  [[nodiscard]] Address remote() const;
  [[nodiscard]] size_t unwritten_bytes() const;

  virtual void on_connected() {}
  // `bytes` are valid during the call.
  virtual void on_bytes(std::string_view bytes) = 0;
  // UV_EOF if the peer has finished sending.
  virtual void on_error(int error) = 0;

 private:
  [[nodiscard]] int open_socket(uv_loop_t* loop, int family);
  [[nodiscard]] int start_connecting(const sockaddr* to);
  [[nodiscard]] int start_reading();
  [[nodiscard]] int write_later(std::string bytes, size_t offset);

  Handle handle_;
};

}  // namespace pset
