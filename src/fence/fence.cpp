#include "fence/fence.hpp"

#include <algorithm>

#include "fence/parts.hpp"

namespace pset::fence {
namespace {

uint32_t size_of(const Chunk& chunk) { return std::min(kChunkBytes, chunk.total - chunk.offset); }

}  // namespace

Fence::Fence(Time now, FenceId id, const Place& place, std::string_view bytes,
             std::shared_ptr<Store> store, DigestOf digest_of)
    : id_(id),
      place_(place),
      gathering_(now, write_part({place.self, bytes}), place.children.size()),
      store_(std::move(store)),
      digest_of_(std::move(digest_of)),
      to_children_(place.children.size()) {}

Result<> Fence::receive(Time now, Address from, const Packet& packet) {
  const auto* chunk = std::get_if<Chunk>(&packet.header.about);
  const auto* ack = std::get_if<Ack>(&packet.header.about);
  if (from == place_.parent) {
    if (chunk != nullptr) return take_result(now, *chunk, packet.bytes, packet.digest);
    up_.acknowledge(*ack);
  }
  const std::optional<size_t> child = child_at(from);
  if (child && chunk != nullptr) gathering_.receive(now, *child, *chunk, packet.bytes);
  if (child && ack != nullptr) to_children_[*child].acknowledge(*ack);
  return {};
}

void Fence::catch_up(Time now, const EarlyStream& stream) {
  const std::optional<size_t> child = child_at(stream.from);
  if (!child) return;
  if (!stream.bytes) return gathering_.ask(now, *child);
  gathering_.receive(now, *child, {static_cast<uint32_t>(stream.bytes->size())}, *stream.bytes);
}

std::optional<size_t> Fence::child_at(Address address) const {
  const auto found = std::ranges::find(place_.children, address);
  if (found == place_.children.end()) return std::nullopt;
  return found - place_.children.begin();
}

Result<> Fence::take_result(Time now, const Chunk& chunk, std::string_view bytes,
                            const Digest& digest) {
  if (!down_.accept(now, chunk, bytes.size())) return {};
  digests_.push_back(digest);
  return store_->append(bytes);
}

Result<> Fence::flush(Time now, Step& step) {
  acknowledge(now, step);
  // What is here goes down before the root takes more, or it would fill its store first.
  send_down(step);
  return send_up(now, step).map([&] { send_down(step); });
}

void Fence::acknowledge(Time now, Step& step) {
  const auto send = [&](Address to, std::optional<Ack> ack) {
    if (ack) step.sends.push_back({to, begin_packet({id_, *ack})});
  };
  for (size_t child = 0; child < place_.children.size(); ++child) {
    send(place_.children[child], gathering_.take_ack(now, child));
  }
  if (place_.parent) send(*place_.parent, down_.take_ack(now));
}

void Fence::confirm_result(Step& step) {
  if (!place_.parent || !result() || std::exchange(confirmed_, true)) return;
  step.sends.push_back({*place_.parent, begin_packet({id_, Ack{down_.extent().have}})});
}

// The root is its own parent.
Result<> Fence::send_up(Time now, Step& step) {
  const Extent stream = gathering_.extent();
  while (step.allowance > 0) {
    const std::optional<uint32_t> offset = up_.next(stream);
    if (!offset) break;
    const Chunk chunk{stream.total.value_or(0), *offset};
    std::string body = begin_packet({id_, chunk});
    gathering_.read(chunk.offset, size_of(chunk), body);
    up_.sent_next();
    step.allowance -= size_of(chunk);
    if (place_.parent) {
      step.sends.push_back({*place_.parent, std::move(body)});
      down_.expect(now + kAskAgainAfter);
    } else {
      const auto bytes = std::string_view(body).substr(body.size() - size_of(chunk));
      if (Result<> taken = take_result(now, chunk, bytes, digest_of_(body)); !taken) return taken;
      up_.acknowledge({down_.extent().have});
    }
  }
  return {};
}

// The child that is furthest behind goes first.
void Fence::send_down(Step& step) {
  while (step.allowance > 0) {
    const std::optional<uint32_t> offset = next_down();
    if (!offset) break;
    const Chunk chunk{down_.extent().total.value_or(0), *offset};
    const Slice slice{store_, chunk.offset, size_of(chunk), digests_[chunk.offset / kChunkBytes]};
    for (size_t child = 0; child < to_children_.size(); ++child) {
      if (to_children_[child].next(down_.extent()) != offset) continue;
      to_children_[child].sent_next();
      step.sends.push_back({place_.children[child], begin_packet({id_, chunk}), slice});
      step.allowance -= slice.size;
    }
  }
}

std::optional<uint32_t> Fence::next_down() const {
  std::optional<uint32_t> lowest;
  for (const Outflow& flow : to_children_) {
    const std::optional<uint32_t> offset = flow.next(down_.extent());
    if (offset && (!lowest || offset < lowest)) lowest = offset;
  }
  return lowest;
}

Time Fence::deadline() const {
  if (up_.next(gathering_.extent()) || next_down()) return Time();
  return std::min(gathering_.deadline(), place_.parent ? down_.deadline() : kNever);
}

bool Fence::owes_result() const {
  const Extent& whole = down_.extent();
  return whole.complete() && std::ranges::any_of(to_children_, [&](const Outflow& child) {
           return child.acknowledged() < whole.have;
         });
}

std::shared_ptr<Store> Fence::result() const {
  return down_.extent().complete() && !too_large() ? store_ : nullptr;
}

}  // namespace pset::fence
