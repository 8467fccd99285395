// What pset-pmix does besides for ranks that are linked to the MPI library: it fetches addresses on
// demand, and tells of deaths.
#pragma once

#include <pmix_server.h>

#include "launch/pmix/in_place_addresses.hpp"
#include "launch/pmix/task_queue.hpp"

namespace pset::launch {

// Answers a fence or a request for a rank's data.
void hand_over(std::string bytes, pmix_modex_cbfunc_t answer, void* context);

class InPlaceServer {
 public:
  // The block's ranks must be registered. `tasks` must outlive it.
  InPlaceServer(const World& block, TaskQueue& tasks);

  // From libpmix's thread.
  void fetch(uint32_t rank, pmix_modex_cbfunc_t answer, void* context);
  void note_exit(uint32_t rank) const;

  void watch(Poller& poller) { book_.watch(poller); }
  void serve();

 private:
  void tell_of_death(uint32_t rank) const;

  World block_;
  TaskQueue& tasks_;
  AddressBook book_;
};

}  // namespace pset::launch
