#include "launch/pmix/in_place_server.hpp"

#include "launch/pmix/info_list.hpp"
#include "launch/pmix/registration.hpp"

namespace pset::launch {

void hand_over(std::string bytes, pmix_modex_cbfunc_t answer, void* context) {
  auto* kept = new std::string(std::move(bytes));
  answer(
      PMIX_SUCCESS, kept->empty() ? nullptr : kept->data(), kept->size(), context,
      [](void* used) { delete static_cast<std::string*>(used); }, kept);
}

InPlaceServer::InPlaceServer(const World& block, TaskQueue& tasks)
    : block_(block), tasks_(tasks), book_(block) {
  struct Wish {
    InPlaceServer* server;
    uint32_t rank;
  };
  // It is called once the rank has got so far in MPI_Init.
  const auto on_address = [](pmix_status_t /*status*/, char* bytes, size_t size, void* context) {
    const std::unique_ptr<Wish> wish(static_cast<Wish*>(context));
    wish->server->tasks_.add([wish = *wish, address = std::string(bytes, bytes + size)] {
      wish.server->book_.add_own(wish.rank, address);
    });
  };
  for (const LocalRank& rank : block.local) {
    const pmix_proc_t process = process_of(block, rank.rank);
    require_success(PMIx_server_dmodex_request(&process, on_address, new Wish{this, rank.rank}),
                    "PMIx_server_dmodex_request");
  }
}

void InPlaceServer::fetch(uint32_t rank, pmix_modex_cbfunc_t answer, void* context) {
  tasks_.add([=, this] {
    book_.ask(rank, [=](std::optional<std::string> address) {
      if (address) return hand_over(*std::move(address), answer, context);
      answer(PMIX_ERR_NOT_FOUND, nullptr, 0, context, nullptr, nullptr);
    });
  });
}

void InPlaceServer::note_exit(uint32_t rank) const {
  if (book_.has_own_addresses()) tell_of_death(rank);
}

void InPlaceServer::serve() {
  for (const uint32_t rank : book_.serve()) tell_of_death(rank);
}

void InPlaceServer::tell_of_death(uint32_t rank) const {
  static const pmix_proc_t source{.nspace = "pset-pmix"};
  struct Notice {
    pmix_proc_t dead;
    pmix_info_t info{.key = PMIX_EVENT_AFFECTED_PROC, .value = {PMIX_PROC, {.proc = &dead}}};
  };
  auto* notice = new Notice{process_of(block_, rank)};
  const auto on_sent = [](pmix_status_t /*status*/, void* sent) {
    delete static_cast<Notice*>(sent);
  };
  require_success(PMIx_Notify_event(PMIX_ERR_PROC_ABORTED_BY_SIG, &source, PMIX_RANGE_LOCAL,
                                    &notice->info, 1, on_sent, notice),
                  "PMIx_Notify_event");
}

}  // namespace pset::launch
