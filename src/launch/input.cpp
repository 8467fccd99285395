#include "launch/input.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <array>
#include <climits>
#include <csignal>

namespace pset::launch {
namespace {

using Piece = std::array<char, PIPE_BUF>;

struct stat status_of(int file) {
  struct stat status {};
  fstat(file, &status);
  return status;
}

// Moves our input into the spool, until that has this size.
void keep_through(int spool, off_t size) {
  Piece piece;
  for (off_t kept = 0; (kept = status_of(spool).st_size) < size;) {
    const ssize_t count =
        read(STDIN_FILENO, piece.data(), std::min(size - kept, std::ssize(piece)));
    if (count <= 0) return;
    // What can't be kept leaves the spool too long, so that no later world goes without it.
    const bool saved =
        kept <= Input::kMaxKeptBytes && pwrite(spool, piece.data(), count, kept) == count;
    if (!saved && ftruncate(spool, std::max(kept, Input::kMaxKeptBytes) + count) != 0) return;
  }
}

}  // namespace

Result<std::unique_ptr<Input>> Input::open(const Descriptor& spool) {
  std::unique_ptr<Input> input(new Input);
  const mode_t mode = status_of(STDIN_FILENO).st_mode;
  Result<> opened;
  if (S_ISREG(mode)) {
    // Not by seeking: our parent shares our place. The file may be one that we can't open.
    const off_t start = lseek(STDIN_FILENO, 0, SEEK_CUR);
    input->outlet_ = Descriptor(::open("/proc/self/fd/0", O_RDONLY | O_CLOEXEC));
    if (lseek(input->outlet_.get(), start, SEEK_SET) < 0) {
      opened = input->begin_feeding(STDIN_FILENO, start, false);
    }
  } else if (!S_ISFIFO(mode) && !S_ISSOCK(mode)) {
    input->outlet_ = Descriptor(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0));
    if (!input->outlet_) return fail_errno("pass on standard input");
  } else if (status_of(spool.get()).st_size > kMaxKeptBytes) {
    return fail(PSET_BAD_ARGUMENT,
                "cannot give rank 0 its input again: earlier worlds read over {} MiB from a pipe; "
                "give it as a file",
                kMaxKeptBytes >> 20);
  } else {
    opened = input->begin_feeding(spool.get(), 0, true);
  }
  return opened.map([&] { return std::move(input); });
}

Input::~Input() {
  eventfd_write(stop_.get(), 1);
  if (thread_.joinable()) thread_.join();
}

Result<> Input::begin_feeding(int file, off_t offset, bool spools) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return fail_errno("make a pipe for input");
  outlet_ = Descriptor(ends[0]);
  inlet_ = Descriptor(ends[1]);
  // With room for one piece, it can be written just when the rank has read all.
  fcntl(inlet_.get(), F_SETPIPE_SZ, PIPE_BUF);
  stop_ = Descriptor(eventfd(0, EFD_CLOEXEC));
  if (!stop_) return fail_errno("make a pipe for input");
  thread_ = std::thread(&Input::feed, this, file, offset, spools);
  return {};
}

// Input is taken only once the rank has read it. The rest stays for whoever reads after the job.
void Input::feed(int file, off_t offset, bool spools) {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
  for (bool going = true; going;) {
    ssize_t offered = offer_kept(file, offset);
    if (offered == 0 && spools) offered = await(STDIN_FILENO, POLLIN) ? offer_fresh() : 0;
    if (offered < 0 && errno == EAGAIN) continue;
    if (offered <= 0) break;
    int unread = 0;
    do {
      // A rank may enlarge its pipe, which then has room though the piece is still in it.
      if (unread > 0 && fcntl(inlet_.get(), F_SETPIPE_SZ, PIPE_BUF) < 0) {
        std::this_thread::sleep_for(std::chrono::milliseconds(10));
      }
      going = await(inlet_.get(), POLLOUT);
      ioctl(inlet_.get(), FIONREAD, &unread);
    } while (going && unread > 0);
    offset += offered - unread;
    if (spools) keep_through(file, offset);
  }
  inlet_ = {};
}

ssize_t Input::offer_kept(int file, off_t offset) const {
  Piece piece;
  const ssize_t count = pread(file, piece.data(), piece.size(), offset);
  return count > 0 ? write(inlet_.get(), piece.data(), count) : count;
}

ssize_t Input::offer_fresh() const {
  if (S_ISFIFO(status_of(STDIN_FILENO).st_mode)) {
    return tee(STDIN_FILENO, inlet_.get(), PIPE_BUF, SPLICE_F_NONBLOCK);
  }
  Piece piece;
  const ssize_t count = recv(STDIN_FILENO, piece.data(), piece.size(), MSG_PEEK | MSG_DONTWAIT);
  return count > 0 ? write(inlet_.get(), piece.data(), count) : count;
}

// False if the world is over.
bool Input::await(int descriptor, int16_t events) const {
  std::array watched{pollfd{stop_.get(), POLLIN}, pollfd{descriptor, events}};
  while (poll(watched.data(), watched.size(), -1) < 0) continue;
  return watched[0].revents == 0;
}

}  // namespace pset::launch
