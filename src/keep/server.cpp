#include "keep/server.hpp"

#include <poll.h>

#include "base/overloaded.hpp"
#include "keep/folder.hpp"

namespace pset::keep {

Server::Server(const Identity& identity, Descriptor listener, Store& store, WorldHandler handler)
    : identity_(identity),
      listener_(std::move(listener)),
      store_(store),
      handler_(std::move(handler)) {}

Result<> Server::start() {
  if (threads_.stop_descriptor() < 0) return fail_errno("make an event descriptor");
  threads_.spawn([this] { accept_calls(); });
  return {};
}

void Server::accept_calls() {
  while (true) {
    std::vector<pollfd> watched{{threads_.stop_descriptor(), POLLIN}, {listener_.get(), POLLIN}};
    for (const Link& link : unproven_) watched.push_back({link.descriptor(), POLLIN});
    poll(watched.data(), watched.size(), -1);
    if (watched[0].revents != 0) return;
    auto polled = watched.begin() + 2;
    for (auto caller = unproven_.begin(); caller != unproven_.end(); ++polled) {
      const Result<bool> proven = polled->revents != 0 ? caller->greet() : false;
      if (proven == true)
        threads_.spawn([this, link = std::move(*caller)]() mutable {
          Link own = std::move(link);  // so it closes before this thread is reaped
          serve(own);
        });
      caller = proven == false ? std::next(caller) : unproven_.erase(caller);
    }
    if (watched[1].revents == 0) continue;
    if (Descriptor socket = accept_from(listener_)) {
      admit(std::move(socket));
    } else if (errno != EAGAIN && !threads_.pause()) {  // out of descriptors
      return;
    }
  }
}

void Server::admit(Descriptor socket) {
  if (unproven_.size() == kMostUnproven) {
    const auto silent = std::ranges::find(unproven_, Address(), &Link::peer);
    unproven_.erase(silent == unproven_.end() ? unproven_.begin() : silent);
  }
  unproven_.push_back(Link::accept(identity_, std::move(socket), threads_.stop_descriptor()));
}

void Server::serve(Link& link) {
  const Result<Request> request = link.receive_as<Request>();
  if (!request) return;
  std::visit(
      Overloaded{[&](const Get& get) { give(link, get.part); },
                 [&](const Share& share) {
                   if (is_damage(share_folder(link, store_.path_of(share.part), share)))
                     store_.set_checksum(share.part, std::nullopt);
                 },
                 [&](const List& list) {
                   for_each_number(list.verify, [&](uint32_t rank) { verify({list.id, rank}); });
                   const Version started = store_.started();  // first: it vouches for the commit
                   std::ignore = link.send(encode(
                       Held{store_.ranks_of(list.id), leaving_, store_.committed(), started}));
                 },
                 [&](const auto& /*other*/) { handler_(link, *request); }},
      *request);
}

void Server::verify(const Part& part) {
  const std::optional<Checksum> known = store_.find(part).checksum;
  if (!known) return;
  const Result<Checksum> found = checksum_folder(store_.path_of(part));
  if (found ? *found != known : is_damage(found.error())) store_.set_checksum(part, std::nullopt);
}

void Server::give(Link& link, const Part& part) {
  const Store::Entry entry = store_.find(part);
  if (!link.send(encode(Offer{entry.checksum.has_value(), entry.roles})) || !entry.checksum) return;
  store_.note_peer(part, link.peer());
  const Result<Checksum> sent = send_folder(link, store_.path_of(part), entry.checksum);
  if (!sent && is_damage(sent.error())) store_.set_checksum(part, std::nullopt);
}

}  // namespace pset::keep
