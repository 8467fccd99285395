#include "keep/server.hpp"

#include <poll.h>

#include "base/overloaded.hpp"
#include "keep/folder.hpp"

namespace pset::keep {
namespace {

void verify(Store& store, const Part& part) {
  const std::optional<Checksum> known = store.find(part).checksum;
  if (!known) return;
  const Result<Checksum> found = checksum_folder(store.path_of(part));
  if (found ? *found != known : is_damage(found.error())) store.set_checksum(part, std::nullopt);
}

void give(Link& link, Store* store, const Part& part) {
  const Store::Entry entry = store ? store->find(part) : Store::Entry();
  const bool is_told =
      link.send(encode(Offer{entry.checksum.has_value(), entry.roles})).has_value();
  if (!is_told || !store || !entry.checksum) return;
  store->note_peer(part, link.peer());
  const Result<Checksum> sent = send_folder(link, store->path_of(part), entry.checksum);
  if (!sent && is_damage(sent.error())) store->set_checksum(part, std::nullopt);
}

}  // namespace

Server::Server(const Identity& identity, Descriptor listener, FindStore find_store,
               WorldHandler handler)
    : identity_(identity),
      listener_(std::move(listener)),
      find_store_(std::move(find_store)),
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
  const Result<Envelope> envelope = link.receive_as<Envelope>();
  if (!envelope) return;
  const std::shared_ptr<Store> store = find_store_(envelope->world);
  std::visit(
      Overloaded{
          [&](const Get& get) { give(link, store.get(), get.part); },
          [&](const Share& share) {
            if (store && is_damage(share_folder(link, store->path_of(share.part), share)))
              store->set_checksum(share.part, std::nullopt);
          },
          [&](const List& asked) { std::ignore = link.send(encode(list(store.get(), asked))); },
          [&](const auto& /*other*/) { handler_(link, *envelope); }},
      envelope->request);
}

Held Server::list(Store* store, const List& asked) const {
  if (!store) return {.leaving = leaving_};
  for_each_number(asked.verify, [&](uint32_t rank) { verify(*store, {asked.id, rank}); });
  if (asked.looks_for_files) {
    for_each_number(store->ranks_of(asked.id), [&](uint32_t rank) {
      store->look_for_files({asked.id, rank});
    });
  }
  const Version started = store->started();  // first: it vouches for the commit
  return {store->ranks_of(asked.id), leaving_ || store->is_leaving(), store->committed(), started};
}

}  // namespace pset::keep
