// A rank's calls to its launcher, about checkpoints.
#include "client/api_keep.hpp"

#include <atomic>
#include <cstdlib>

#include "client/handles.hpp"
#include "directory/limits.hpp"
#include "local/seal.hpp"
#include "local/unix_socket.hpp"

using namespace pset;

namespace {

std::atomic<bool> has_sealed = false;
std::atomic<int> asking_threads = 0;

struct Asking {
  Asking() { ++asking_threads; }
  ~Asking() { --asking_threads; }
};

// Gives the number that a wait has reached.
Result<int64_t> ask_launcher(seal::Request request) {
  const char* variable = std::getenv("PSET_KEEP");
  if (!variable || !*variable) {
    return fail(PSET_NOT_FOUND, "PSET_KEEP is not set: `pset launch --keep` did not start this");
  }
  const Asking asking;
  std::error_code missing;
  const std::filesystem::path folder = std::filesystem::weakly_canonical(variable, missing);
  request.rank = static_cast<uint32_t>(std::strtoul(folder.filename().c_str(), nullptr, 10));
  return connect_at(folder.parent_path(), seal::kSocketName)
      .map_error([&](const Error& error) {
        if (exists(folder.parent_path() / seal::kSocketName, missing) &&
            error.status == PSET_UNREACHABLE) {
          return Error{seal::Reply().status, seal::Reply().message};
        }
        return Error{error.status, fmt::format("no launcher serves {}; it may have been removed",
                                               folder.string())};
      })
      .and_then([&](const Descriptor& socket) {
        seal::send_last(socket, encode(request));
        return decode<seal::Reply>(seal::receive_all(socket));
      })
      .and_then([](const seal::Reply& reply) -> Result<int64_t> {
        if (reply.status == PSET_OK) return reply.reached;
        return fail(reply.status, "{}", reply.message);
      });
}

}  // namespace

bool pset::is_asking_launcher() { return asking_threads > 0; }

void pset::settle_last_seal(int64_t timeout_ms) {
  if (has_sealed)
    std::ignore = ask_launcher({.verb = seal::Verb::kLeave, .timeout_ms = timeout_ms});
}

pset_status pset_keep(int64_t number) {
  has_sealed = true;
  return guarded([&] { return ask_launcher({.number = number}).map([](int64_t /*none*/) {}); });
}

pset_status pset_keep_wait(int64_t number, pset_keep_level level, int64_t timeout_ms,
                           int64_t* reached) {
  return guarded([&]() -> Result<> {
    if (reached) *reached = PSET_NO_VALUE;
    if (level != PSET_IN_MEMORY && level != PSET_ON_DISK)
      return fail(PSET_BAD_ARGUMENT, "the level must be PSET_IN_MEMORY or PSET_ON_DISK");
    const auto verb = level == PSET_ON_DISK ? seal::Verb::kAwaitDisk : seal::Verb::kAwaitMemory;
    return ask_launcher({.number = number, .verb = verb, .timeout_ms = timeout_ms})
        .map([&](int64_t found) {
          if (reached) *reached = found;
        });
  });
}

pset_status pset_keep_reject(int64_t number, const char* reason) {
  return guarded([&] {
    std::string text(std::string_view(reason ? reason : "").substr(0, kMaxReasonBytes));
    return ask_launcher({.number = number, .verb = seal::Verb::kReject, .reason = std::move(text)})
        .map([](int64_t /*none*/) {});
  });
}
