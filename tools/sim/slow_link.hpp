// A machine's way out when it has a rate. Long messages go piece by piece, to each peer in turn,
// and short ones pass them, as in psetd's Pacer.
#pragma once

#include <deque>
#include <functional>
#include <list>

#include "overlay/message.hpp"
#include "sim/network.hpp"

namespace pset::sim {

class SlowLink {
 public:
  struct Carrier {
    std::function<void(Machine, Topic)> piece;      // one that is not the last
    std::function<void(Machine, Message)> message;  // when its last piece has left
  };

  SlowLink(Timeline& timeline, Carrier carrier)
      : timeline_(timeline), carrier_(std::move(carrier)), alarm_(timeline, [this] { step(); }) {}

  // In bytes a second; 0 for no limit.
  void set_rate(size_t rate) { rate_ = rate; }
  void send(Machine peer, Message message);
  // The daemon has gone.
  void clear() { routes_.clear(); }
  // Of the messages that have had to wait.
  [[nodiscard]] size_t bytes() const { return bytes_; }

 private:
  struct Load {
    Topic topic;
    Message message;
    size_t bytes_left;
  };
  struct Route {
    Machine peer;
    std::deque<Load> loads;
  };

  [[nodiscard]] size_t piece_bytes() const;
  void step();

  Timeline& timeline_;
  Carrier carrier_;
  Alarm alarm_;
  size_t rate_ = 0;
  size_t bytes_ = 0;
  std::list<Route> routes_;  // whose turn is next comes first
};

}  // namespace pset::sim
