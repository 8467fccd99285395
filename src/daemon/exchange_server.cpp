#include "daemon/exchange_server.hpp"

#include <poll.h>

#include <algorithm>

#include "local/unix_socket.hpp"

namespace pset {
namespace {

constexpr size_t kMaxExchanges = 256;
constexpr Duration kTransferTime = std::chrono::seconds(10);  // for the request, and for the reply

}  // namespace

class ExchangeServer::Exchange final : private Stream {
 public:
  Exchange(ExchangeId id, const Protocol& protocol, uv_stream_t* listener)
      : id_(id), protocol_(protocol) {
    if (accept(listener) != 0 || (listener->type != UV_TCP && !same_user_peer(descriptor())))
      close();
  }

  void reply(std::string bytes) {
    if (closed()) return;
    phase_ = Phase::kReplying;
    deadline_ = current_time() + kTransferTime;
    if (write(bytes) != 0 || unwritten_bytes() == 0) close();
  }

  [[nodiscard]] bool has_hung_up() const {
    if (closed()) return true;
    pollfd watched{.fd = descriptor()};
    return ::poll(&watched, 1, 0) > 0;
  }

  [[nodiscard]] bool reading() const { return phase_ == Phase::kReading; }
  [[nodiscard]] Time deadline() const { return deadline_; }
  [[nodiscard]] bool finished(Time now) const {
    return closed() || now >= deadline_ || (phase_ == Phase::kReplying && unwritten_bytes() == 0);
  }

 private:
  enum class Phase : uint8_t { kReading, kWaiting, kReplying };

  void on_bytes(std::string_view bytes) override {
    if (!reading()) return;
    if (request_.size() + bytes.size() > protocol_.max_request_bytes) return close();
    request_ += bytes;
    const std::string& terminator = protocol_.terminator;
    if (!terminator.empty() && request_.find(terminator) != std::string::npos) deliver();
  }

  void on_error(int error) override {
    if (error != UV_EOF) return close();
    if (reading()) deliver();
  }

  void deliver() {
    phase_ = Phase::kWaiting;
    deadline_ = kNever;
    protocol_.on_request(id_, std::exchange(request_, {}));
  }

  ExchangeId id_;
  const Protocol& protocol_;
  Phase phase_ = Phase::kReading;
  Time deadline_ = current_time() + kTransferTime;
  std::string request_;
};

ExchangeServer::ExchangeServer(uv_loop_t* loop, Protocol protocol)
    : loop_(loop), protocol_(std::move(protocol)) {}

ExchangeServer::~ExchangeServer() = default;

void ExchangeServer::listen(Descriptor listener) {
  listener_ = make_handle(loop_, this, uv_pipe_init, 0);
  PSET_ASSERT(uv_pipe_open(&listener_->pipe, listener.release()) == 0);
  PSET_ASSERT(uv_listen(&listener_->stream, SOMAXCONN, on_connection) == 0);
}

Result<> ExchangeServer::listen_on(Address address) {
  return listen_tcp(loop_, address, this, on_connection).map([&](Handle listener) {
    listener_ = std::move(listener);
  });
}

void ExchangeServer::on_connection(uv_stream_t* listener, int status) {
  if (status != 0) return;
  auto& server = *static_cast<ExchangeServer*>(listener->data);
  auto& exchanges = server.exchanges_;
  const ExchangeId id = server.last_id_ = server.last_id_.next();
  exchanges.emplace(id, std::make_unique<Exchange>(id, server.protocol_, listener));
  // The oldest that has not yet said what it wants makes room; at worst, that is the newcomer.
  if (exchanges.size() > kMaxExchanges) {
    exchanges.erase(
        std::ranges::find_if(exchanges, [](const auto& each) { return each.second->reading(); }));
  }
}

void ExchangeServer::reply(ExchangeId id, std::string bytes) {
  const auto found = exchanges_.find(id);
  if (found != exchanges_.end()) found->second->reply(std::move(bytes));
}

bool ExchangeServer::has_hung_up(ExchangeId id) const {
  const auto found = exchanges_.find(id);
  return found == exchanges_.end() || found->second->has_hung_up();
}

void ExchangeServer::tick(Time now) {
  std::erase_if(exchanges_, [&](const auto& each) { return each.second->finished(now); });
}

Time ExchangeServer::deadline() const {
  Time earliest = kNever;
  for (const auto& [id, exchange] : exchanges_) earliest = std::min(earliest, exchange->deadline());
  return earliest;
}

}  // namespace pset
