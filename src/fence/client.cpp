#include "fence/client.hpp"

#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/timerfd.h>

#include <deque>

#include "fence/labelled_file.hpp"
#include "local/admin.hpp"
#include "local/unix_socket.hpp"

namespace pset::fence {
namespace {

constexpr itimerspec kCallAgainAfter{.it_value = {.tv_nsec = 20'000'000}};

Error failure_in(const LabelledFile& labelled) {
  const Result<admin::Failure> failure = unwrap(labelled).and_then(decode<admin::Failure>);
  return failure ? Error{failure->status, failure->message} : failure.error();
}

}  // namespace

Result<Gathered> Gathered::map(const Descriptor& file) {
  const auto size = static_cast<size_t>(::lseek(file.get(), 0, SEEK_END));
  void* address = ::mmap(nullptr, size, PROT_READ, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) return fail_errno("map a fence's result");
  Gathered gathered;
  gathered.memory_.reset(static_cast<const char*>(address),
                         [=](const char*) { ::munmap(address, size); });
  return read_parts({gathered.memory_.get(), size}).map([&](std::vector<Part> parts) {
    gathered.parts_ = std::move(parts);
    return std::move(gathered);
  });
}

class Client::State {
 public:
  State(std::filesystem::path dir, World world) : dir_(std::move(dir)), world_(std::move(world)) {}

  [[nodiscard]] Result<> open() {
    if (!events_ || !timer_) return fail_errno("create a fence's descriptors");
    return watch(timer_);
  }

  [[nodiscard]] Result<> give(std::string_view bytes) {
    if (error_) return tl::unexpected(*error_);
    if (waiting_) return fail(PSET_BAD_ARGUMENT, "the last fence is still under way");
    if (bytes.size() > kMaxPartBytes) {
      return fail(PSET_BAD_ARGUMENT, "a node can give a fence {} bytes at most, and not {}",
                  kMaxPartBytes, bytes.size());
    }
    const uint32_t number = given_.empty() ? 0 : given_.back().label + 1;
    return wrap(number, encode(Give{world_, number, std::string(bytes)}))
        .and_then([&](LabelledFile labelled) {
          given_.push_back(std::move(labelled));
          waiting_ = true;
          return settle(socket_ ? send(given_.back()) : call());
        });
  }

  [[nodiscard]] Result<std::optional<Gathered>> take() {
    if (error_) return tl::unexpected(*error_);
    std::optional<Gathered> result;
    uint64_t expiries = 0;
    const bool due = ::read(timer_.get(), &expiries, sizeof expiries) > 0;
    return settle(socket_ ? receive(result)
                  : due   ? call()
                          : Result<>())
        .map([&] { return std::move(result); });
  }

  [[nodiscard]] int descriptor() const { return events_.get(); }

 private:
  [[nodiscard]] Result<> watch(const Descriptor& file) const {
    epoll_event event{.events = EPOLLIN};
    if (::epoll_ctl(events_.get(), EPOLL_CTL_ADD, file.get(), &event) == 0) return {};
    return fail_errno("watch a fence's descriptor");
  }

  [[nodiscard]] Result<> call() {
    Result<> called = connect_at(dir_, kSocketName).and_then([&](Descriptor socket) {
      socket_ = std::move(socket);
      return watch(socket_);
    });
    for (const LabelledFile& labelled : given_)
      called = called.and_then([&] { return send(labelled); });
    return called;
  }

  // A daemon that has hung up may have said why first, so that is left for receive() to find.
  [[nodiscard]] Result<> send(const LabelledFile& labelled) const {
    Result<> sent = send_labelled_file(socket_.get(), labelled.label, labelled.file);
    return sent || sent.error().status != PSET_UNREACHABLE ? sent : Result<>();
  }

  // Stops at a result, so that an error behind it can't take it away.
  [[nodiscard]] Result<> receive(std::optional<Gathered>& result) {
    while (true) {
      const Result<std::optional<LabelledFile>> received = receive_labelled_file(socket_.get());
      if (!received) return tl::unexpected(received.error());
      const std::optional<LabelledFile>& labelled = *received;
      if (!labelled) return {};
      if (labelled->label == kFailureLabel) return tl::unexpected(failure_in(*labelled));
      if (!waiting_ || labelled->label != given_.back().label) continue;
      waiting_ = false;
      given_.erase(given_.begin(), given_.end() - 1);
      return Gathered::map(labelled->file).map([&](Gathered all) { result = std::move(all); });
    }
  }

  // A daemon that has gone is called again. Any other error is final.
  [[nodiscard]] Result<> settle(Result<> outcome) {
    if (outcome) return {};
    // A child between fork and exec may share the socket, so closing it would not be enough.
    ::epoll_ctl(events_.get(), EPOLL_CTL_DEL, socket_.get(), nullptr);
    socket_ = Descriptor();
    if (outcome.error().status == PSET_UNREACHABLE) {
      ::timerfd_settime(timer_.get(), 0, &kCallAgainAfter, nullptr);
      return {};
    }
    error_ = outcome.error();
    return outcome;
  }

  std::filesystem::path dir_;
  World world_;
  Descriptor events_{::epoll_create1(EPOLL_CLOEXEC)};
  Descriptor timer_{::timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC)};
  Descriptor socket_;
  std::deque<LabelledFile> given_;  // to the last fence that had a result, and to any since
  bool waiting_ = false;
  std::optional<Error> error_;
};

Result<Client> Client::open(const std::filesystem::path& dir, const World& world) {
  auto state = std::make_unique<State>(dir, world);
  return state->open().map([&] { return Client(std::move(state)); });
}

Client::Client(std::unique_ptr<State> state) : state_(std::move(state)) {}
Client::Client(Client&&) noexcept = default;
Client& Client::operator=(Client&&) noexcept = default;
Client::~Client() = default;

Result<> Client::give(std::string_view bytes) { return state_->give(bytes); }
int Client::descriptor() const { return state_->descriptor(); }
Result<std::optional<Gathered>> Client::take() { return state_->take(); }

}  // namespace pset::fence
