#include "wire/stream.hpp"

#include <netinet/tcp.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include <utility>

#include "base/address.hpp"
#include "wire/socket_address.hpp"
#include "wire/working_set.hpp"

namespace pset {
namespace {

// A fence's window fits, so its frames are mostly read where they lie.
constexpr size_t kReadBufferBytes = 320 << 10;
constexpr size_t kKeptCapacityBytes = 4 << 10;
constexpr int kBacklog = 4096;

struct PendingWrite {
  uv_write_t request;
  std::string bytes;
};

// It is the first call after a poll, and what it fetches arrives while the kernel reads.
void lend_buffer(uv_handle_t* handle, size_t /*suggested*/, uv_buf_t* buffer) {
  constexpr size_t kStreamBytes = 512;
  constexpr size_t kReaderStackBytes = 2 << 10;
  prefetch(handle->data, kStreamBytes);
  prefetch(static_cast<char*>(__builtin_frame_address(0)) - kReaderStackBytes, kReaderStackBytes);
  WorkingSet::fetch(handle->loop);

  // Left uninitialized, so that only the pages that reads reach take memory.
  thread_local const auto storage = std::make_unique_for_overwrite<char[]>(kReadBufferBytes);
  *buffer = uv_buf_init(storage.get(), kReadBufferBytes);
}

}  // namespace

void recycle(std::string& buffer) {
  if (buffer.capacity() > kKeptCapacityBytes) std::string().swap(buffer);
  buffer.clear();
}

void HandleCloser::operator()(uv_any_handle* handle) const {
  handle->handle.data = nullptr;
  uv_close(&handle->handle,
           [](uv_handle_t* closed) { delete reinterpret_cast<uv_any_handle*>(closed); });
}

Result<Handle> listen_tcp(uv_loop_t* loop, Address address, void* data,
                          uv_connection_cb on_connection) {
  Handle listener = make_handle(loop, data, uv_tcp_init);
  int error = uv_tcp_bind(&listener->tcp, generic(to_socket_address(address)), 0);
  if (error == 0) error = uv_listen(&listener->stream, kBacklog, on_connection);
  if (error == 0) return listener;
  if (error == UV_EADDRNOTAVAIL) {
    return fail(PSET_BAD_ARGUMENT, "cannot listen on {}: it is not an address of this machine",
                to_string(address));
  }
  return fail(PSET_SYSTEM_ERROR, "cannot listen on {}: {}", to_string(address), uv_strerror(error));
}

void set_tcp_option(int socket, int option, int value) {
  ::setsockopt(socket, IPPROTO_TCP, option, &value, sizeof value);
}

int descriptor_of(const Handle& handle) {
  uv_os_fd_t number = -1;
  uv_fileno(&handle->handle, &number);
  return number;
}

int Stream::accept(uv_stream_t* listener) {
  handle_ = listener->type == UV_TCP ? make_handle(listener->loop, this, uv_tcp_init)
                                     : make_handle(listener->loop, this, uv_pipe_init, 0);
  const int error = uv_accept(listener, &handle_->stream);
  return error != 0 ? error : start_reading();
}

int Stream::open_socket(uv_loop_t* loop, int family) {
  handle_ = make_handle(loop, this, uv_tcp_init);
  const int socket = ::socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (socket < 0) return uv_translate_sys_error(errno);
  const int error = uv_tcp_open(&handle_->tcp, socket);
  if (error != 0) ::close(socket);
  return error;
}

int Stream::connect(uv_loop_t* loop, const sockaddr_in6& to) {
  const int error = open_socket(loop, AF_INET6);
  return error != 0 ? error : start_connecting(generic(to));
}

int Stream::connect(uv_loop_t* loop, Address from, Address to, int segment_bytes) {
  if (const int error = open_socket(loop, AF_INET); error != 0) return error;
  const int socket = descriptor();
  if (segment_bytes != 0) set_tcp_option(socket, TCP_MAXSEG, segment_bytes);
  // Leaves the choice of a port to connect(), which can give one port to many destinations.
  const int on = 1;
  ::setsockopt(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &on, sizeof on);
  const sockaddr_in source = to_socket_address(make_address(ip_of(from), 0));
  if (const int error = uv_tcp_bind(&handle_->tcp, generic(source), 0); error != 0) return error;
  return start_connecting(generic(to_socket_address(to)));
}

int Stream::start_connecting(const sockaddr* to) {
  const auto connected = [](uv_connect_t* request, int status) {
    const std::unique_ptr<uv_connect_t> owner(request);
    auto* stream = static_cast<Stream*>(request->handle->data);
    if (stream == nullptr) return;
    if (status == 0) status = stream->start_reading();
    status == 0 ? stream->on_connected() : stream->on_error(status);
  };
  auto* request = new uv_connect_t;
  const int error = uv_tcp_connect(request, &handle_->tcp, to, connected);
  if (error != 0) delete request;
  return error;
}

int Stream::start_reading() {
  return uv_read_start(&handle_->stream, lend_buffer,
                       [](uv_stream_t* handle, ssize_t count, const uv_buf_t* buffer) {
                         auto* stream = static_cast<Stream*>(handle->data);
                         if (count > 0)
                           stream->on_bytes({buffer->base, static_cast<size_t>(count)});
                         if (count < 0) stream->on_error(static_cast<int>(count));
                       });
}

int Stream::write(std::string& bytes) {
  const uv_buf_t buffer = uv_buf_init(bytes.data(), bytes.size());
  int result = uv_try_write(&handle_->stream, &buffer, 1);
  if (result == UV_EAGAIN) result = 0;
  if (result >= 0 && result < std::ssize(bytes))
    return write_later(std::exchange(bytes, {}), result);
  recycle(bytes);
  return std::min(result, 0);
}

// What these two calls leave, for whatever cause, goes the usual way, which also finds the error.
int Stream::write(std::string& bytes, FileRange rest) {
  if (unwritten_bytes() == 0) {
    bytes.erase(0, std::max(::send(descriptor(), bytes.data(), bytes.size(), MSG_MORE), ssize_t{}));
    if (bytes.empty()) {
      rest.size -=
          std::max(::sendfile(descriptor(), rest.file, &rest.offset, rest.size), ssize_t{});
    }
    if (rest.size == 0) return 0;
  }
  return rest.append_to(bytes) ? write(bytes) : UV_EIO;
}

int Stream::write_later(std::string bytes, size_t offset) {
  const auto written = [](uv_write_t* request, int status) {
    const std::unique_ptr<PendingWrite> owner(static_cast<PendingWrite*>(request->data));
    auto* stream = static_cast<Stream*>(request->handle->data);
    if (stream != nullptr && status != 0) stream->on_error(status);
  };
  auto* pending = new PendingWrite{.bytes = std::move(bytes)};
  pending->request.data = pending;
  const uv_buf_t rest = uv_buf_init(&pending->bytes[offset], pending->bytes.size() - offset);
  const int error = uv_write(&pending->request, &handle_->stream, &rest, 1, written);
  if (error != 0) delete pending;
  return error;
}

void Stream::reset_on_close() {
  const linger none{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(descriptor(), SOL_SOCKET, SO_LINGER, &none, sizeof none);
}

Address Stream::remote() const {
  sockaddr_in address{};
  int size = sizeof address;
  uv_tcp_getpeername(&handle_->tcp, reinterpret_cast<sockaddr*>(&address), &size);
  return make_address(ntohl(address.sin_addr.s_addr), ntohs(address.sin_port));
}

size_t Stream::unwritten_bytes() const {
  return handle_ ? uv_stream_get_write_queue_size(&handle_->stream) : 0;
}

}  // namespace pset
