#include "os/shell_command.hpp"

#include <sys/socket.h>

#include <array>
#include <cstring>

namespace pset::launch {
namespace {

// The launcher reaps its children unasked, so the status comes by the socket. This shell leads the
// group until the socket closes, so the group's id can't have passed to another.
constexpr const char* kKeeper = R"sh(
("$0" -c "$1" 3>&-; echo $? >&3) &
read -r _ <&3
kill -s KILL -- -$$)sh";

// A suspension of the whole job counts for no more.
constexpr Duration kLongestStep = std::chrono::milliseconds(500);

}  // namespace

Hook::Hook(const std::string& text, Variables variables, int output, Duration limit)
    : left_(limit) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    outcome_ = fail(PSET_SYSTEM_ERROR, "did not start: {}", std::strerror(errno));
    return;
  }
  socket_ = Descriptor(ends[0]);
  const Descriptor theirs(ends[1]);
  const Result<pid_t> keeper =
      spawn({.arguments = {users_shell(), "-c", kKeeper, users_shell(), text},
             .variables = std::move(variables),
             .descriptors = {{0, -1}, {1, output}, {2, output}, {3, theirs.get()}},
             .outlives_us = true});
  if (!keeper) outcome_ = fail(PSET_SYSTEM_ERROR, "did not start: {}", keeper.error().message);
}

std::optional<Result<>> Hook::outcome(Time now) {
  if (outcome_) return outcome_;
  left_ -= std::min(now - std::min(now, std::exchange(looked_, now)), kLongestStep);
  std::array<char, 8> line{};
  const ssize_t count = recv(socket_.get(), line.data(), line.size() - 1, MSG_DONTWAIT);
  if (count > 0) {
    const auto status = std::strtol(line.data(), nullptr, 10);
    outcome_ = status == 0 ? Result<>() : fail(PSET_SYSTEM_ERROR, "exited with status {}", status);
  } else if (count == 0) {
    outcome_ = fail(PSET_SYSTEM_ERROR, "was killed");
  } else if (left_ <= Duration()) {
    outcome_ = fail(PSET_TIMED_OUT, "ran past --command-limit");
  }
  if (outcome_) socket_ = {};
  return outcome_;
}

}  // namespace pset::launch
