#include "agent/grpc.hpp"

#include <array>

namespace pset::bench {
namespace {

constexpr char kUncompressed = 0;  // the byte before each message's length

template <class T>
T http2(T result) {
  if (result < 0) throw std::runtime_error(nghttp2_strerror(static_cast<int>(result)));
  return result;
}

nghttp2_nv header(std::string_view name, std::string_view value) {
  const auto bytes = [](std::string_view text) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));
  };
  return {bytes(name), bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

}  // namespace

GrpcChannel::GrpcChannel(const Endpoint& server) : socket_(server) {
  nghttp2_session_callbacks* callbacks = nullptr;
  http2(nghttp2_session_callbacks_new(&callbacks));
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, on_data);
  nghttp2_session_callbacks_set_on_header_callback(callbacks, on_header);
  nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, on_close);
  // The server pings after every request, to size its window, unless a ping is still unanswered.
  nghttp2_option* options = nullptr;
  http2(nghttp2_option_new(&options));
  nghttp2_option_set_no_auto_ping_ack(options, 1);

  nghttp2_session* session = nullptr;
  const int made = nghttp2_session_client_new2(&session, callbacks, this, options);
  nghttp2_option_del(options);
  nghttp2_session_callbacks_del(callbacks);
  http2(made);
  session_.reset(session);
  http2(nghttp2_submit_settings(session, NGHTTP2_FLAG_NONE, nullptr, 0));
  flush();
  receive();
}

GrpcChannel::CallId GrpcChannel::start(std::string_view method, std::string_view request,
                                       Replies replies) {
  const std::array headers{header(":method", "POST"), header(":scheme", "http"),
                           header(":path", method), header(":authority", "etcd"),
                           header("content-type", "application/grpc")};
  const nghttp2_data_provider body{.read_callback = on_send};
  const CallId id = http2(nghttp2_submit_request(session_.get(), nullptr, headers.data(),
                                                 headers.size(), &body, nullptr));
  calls_.emplace(id, Call{replies, kUncompressed + make_frame(request)});
  flush();
  return id;
}

std::string GrpcChannel::reply(CallId id) {
  Call& call = calls_.at(id);
  for (;; receive()) {
    if (std::optional<std::string> message = take_frame(call.received, sizeof kUncompressed)) {
      if (call.replies == Replies::kOne) calls_.erase(id);
      return std::move(*message);
    }
    if (call.closed) throw Refused("refused: " + calls_.extract(id).mapped().complaint);
  }
}

bool GrpcChannel::answered_within(CallId id, std::chrono::milliseconds patience) {
  const Call& call = calls_.at(id);
  while (call.received.empty() && socket_.readable_within(patience)) receive();
  return !calls_.extract(id).mapped().received.empty();
}

GrpcChannel::Call* GrpcChannel::find(void* channel, CallId id) {
  auto& calls = static_cast<GrpcChannel*>(channel)->calls_;
  const auto found = calls.find(id);
  return found == calls.end() ? nullptr : &found->second;
}

ssize_t GrpcChannel::on_send(nghttp2_session* /*session*/, CallId id, uint8_t* buffer, size_t room,
                             uint32_t* flags, nghttp2_data_source* /*source*/, void* channel) {
  Call* call = find(channel, id);
  if (call == nullptr) return NGHTTP2_ERR_TEMPORAL_CALLBACK_FAILURE;
  const size_t count = call->unsent.copy(reinterpret_cast<char*>(buffer), room);
  if (call->unsent.erase(0, count).empty()) {
    *flags |= NGHTTP2_DATA_FLAG_EOF;
    if (call->replies == Replies::kMany) *flags |= NGHTTP2_DATA_FLAG_NO_END_STREAM;
  }
  return static_cast<ssize_t>(count);
}

int GrpcChannel::on_data(nghttp2_session* /*session*/, uint8_t /*flags*/, CallId id,
                         const uint8_t* data, size_t count, void* channel) {
  if (Call* call = find(channel, id)) call->received.append(data, data + count);
  return 0;
}

int GrpcChannel::on_header(nghttp2_session* /*session*/, const nghttp2_frame* frame,
                           const uint8_t* name, size_t name_length, const uint8_t* value,
                           size_t value_length, uint8_t /*flags*/, void* channel) {
  if (std::string_view(reinterpret_cast<const char*>(name), name_length) != "grpc-message")
    return 0;
  if (Call* call = find(channel, frame->hd.stream_id))
    call->complaint.assign(value, value + value_length);
  return 0;
}

int GrpcChannel::on_close(nghttp2_session* /*session*/, CallId id, uint32_t /*error*/,
                          void* channel) {
  if (Call* call = find(channel, id)) call->closed = true;
  return 0;
}

// All pending frames go out in one system call.
void GrpcChannel::flush() {
  std::string bytes;
  const uint8_t* data = nullptr;
  while (const ssize_t count = http2(nghttp2_session_mem_send(session_.get(), &data))) {
    bytes.append(data, data + count);
  }
  socket_.send(bytes);
}

void GrpcChannel::receive() {
  std::string bytes;
  socket_.receive(bytes);
  http2(nghttp2_session_mem_recv(session_.get(), reinterpret_cast<const uint8_t*>(bytes.data()),
                                 bytes.size()));
  flush();
}

}  // namespace pset::bench
