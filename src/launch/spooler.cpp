#include "launch/spooler.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <array>
#include <climits>
#include <thread>

namespace pset::launch {
namespace {

constexpr std::string_view kFlag = "--spooler";
// The spooler's descriptors.
constexpr int kInput = 3;
constexpr int kSpool = 4;

// A holder that has been stopped with its node is woken, since it has only one step to finish.
void set_lock(int spool, int16_t type) {
  struct flock whole {};
  whole.l_type = type;
  while (fcntl(spool, F_SETLK, &whole) != 0 && (errno == EAGAIN || errno == EACCES)) {
    struct flock held = whole;
    if (fcntl(spool, F_GETLK, &held) == 0 && held.l_pid > 0) kill(held.l_pid, SIGCONT);
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

// The spool has this bit in its mode while a piece is in neither place.
constexpr mode_t kPieceOut = S_ISVTX;
constexpr mode_t kWhole = 0600;

bool is_piece_out(int spool) {
  struct stat status {};
  return fstat(spool, &status) != 0 || (status.st_mode & kPieceOut) != 0;
}

void move_through(int input, int spool, off_t size) {
  const SpoolLock lock(spool);
  std::array<char, PIPE_BUF> piece{};
  for (off_t kept = 0; (kept = size_of(spool)) < size && !is_piece_out(spool);) {
    const size_t wanted = std::min(size - kept, std::ssize(piece));
    const bool fits = kept <= Spooler::kMaxKeptBytes;
    // From a pipe that is one step, which no kill can part.
    if (off_t end = kept; fits && splice(input, nullptr, spool, &end, wanted, 0) > 0) continue;
    fchmod(spool, kWhole | kPieceOut);
    const ssize_t count = read(input, piece.data(), wanted);
    const bool moved = count <= 0 || (fits ? pwrite(spool, piece.data(), count, kept) == count
                                           : ftruncate(spool, kept + count) == 0);
    if (moved) fchmod(spool, kWhole);
    if (count <= 0) return;
  }
}

bool send_size(int socket, off_t size) {
  return send(socket, &size, sizeof size, MSG_NOSIGNAL) == sizeof size;
}

bool receive_size(int socket, off_t& size) {
  return recv(socket, &size, sizeof size, MSG_WAITALL) == sizeof size;
}

}  // namespace

Result<std::unique_ptr<Spooler>> Spooler::start(int spool) {
  return Helper::start({.arguments = {"/proc/self/exe", std::string(kFlag)},
                        .descriptors = {{1, -1}, {2, -1}, {kInput, STDIN_FILENO}, {kSpool, spool}},
                        .outlives_us = true})
      .map([&](std::unique_ptr<Helper> helper) {
        return std::unique_ptr<Spooler>(new Spooler(spool, std::move(helper)));
      });
}

bool Spooler::keep_through(off_t size) {
  const off_t kept = size_of(spool_);
  if (kept >= size) return true;
  // Nothing is at stake once no later world can have this input. And the spooler may be killed.
  if (kept > kMaxKeptBytes || !ask(size)) move_through(STDIN_FILENO, spool_, size);
  return size_of(spool_) >= size || !has_lost_a_piece(spool_);
}

bool Spooler::ask(off_t size) {
  constexpr int kWakeIntervalMs = 100;
  pollfd answer{helper_->connection().descriptor(), POLLIN};
  if (!send_size(answer.fd, size)) return false;
  while (poll(&answer, 1, kWakeIntervalMs) <= 0) helper_->wake();
  return receive_size(answer.fd, size);
}

SpoolLock::SpoolLock(int spool) : spool_(spool) { set_lock(spool, F_WRLCK); }

SpoolLock::~SpoolLock() { set_lock(spool_, F_UNLCK); }

bool has_lost_a_piece(int spool) {
  const SpoolLock lock(spool);
  return is_piece_out(spool);
}

off_t size_of(int file) {
  struct stat status {};
  fstat(file, &status);
  return status.st_size;
}

void serve_if_spooler(int argc, char** argv) {
  if (argc != 2 || argv[1] != kFlag) return;
  prctl(PR_SET_NAME, "pset-spooler");
  prctl(PR_SET_PDEATHSIG, SIGCONT);  // it may have been stopped with the launcher
  for (off_t size = 0; receive_size(STDIN_FILENO, size); send_size(STDIN_FILENO, size)) {
    move_through(kInput, kSpool, size);
  }
  std::_Exit(0);
}

}  // namespace pset::launch
