// What a witness tells the coordinator of another node's kernel.
#pragma once

#include <optional>
#include <vector>

#include "base/codec.hpp"

namespace pset {

// A verdict needs so many, or all that there are.
constexpr uint32_t kWitnesses = 3;
// A verdict without the ARP wait needs so many whose watches are *direct*: no pending ARP request
// can have hidden the node from them at any time. Either they have asked on a proved side path
// throughout, or the node's kernel has refused their probes at both ends.
constexpr uint32_t kDirectWitnesses = 2;

// The node was still silent after a routine beat had reached the witness.
struct Sample {
  Term term;
  Duration started{};   // the beat's, by its coordinator's clock
  Duration watched{};   // from the watch's first contact with a coordinator to this beat
  bool direct = false;  // the watch has been so from its first word until now
  bool close = false;   // the beat accused the node, so the sample had its full number of probes

  [[nodiscard]] bool valid() const {
    constexpr Duration kLongest = std::chrono::years(100);
    return started >= Duration() && started <= kLongest && watched >= Duration() &&
           watched <= kLongest;
  }
  PSET_FIELDS(term, started, watched, direct, close)
};

// A *watch* is one witness's unbroken series of probes that the node has not answered.
struct Testimony {
  NodeId witness;
  NodeId node;
  Duration watch{};              // when it began, by the witness's clock; it serves as a name
  std::optional<Sample> sample;  // none in a watch's first word
  bool ended = false;            // the node has answered
  bool walled = false;  // it tells of no watch, but that the node is behind a firewall: see Walls
  // TCP has yet to try the witness's open link after the ride-through, so no verdict may come.
  bool awaits_retry = false;
  bool hidden = false;   // the node has answered on a side path, so its verdict keeps the ARP wait
  bool flapped = false;  // its daemon has told of a flap, from which ARP may be hiding it

  [[nodiscard]] bool valid() const { return witness.value < kMaxNodes && node.value < kMaxNodes; }
  PSET_FIELDS(witness, node, watch, sample, ended, walled, awaits_retry, hidden, flapped)
};

// Passed up the tree at once. Witnesses repeat themselves, so it may be lost.
struct Testimonies {
  std::vector<Testimony> given;
  uint8_t hops = 0;  // the most links that any of them has crossed

  PSET_FIELDS(given, hops)
};

}  // namespace pset
