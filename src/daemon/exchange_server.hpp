// Serves connections that each carry one request and one reply: the admin socket, and metrics.
#pragma once

#include <functional>
#include <map>

#include "base/descriptor.hpp"
#include "wire/stream.hpp"

namespace pset {

using ExchangeId = Tagged<struct ExchangeTag, uint64_t>;

class ExchangeServer {
 public:
  struct Protocol {
    size_t max_request_bytes = 0;
    std::string terminator;  // empty if a request ends with its stream
    // The reply may be given during the call, or at any later time.
    std::function<void(ExchangeId, std::string_view request)> on_request;
  };

  ExchangeServer(uv_loop_t* loop, Protocol protocol);
  ~ExchangeServer();

  // Each takes the place of any earlier listener. The first takes a Unix socket that is listening,
  // and serves only this process's user.
  void listen(Descriptor listener);
  [[nodiscard]] Result<> listen_on(Address address);

  // Does nothing if the caller has gone.
  void reply(ExchangeId id, std::string bytes);
  // For a Unix socket, where that can be told from the end of the request.
  [[nodiscard]] bool has_hung_up(ExchangeId id) const;
  // Closes connections that are finished, or too slow. Call it before each poll.
  void tick(Time now);
  [[nodiscard]] Time deadline() const;

 private:
  class Exchange;

  static void on_connection(uv_stream_t* listener, int status);

  uv_loop_t* loop_;
  Protocol protocol_;
  Handle listener_;
  ExchangeId last_id_;
  std::map<ExchangeId, std::unique_ptr<Exchange>> exchanges_;
};

}  // namespace pset
