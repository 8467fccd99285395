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

mode_t mode_of_input() {
  struct stat status {};
  fstat(STDIN_FILENO, &status);
  return status.st_mode;
}

}  // namespace

Result<std::unique_ptr<Input>> Input::open(const Descriptor& spool) {
  std::unique_ptr<Input> input(new Input);
  const mode_t mode = mode_of_input();
  Result<> opened;
  if (S_ISREG(mode)) {
    // Not by seeking: our parent shares our place. The file may be one that we can't open.
    const off_t start = lseek(STDIN_FILENO, 0, SEEK_CUR);
    input->outlet_ = Descriptor(::open("/proc/self/fd/0", O_RDONLY | O_CLOEXEC));
    if (lseek(input->outlet_.get(), start, SEEK_SET) < 0) {
      opened = input->begin_feeding(STDIN_FILENO, start);
    }
  } else if (!S_ISFIFO(mode) && !S_ISSOCK(mode)) {
    input->outlet_ = Descriptor(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0));
    if (!input->outlet_) return fail_errno("pass on standard input");
  } else if (has_lost_a_piece(spool.get())) {
    return fail(PSET_BAD_ARGUMENT, "{}", kLostPiece);
  } else if (size_of(spool.get()) > Spooler::kMaxKeptBytes) {
    return fail(PSET_BAD_ARGUMENT,
                "cannot give rank 0 its input again: earlier worlds read over {} MiB from a pipe; "
                "give it as a file",
                Spooler::kMaxKeptBytes >> 20);
  } else {
    opened = Spooler::start(spool.get()).and_then([&](std::unique_ptr<Spooler> spooler) {
      input->spooler_ = std::move(spooler);
      return input->begin_feeding(spool.get(), 0);
    });
  }
  return opened.map([&] { return std::move(input); });
}

Input::~Input() {
  eventfd_write(stop_.get(), 1);
  if (thread_.joinable()) thread_.join();
}

Result<> Input::begin_feeding(int file, off_t offset) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return fail_errno("make a pipe for input");
  outlet_ = Descriptor(ends[0]);
  inlet_ = Descriptor(ends[1]);
  // With room for one piece, it can be written just when the rank has read all.
  fcntl(inlet_.get(), F_SETPIPE_SZ, PIPE_BUF);
  stop_ = Descriptor(eventfd(0, EFD_CLOEXEC));
  if (!stop_) return fail_errno("make a pipe for input");
  thread_ = std::thread(&Input::feed, this, file, offset);
  return {};
}

// Input is taken only once the rank has read it. The rest stays for whoever reads after the job.
void Input::feed(int file, off_t offset) {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
  const off_t contested = size_of(file) + PIPE_BUF;
  for (bool going = true; going;) {
    ssize_t offered = offer_kept(file, offset);
    if (offered == 0 && spooler_ && await(STDIN_FILENO, POLLIN)) {
      // An earlier world's launcher may wake at any time, and keep the last piece that it offered.
      std::optional<SpoolLock> lock;
      if (offset < contested) lock.emplace(file);
      offered = size_of(file) > offset ? offer_kept(file, offset) : offer_fresh();
    }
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
    if (spooler_ && !spooler_->keep_through(offset)) {
      broken_ = true;
      return;  // and the rank must see no end
    }
  }
  inlet_ = {};
}

ssize_t Input::offer_kept(int file, off_t offset) const {
  Piece piece;
  const ssize_t count = pread(file, piece.data(), piece.size(), offset);
  return count > 0 ? write(inlet_.get(), piece.data(), count) : count;
}

ssize_t Input::offer_fresh() const {
  if (S_ISFIFO(mode_of_input())) {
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
