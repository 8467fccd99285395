// bench-phantom DIR NODE FIRST_RANK SLOTS WORLD: holds a launcher's slots, and gives that world's
// fences what its stand-ins would have put. It starts no rank, so real launchers can be in a huge
// job.
#include <poll.h>

#include <array>
#include <cstdio>

#include "addresses.h"
#include "fence/client.hpp"
#include "pset.h"

namespace pset {
namespace {

void must(pset_status status) {
  if (status == PSET_OK) return;
  if (status != PSET_ENDED) fmt::print(stderr, "phantom: {}\n", pset_error_message());
  std::_Exit(status == PSET_ENDED ? 0 : 1);
}

class Phantom {
 public:
  Phantom(std::string dir, int node, int first_rank, int slots, std::string world)
      : dir_(std::move(dir)), world_(std::move(world)), node_(node), slots_(slots) {
    pset_options options{.directory = dir_.c_str(), .role = PSET_ROLE_LAYOUT};
    std::vector<pset_request*> requests(slots);
    const std::string contact = "pset launch --set " + world_;
    pset_use_family("pset launch");
    for (int slot = 0; slot < slots; ++slot) {
      options.rank = first_rank + slot;
      options.contact = slot == 0 ? contact.c_str() : nullptr;
      must(pset_attach_start(&options, PSET_FOREVER, &slots_[slot], &requests[slot]));
    }
    for (pset_request* request : requests) must(pset_finish(request, nullptr));
  }

  void serve_a_world() {
    meet();
    const uint64_t stamp = pset_set_stamp(met_.set);
    fence::Client fences =
        fence::Client::open(dir_, {{world_, Version(pset_set_version(met_.set))}, stamp}).value();
    for (int fence = 0; fence < 2 && fences.give(part(fence, stamp)); ++fence) {
      auto taken = fences.take();
      while (taken && !*taken && wait_while_current(fences.descriptor())) taken = fences.take();
    }
    while (wait_while_current(-1)) continue;
  }

 private:
  void meet() {
    std::vector<pset_request*> requests;
    for (pset_process* slot : slots_) {
      must(pset_rebuild_start(slot, world_.c_str(), PSET_NO_VALUE, 0, PSET_FOREVER,
                              &requests.emplace_back()));
    }
    for (pset_request* request : requests) {
      pset_result_clear(&met_);
      must(pset_finish(request, &met_));
    }
  }

  // As WireUp writes it: a '1' for PMI, and then the node's puts.
  [[nodiscard]] std::string part(int fence, uint64_t stamp) const {
    std::array<char, 512> text{};
    std::snprintf(text.data(), text.size(), "1" ADDRESS_KEY " " ADDRESS_VALUE "\n", fence, node_,
                  fmt::format("{:016x}", stamp).c_str(), node_);
    return text.data();
  }

  // False once the world is over.
  [[nodiscard]] bool wait_while_current(int descriptor) {
    constexpr int kLongestWaitMs = 500;
    std::array<pollfd, 2> watched{{{pset_descriptor(slots_[0]), POLLIN}, {descriptor, POLLIN}}};
    pset_acknowledge(slots_[0]);
    if (pset_check(slots_[0], met_.set) == PSET_STATE_CHANGED) return false;
    poll(watched.data(), watched.size(), kLongestWaitMs);
    return true;
  }

  std::string dir_;
  std::string world_;
  int node_;
  std::vector<pset_process*> slots_;
  pset_result met_{};
};

}  // namespace
}  // namespace pset

int main(int argc, char** argv) try {
  if (argc != 6) throw std::invalid_argument("give DIR NODE FIRST_RANK SLOTS WORLD");
  pset::Phantom phantom(argv[1], std::stoi(argv[2]), std::stoi(argv[3]), std::stoi(argv[4]),
                        argv[5]);
  while (true) phantom.serve_a_world();
} catch (const std::exception& error) {
  std::fprintf(stderr, "phantom: %s\n", error.what());
  return 1;
}
