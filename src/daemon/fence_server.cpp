#include "daemon/fence_server.hpp"

#include <sys/socket.h>

#include <algorithm>

#include "directory/family.hpp"
#include "fence/labelled_file.hpp"
#include "local/admin.hpp"
#include "local/unix_socket.hpp"

namespace pset {
namespace {

// Out of descriptors, the listener stays readable, so it rests for this long.
constexpr Duration kListenerRest = std::chrono::milliseconds(100);

// The launcher maps the same file, and the links send from it. The daemon doesn't map it: a page
// fault costs more than a copy.
class FileStore final : public fence::Store {
 public:
  FileStore(Descriptor file, std::vector<Descriptor>& spent)
      : file_(std::move(file)), spent_(spent) {}
  ~FileStore() override { spent_.push_back(std::move(file_)); }

  Result<> append(std::string_view bytes) override {
    if (::write(file_.get(), bytes.data(), bytes.size()) == std::ssize(bytes)) return {};
    return fail_errno("keep a fence's result");
  }

  [[nodiscard]] const Descriptor& file() const { return file_; }

 private:
  Descriptor file_;
  std::vector<Descriptor>& spent_;
};

const Descriptor& file_of(const fence::Store& store) {
  return static_cast<const FileStore&>(store).file();
}

}  // namespace

FenceServer::FenceServer(uv_loop_t* loop, const Node& node) : loop_(loop), node_(node) {}

void FenceServer::listen(Descriptor listener) {
  listening_.reset();
  listener_ = std::move(listener);
  listen_at_ = Time();
}

bool FenceServer::receive(Time now, Address from, std::string_view body) {
  const std::optional<fence::Packet> packet = fence::read_packet({body, transport_->digest()});
  if (packet) machine_.receive(now, from, *packet);
  return packet.has_value();
}

void FenceServer::step(Time now, Transport& transport) {
  transport_ = &transport;
  watch_listener(now);
  for (const fence::ClientId client : std::exchange(readable_, {})) {
    const auto found = connections_.find(client);
    if (found == connections_.end()) continue;
    if (const Result<> fate = read(client, found->second.socket.get()); !fate) {
      hang_up(client, fate.error());
    }
  }

  fence::Effects effects = machine_.flush(now);
  send(now, std::move(effects.sends));
  for (const fence::Delivery& delivery : effects.deliveries) {
    deliver(delivery);
    // The news of a repair is still on its way to other nodes.
    if (!delivery.result && now >= free_at_) free_at_ = now + 2 * node_.settings().beat_interval();
  }
  if (now >= free_at_) spent_.clear();
}

Time FenceServer::deadline() const {
  return std::min({machine_.deadline(), listen_at_, spent_.empty() ? kNever : free_at_});
}

// One neighbour after another, so that each wakes once.
void FenceServer::send(Time now, std::vector<fence::Send> sends) {
  if (sends.empty()) return;
  std::ranges::stable_sort(sends, {}, &fence::Send::to);
  for (const auto& [to, body, rest] : sends) {
    if (rest) {
      const FileRange bytes{file_of(*rest->store).get(), rest->offset, rest->size};
      transport_->send(now, to, FileMessage{body, bytes, rest->digest});
    } else {
      transport_->send(now, to, body);
    }
  }
  transport_->flush(now);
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
  return fence::receive_labelled_file(socket).and_then(
      [&](const std::optional<fence::LabelledFile>& labelled) {
        if (!labelled) return Result<>();
        return fence::unwrap(*labelled).and_then(decode<fence::Give>).map([&](fence::Give give) {
          machine_.give(client, std::move(give));
        });
      });
}

void FenceServer::deliver(const fence::Delivery& delivery) {
  const auto found = connections_.find(delivery.to);
  if (found == connections_.end()) return;
  const Result<> sent = delivery.result.and_then([&](const std::shared_ptr<fence::Store>& store) {
    return fence::send_labelled_file(found->second.socket.get(), delivery.number, file_of(*store));
  });
  if (!sent) hang_up(delivery.to, sent.error());
}

// If the reason can't be sent, the client calls again.
void FenceServer::hang_up(fence::ClientId client, const Error& error) {
  std::ignore =
      fence::wrap(fence::kFailureLabel, encode(admin::Failure{error.status, error.message}))
          .and_then([&](const fence::LabelledFile& labelled) {
            return fence::send_labelled_file(connections_.at(client).socket.get(), labelled.label,
                                             labelled.file);
          });
  connections_.erase(client);
  machine_.closed(client);
}

// ---- What the machine asks ----

// The end of a world deletes its set. Its ranks still have their grace, as at the end of a job, and
// need a last fence to get through MPI_Finalize.
bool FenceServer::is_superseded(const SetName& set) const {
  const View& view = node_.directory().view();
  const Version last = view.last_version(set.name);
  if (!view.find(set.name)) return last >= set.version && !(has_ended(set) && find_placed(set));
  return last > set.version && !is_parting(set);
}

bool FenceServer::has_ended(const SetName& set) const {
  const WorldRecord* world = node_.directory().world(set.name);
  return world != nullptr && world->end;
}

FenceServer::Placed* FenceServer::find_placed(const SetName& set) const {
  const auto found = placed_.find(set.name);
  return found != placed_.end() && found->second.set->id == set ? &found->second : nullptr;
}

// Signalled launchers leave as soon as their ranks are through the last barrier, which makes a new
// version. A node that was cut off just then would never get the result, and its ranks would lose
// what they write after MPI_Finalize. So those fences last until the next world has met.
bool FenceServer::is_parting(const SetName& set) const {
  const Directory& directory = node_.directory();
  Placed* placed = find_placed(set);
  if (placed == nullptr || directory.view().meetings(set.name) > 0) return false;
  if (placed->is_parting) return true;
  const Family launchers = family_named(kLaunchersFamily);
  for_each_number(placed->set->members.runs(), [&](uint32_t number) {
    const ProcessId id(number);
    if (directory.processes().departure(id) == Cause::kRejoined)
      placed->is_parting = directory.family_of(id) == launchers;
  });
  return placed->is_parting;
}

Result<std::optional<fence::Place>> FenceServer::place_in(const SetName& set) const {
  const Placed* placed = has_ended(set) ? find_placed(set) : nullptr;
  const SetPointer current = placed ? placed->set : node_.directory().view().find(set.name);
  const std::optional<NodeId> self = node_.self();
  if (!current || current->id != set || !self) return std::nullopt;
  const std::vector<NodeId> nodes =
      fence::nodes_of(current->members, node_.directory().processes());
  if (!std::ranges::binary_search(nodes, *self)) {
    return fail(PSET_BAD_ARGUMENT, "this node has no member of {}@{}", set.name, set.version.value);
  }
  const std::set<std::string_view> in_use = machine_.sets();
  std::erase_if(placed_, [&](const auto& one) { return !in_use.contains(one.first); });
  placed_[set.name] = {current};
  return fence::place_among(nodes, *self, node_.roster());
}

Result<std::shared_ptr<fence::Store>> FenceServer::new_store() {
  return fence::wrap(0, {}).map([&](fence::LabelledFile empty) -> std::shared_ptr<fence::Store> {
    return std::make_shared<FileStore>(std::move(empty.file), spent_);
  });
}

Digest FenceServer::digest_of(std::string_view packet) const {
  return transport_->digester()(packet);
}

// A node without processes needs no repair, and under a hold a silent one gets none.
bool FenceServer::repair_looms(Time now) const {
  const Directory& directory = node_.directory();
  const NodeStatus status = node_.status(now);
  bool late = false;
  status.late.for_each([&](NodeId node) { late = late || directory.has_live_processes(node); });
  return !status.coordinator || (late && !directory.held());
}

}  // namespace pset
