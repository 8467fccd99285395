// pset-pmix [--same-library]: a PMIx server for one node's ranks of one world. Only `pset
// launch` starts it, talks to it on its standard input, and kills it.
#include <hwloc.h>
#include <pmix_server.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <mutex>
#include <span>

#include "base/overloaded.hpp"
#include "launch/pmix/in_place_server.hpp"
#include "launch/pmix/info_list.hpp"
#include "launch/pmix/registration.hpp"
#include "os/framed_socket.hpp"
#include "os/spawn.hpp"

namespace pset::launch {
namespace {

struct OpenFence {
  pmix_modex_cbfunc_t finish = nullptr;
  void* context = nullptr;
};

// libpmix calls us on its own thread, and passes nothing of ours.
struct Shared {
  std::mutex mutex;
  uint32_t world_size = 0;
  // Not for each rank, since libpmix passes on only the first of a node's equal messages.
  std::atomic<bool> library_failed = false;
  std::atomic<bool> disconnected = false;
  std::deque<OpenFence> fences;
  TaskQueue tasks;
  std::optional<InPlaceServer> in_place;  // made before any rank has started
};

Shared& shared() {
  static Shared state;
  return state;
}

void tell(const FromPmix& message) {
  const std::lock_guard lock(shared().mutex);
  write_all(STDIN_FILENO, Connection::frame(message));
}

pmix_status_t on_connected(const pmix_proc_t* process, void* /*object*/, pmix_op_cbfunc_t /*done*/,
                           void* /*context*/) {
  tell(RankInitialized{process->rank});
  return PMIX_OPERATION_SUCCEEDED;
}

pmix_status_t on_finalized(const pmix_proc_t* process, void* /*object*/, pmix_op_cbfunc_t /*done*/,
                           void* /*context*/) {
  tell(RankFinalized{process->rank});
  return PMIX_OPERATION_SUCCEEDED;
}

void print_line(std::string_view text) {
  write_all(STDERR_FILENO, fmt::format("{}{}", text, text.ends_with('\n') ? "" : "\n"));
}

// Open MPI 5 prints none of its own messages, but sends them here.
void on_log(const pmix_proc_t* /*process*/, const pmix_info_t* data, size_t count,
            const pmix_info_t* /*directives*/, size_t /*directive_count*/, pmix_op_cbfunc_t done,
            void* context) {
  for (const pmix_info_t& item : std::span(data, count)) {
    if (item.value.type != PMIX_STRING || item.value.data.string == nullptr) continue;
    const std::string_view text = item.value.data.string;
    const auto says = [&](const char* words) { return text.find(words) != std::string_view::npos; };
    if (says("*** An error occurred")) shared().library_failed = true;
    if (says("An error occurred in Socket closed")) shared().disconnected = true;
    print_line(text);
  }
  // libpmix holds a lock that the answer takes, so that comes from our own thread.
  if (done) shared().tasks.add([=] { done(PMIX_SUCCESS, context); });
}

// It is never answered, so the rank stays alive, and its peers calm, until the launcher kills it.
// But the MPI library has ended the job itself, and its rank is to exit.
pmix_status_t on_abort(const pmix_proc_t* process, void* /*object*/, int status,
                       const char* message, pmix_proc_t* /*victims*/, size_t /*count*/,
                       pmix_op_cbfunc_t done, void* context) {
  if (message && *message && message != std::string_view("N/A")) print_line(message);
  if (shared().in_place) {
    shared().tasks.add([=] { done(PMIX_SUCCESS, context); });
    return PMIX_SUCCESS;
  }
  tell(RankAborted{process->rank, status, shared().library_failed, shared().disconnected});
  return PMIX_SUCCESS;
}

pmix_status_t on_fence(const pmix_proc_t* processes, size_t count, const pmix_info_t* /*info*/,
                       size_t /*info_count*/, char* bytes, size_t size, pmix_modex_cbfunc_t finish,
                       void* context) {
  // So MPI_Init waits only for this node's ranks, and a late node can start.
  if (shared().in_place) {
    finish(PMIX_SUCCESS, nullptr, 0, context, nullptr, nullptr);
    return PMIX_SUCCESS;
  }
  {
    const std::lock_guard lock(shared().mutex);
    const bool whole = count == shared().world_size || processes[0].rank == PMIX_RANK_WILDCARD;
    if (!whole) return PMIX_ERR_NOT_SUPPORTED;
    shared().fences.push_back({finish, context});
  }
  tell(FenceEntered{{bytes, bytes + size}});
  return PMIX_SUCCESS;
}

pmix_status_t on_get(const pmix_proc_t* process, const pmix_info_t* /*info*/, size_t /*count*/,
                     pmix_modex_cbfunc_t answer, void* context) {
  if (!shared().in_place || process->rank >= PMIX_RANK_VALID) return PMIX_ERR_NOT_FOUND;
  shared().in_place->fetch(process->rank, answer, context);
  return PMIX_SUCCESS;
}

void finish_fence(FenceOver& over) {
  std::unique_lock lock(shared().mutex);
  const OpenFence fence = shared().fences.front();
  shared().fences.pop_front();
  lock.unlock();
  hand_over(std::move(over.bytes), fence.finish, fence.context);
}

// Looking at the hardware takes longer than all else that the server does.
void use_saved_topology(const std::filesystem::path& file) {
  if (!exists(file)) {
    const std::string draft = fmt::format("{}.{}", file.string(), getpid());
    hwloc_topology_t topology = nullptr;
    hwloc_topology_init(&topology);
    hwloc_topology_set_io_types_filter(topology, HWLOC_TYPE_FILTER_KEEP_IMPORTANT);
    if (hwloc_topology_load(topology) != 0 ||
        hwloc_topology_export_xml(topology, draft.c_str(), 0) != 0) {
      throw std::runtime_error("cannot save the node's topology in " + draft);
    }
    std::filesystem::rename(draft, file);
  }
  setenv("HWLOC_XMLFILE", file.c_str(), 1);
  setenv("HWLOC_THISSYSTEM", "1", 1);
}

void start_server(const std::string& folder) {
  static pmix_server_module_t module{.client_connected = on_connected,
                                     .client_finalized = on_finalized,
                                     .abort = on_abort,
                                     .fence_nb = on_fence,
                                     .direct_modex = on_get,
                                     .log = on_log};
  const pmix_data_array_t options = InfoList()
                                        .add(PMIX_SERVER_TMPDIR, folder)
                                        .add(PMIX_SYSTEM_TMPDIR, folder)
                                        .add(PMIX_HOSTNAME, host_name())
                                        .add_flag(PMIX_SERVER_SHARE_TOPOLOGY)
                                        .to_array();
  require_success(PMIx_server_init(&module, static_cast<pmix_info_t*>(options.array), options.size),
                  "PMIx_server_init");
}

// Call it before the server starts. Only libpmix 5's store in shared memory does without maps.
Maps choose_store(bool same_library) {
  if (std::getenv("PMIX_MCA_gds") != nullptr) return Maps::kAtOnce;
  if (same_library) return Maps::kNone;
  // A rank opens its job's files in libpmix 4's ds21 before it calls. ds12 shares memory too.
  setenv("PMIX_MCA_gds", "^ds21", 1);
  return Maps::kAtFirstCall;
}

void serve(const std::string& folder, bool same_library) {
  raise_file_limit();  // a socket for each rank
  use_saved_topology(topology_file(folder));
  const Maps maps = choose_store(same_library);
  start_server(folder);
  const auto begin = [&](const World& world) {
    shared().world_size = world.size();  // no rank has started yet
    const Registered registered =
        register_world(world, folder, world.in_place ? Maps::kNone : maps);
    if (world.in_place) shared().in_place.emplace(world, shared().tasks);
    tell(registered);
  };
  Connection launcher{Descriptor(dup(STDIN_FILENO))};
  while (launcher.is_open()) {
    Poller poller;
    launcher.watch(poller, [&] {
      while (std::optional<ToPmix> message = launcher.take<ToPmix>()) {
        std::visit(Overloaded{begin, [](FenceOver& over) { finish_fence(over); },
                              [](RankGone gone) { shared().in_place->note_exit(gone.rank); }},
                   *message);
      }
    });
    shared().tasks.watch(poller);
    if (shared().in_place) shared().in_place->watch(poller);
    poller.run(std::chrono::hours(1));
    if (shared().in_place) shared().in_place->serve();
  }
}

}  // namespace
}  // namespace pset::launch

int main(int argc, char** argv) {
  try {
    const char* folder = std::getenv(pset::launch::kFolderVariable);
    if (folder == nullptr) throw std::runtime_error("only pset launch starts this");
    pset::launch::serve(folder, argc > 1 && argv[1] == pset::launch::kSameLibraryFlag);
  } catch (const std::exception& error) {
    fmt::print(stderr, "pset-pmix: {}\n", error.what());
  }
  std::_Exit(1);  // libpmix's thread is still running
}
