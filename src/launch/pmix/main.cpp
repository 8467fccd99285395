// pset-pmix FOLDER [--same-library]: a PMIx server for one node's ranks of one world. Only `pset
// launch` starts it, talks to it on its standard input, and kills it.
#include <hwloc.h>
#include <pmix_server.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <mutex>
#include <span>

#include "base/overloaded.hpp"
#include "launch/connection.hpp"
#include "launch/pmix/info_list.hpp"
#include "launch/pmix/registration.hpp"
#include "launch/process.hpp"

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
  std::vector<std::pair<pmix_op_cbfunc_t, void*>> logged;   // and not yet answered
  Descriptor bell{eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};  // for those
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
  const std::lock_guard lock(shared().mutex);
  if (done) shared().logged.emplace_back(done, context);
  eventfd_write(shared().bell.get(), 1);
}

void answer_logs() {
  std::unique_lock lock(shared().mutex);
  eventfd_t rings = 0;
  eventfd_read(shared().bell.get(), &rings);
  const auto logged = std::exchange(shared().logged, {});
  lock.unlock();
  for (const auto& [done, context] : logged) done(PMIX_SUCCESS, context);
}

// It is never answered, so the rank stays alive, and its peers calm, until the launcher kills it.
pmix_status_t on_abort(const pmix_proc_t* process, void* /*object*/, int status,
                       const char* message, pmix_proc_t* /*victims*/, size_t /*count*/,
                       pmix_op_cbfunc_t /*done*/, void* /*context*/) {
  if (message && *message && message != std::string_view("N/A")) print_line(message);
  tell(RankAborted{process->rank, status, shared().library_failed, shared().disconnected});
  return PMIX_SUCCESS;
}

pmix_status_t on_fence(const pmix_proc_t* processes, size_t count, const pmix_info_t* /*info*/,
                       size_t /*info_count*/, char* bytes, size_t size, pmix_modex_cbfunc_t finish,
                       void* context) {
  {
    const std::lock_guard lock(shared().mutex);
    const bool whole = count == shared().world_size || processes[0].rank == PMIX_RANK_WILDCARD;
    if (!whole) return PMIX_ERR_NOT_SUPPORTED;
    shared().fences.push_back({finish, context});
  }
  tell(FenceEntered{{bytes, bytes + size}});
  return PMIX_SUCCESS;
}

void finish_fence(FenceOver& over) {
  std::unique_lock lock(shared().mutex);
  const OpenFence fence = shared().fences.front();
  shared().fences.pop_front();
  lock.unlock();
  auto* bytes = new std::string(std::move(over.bytes));
  fence.finish(
      PMIX_SUCCESS, bytes->empty() ? nullptr : bytes->data(), bytes->size(), fence.context,
      [](void* used) { delete static_cast<std::string*>(used); }, bytes);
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

void serve(const std::string& folder, bool same_library) {
  raise_file_limit();  // a socket for each rank
  use_saved_topology(topology_file(folder));
  start_server(folder);
  // Only libpmix 5's store in shared memory does without the maps.
  const bool with_maps = !same_library || std::getenv("PMIX_MCA_gds") != nullptr;
  const auto begin = [&](const World& world) {
    shared().world_size = world.size();  // no rank has started yet
    tell(register_world(world, folder, with_maps));
  };
  Connection launcher{Descriptor(dup(STDIN_FILENO))};
  while (launcher.is_open()) {
    Poller poller;
    launcher.watch(poller, [&] {
      while (std::optional<ToPmix> message = launcher.take<ToPmix>()) {
        std::visit(Overloaded{begin, [](FenceOver& over) { finish_fence(over); }}, *message);
      }
    });
    poller.add(shared().bell.get(), answer_logs);
    poller.run(std::chrono::hours(1));
  }
}

}  // namespace
}  // namespace pset::launch

int main(int argc, char** argv) {
  try {
    if (argc < 2 || argv[1][0] != '/') throw std::runtime_error("only pset launch starts this");
    pset::launch::serve(argv[1], argc > 2 && argv[2] == pset::launch::kSameLibraryFlag);
  } catch (const std::exception& error) {
    fmt::print(stderr, "pset-pmix: {}\n", error.what());
  }
  std::_Exit(1);  // libpmix's thread is still running
}
