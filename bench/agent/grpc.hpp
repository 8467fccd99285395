// As much of a gRPC client as etcd needs: calls that send one message, on one connection.
#pragma once

#include <nghttp2/nghttp2.h>

#include <map>
#include <memory>

#include "agent/socket.hpp"

namespace pset::bench {

// The server ended a call without a reply, and gave this reason.
struct Refused : std::runtime_error {
  using runtime_error::runtime_error;
};

class GrpcChannel {
 public:
  using CallId = int32_t;
  enum class Replies { kOne, kMany };

  explicit GrpcChannel(const Endpoint& server);
  GrpcChannel(const GrpcChannel&) = delete;
  GrpcChannel& operator=(const GrpcChannel&) = delete;

  [[nodiscard]] CallId start(std::string_view method, std::string_view request,
                             Replies replies = Replies::kOne);
  // The call's next reply. May throw Refused.
  [[nodiscard]] std::string reply(CallId id);
  // Whether a reply came before the connection had been quiet for that long. Forgets the call.
  [[nodiscard]] bool answered_within(CallId id, std::chrono::milliseconds patience);

 private:
  struct Call {
    Replies replies;
    std::string unsent;
    std::string received;
    std::string complaint;
    bool closed = false;
  };

  static ssize_t on_send(nghttp2_session*, CallId, uint8_t*, size_t, uint32_t*,
                         nghttp2_data_source*, void*);
  static int on_data(nghttp2_session*, uint8_t, CallId, const uint8_t*, size_t, void*);
  static int on_header(nghttp2_session*, const nghttp2_frame*, const uint8_t*, size_t,
                       const uint8_t*, size_t, uint8_t, void*);
  static int on_close(nghttp2_session*, CallId, uint32_t, void*);
  static Call* find(void* channel, CallId id);

  void flush();
  void receive();

  Socket socket_;
  std::unique_ptr<nghttp2_session, void (*)(nghttp2_session*)> session_{nullptr,
                                                                        nghttp2_session_del};
  std::map<CallId, Call> calls_;
};

}  // namespace pset::bench
