// Serves this node's processes: client.sock and shared memory around a Desk.
#pragma once

#include <uv.h>

#include <filesystem>
#include <memory>

#include "base/descriptor.hpp"
#include "base/prefetch.hpp"
#include "node/node.hpp"
#include "wire/handshake.hpp"

namespace pset {

// Once per loop iteration, before polling, the daemon runs before_flush(), Node::flush(), the
// sends, and after_flush(). It does so again no later than deadline(). A new Node needs a new
// server.
class LocalServer {
 public:
  class Server;

  // `node` must outlive the server, and must not have been flushed yet.
  [[nodiscard]] static Result<std::unique_ptr<LocalServer>> open(
      uv_loop_t* loop, const std::filesystem::path& directory, Node& node,
      const std::optional<Identity>& identity = {});
  explicit LocalServer(std::unique_ptr<Server> server);
  // The loop must run once more, to finish closing handles.
  ~LocalServer();

  // Takes a new client.sock in place of one that was removed. Connections stay.
  void listen(Descriptor listener);

  // As the Desk's.
  void keep_strangers_waiting(bool waiting);
  // `watcher` is told of each attach, and of each return to this daemon, before the process is.
  void watch_attaches(std::function<void(ProcessId, pid_t)> watcher);
  [[nodiscard]] Index last_read(ProcessId process) const;

  // Runs timers, and hands the node what processes have asked for.
  void before_flush(Time now);
  // Shows processes what has been committed, and wakes them.
  void after_flush(Time now, const Effects& effects);
  // Why a process was turned away since the last call; mostly empty.
  [[nodiscard]] std::string take_refusal();
  [[nodiscard]] Time deadline() const;
  // What nearly every flush reads.
  [[nodiscard]] Memory hot_memory() const;

 private:
  std::unique_ptr<Server> server_;
};

}  // namespace pset
