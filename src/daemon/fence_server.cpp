#include "daemon/fence_server.hpp"

#include <sys/socket.h>

#include <algorithm>

#include "fence/parcel.hpp"
#include "local/admin.hpp"
#include "local/unix_socket.hpp"

namespace pset {
namespace {

// Out of descriptors, the listener stays readable, so it rests for this long.
constexpr Duration kListenerRest = std::chrono::milliseconds(100);

// The launcher maps the same file. The daemon doesn't: a page fault costs more than a copy.
class FileStore final : public fence::Store {
 public:
  explicit FileStore(Descriptor file) : file_(std::move(file)) {}

  Result<> append(std::string_view bytes) override {
    if (::write(file_.get(), bytes.data(), bytes.size()) == std::ssize(bytes)) return {};
    return fail_errno("keep a fence's result");
  }

  Result<> read(uint32_t offset, uint32_t size, std::string& out) const override {
    out.resize(out.size() + size);
    if (::pread(file_.get(), &out[out.size() - size], size, offset) == size) return {};
    return fail_errno("read a fence's result");
  }

  [[nodiscard]] const Descriptor& file() const { return file_; }

 private:
  Descriptor file_;
};

}  // namespace

FenceServer::FenceServer(uv_loop_t* loop, const Node& node) : loop_(loop), node_(node) {}

void FenceServer::listen(Descriptor listener) {
  listening_.reset();
  listener_ = std::move(listener);
  listen_at_ = Time();
}

bool FenceServer::receive(Time now, Address from, std::string_view body) {
  const std::optional<fence::Packet> packet = fence::read_packet(body);
  if (packet) machine_.receive(now, from, *packet);
  return packet.has_value();
}

void FenceServer::step(Time now, Transport& transport) {
  watch_listener(now);
  for (const fence::ClientId client : std::exchange(readable_, {})) {
    const auto found = connections_.find(client);
    if (found == connections_.end()) continue;
    if (const Result<> fate = read(client, found->second.socket.get()); !fate) {
      hang_up(client, fate.error());
    }
  }

  const fence::Effects effects = machine_.flush(now);
  for (const fence::Send& send : effects.sends) {
    for (const Address to : send.to) transport.send(now, to, send.body);
  }
  if (!effects.sends.empty()) transport.flush(now);
  for (const fence::Delivery& delivery : effects.deliveries) deliver(delivery);
}

// ---- Launchers ----

void FenceServer::watch_listener(Time now) {
  if (listen_at_ == kNever) return;
  listening_.reset();
  if (now < listen_at_) return;
  listen_at_ = kNever;
  listening_.emplace(loop_, listener_.get(), [this] { accept(); });
}

void FenceServer::accept() {
  Descriptor socket(::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket) listen_at_ = current_time() + kListenerRest;
  if (!socket || !same_user_peer(socket.get())) return;
  const fence::ClientId client = last_client_ = last_client_.next();
  Connection& connection = connections_[client];
  connection.socket = std::move(socket);
  connection.watch.emplace(loop_, connection.socket.get(),
                           [this, client] { readable_.push_back(client); });
  readable_.push_back(client);
}

Result<> FenceServer::read(fence::ClientId client, int socket) {
  return fence::receive_parcel(socket).and_then([&](const std::optional<fence::Parcel>& parcel) {
    if (!parcel) return Result<>();
    return fence::unwrap(*parcel).and_then(decode<fence::Give>).map([&](fence::Give give) {
      machine_.give(client, std::move(give));
    });
  });
}

void FenceServer::deliver(const fence::Delivery& delivery) {
  const auto found = connections_.find(delivery.to);
  if (found == connections_.end()) return;
  const Result<> sent = delivery.result.and_then([&](const std::shared_ptr<fence::Store>& store) {
    return fence::send_parcel(found->second.socket.get(), delivery.number,
                              static_cast<const FileStore&>(*store).file());
  });
  if (!sent) hang_up(delivery.to, sent.error());
}

// If the reason can't be sent, the client calls again.
void FenceServer::hang_up(fence::ClientId client, const Error& error) {
  std::ignore =
      fence::wrap(fence::kFailureLabel, encode(admin::Failure{error.status, error.message}))
          .and_then([&](const fence::Parcel& parcel) {
            return fence::send_parcel(connections_.at(client).socket.get(), parcel.label,
                                      parcel.file);
          });
  connections_.erase(client);
  machine_.closed(client);
}

// ---- What the machine asks ----

bool FenceServer::is_superseded(const SetName& set) const {
  const View& view = node_.directory().view();
  const Version last = view.last_version(set.name);
  return last > set.version || (last == set.version && !view.find(set.name));
}

Result<std::optional<fence::Place>> FenceServer::place_in(const SetName& set) const {
  const SetPointer current = node_.directory().view().find(set.name);
  const std::optional<NodeId> self = node_.self();
  if (!current || current->id != set || !self) return std::nullopt;
  const std::vector<NodeId> nodes = fence::nodes_of(*current, node_.directory());
  if (!std::ranges::binary_search(nodes, *self)) {
    return fail(PSET_BAD_ARGUMENT, "this node has no member of {}@{}", set.name, set.version.value);
  }
  return fence::place_among(nodes, *self, node_.roster());
}

Result<std::shared_ptr<fence::Store>> FenceServer::new_store() {
  return fence::wrap(0, {}).map([](fence::Parcel empty) -> std::shared_ptr<fence::Store> {
    return std::make_shared<FileStore>(std::move(empty.file));
  });
}

}  // namespace pset
