#include "local/supervision.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <array>

namespace pset::supervision {

const WorldNews* Notice::find(std::string_view name) const {
  const auto name_of = [](const WorldNews& news) -> std::string_view { return news.terms.set; };
  const auto found = std::ranges::lower_bound(worlds, name, {}, name_of);
  return found != worlds.end() && found->terms.set == name ? &*found : nullptr;
}

const WorldState& Notice::state_of(std::string_view name) const {
  const WorldNews* news = find(name);
  return news != nullptr ? news->state : world;
}

std::optional<std::string> Channel::receive() {
  std::array<char, 4096> bytes{};
  ssize_t size = 0;
  while ((size = ::recv(socket_.get(), bytes.data(), bytes.size(), 0)) > 0)
    received_.append(bytes.data(), size);
  hung_up_ = size == 0 || errno != EAGAIN;
  std::optional<std::string> newest;
  std::string_view frames = received_;
  while (const auto frame = take_frame(frames)) newest = *frame;
  received_.erase(0, received_.size() - frames.size());
  return newest;
}

bool Channel::send_frame(std::string frame) {
  if (!flush()) return false;
  if (frame != last_) unsent_ = last_ = std::move(frame);
  return flush();
}

bool Channel::flush() {
  if (unsent_.empty()) return true;
  const ssize_t size = ::send(socket_.get(), unsent_.data(), unsent_.size(), MSG_NOSIGNAL);
  if (size > 0) unsent_.erase(0, size);
  return unsent_.empty();
}

}  // namespace pset::supervision
