// Stands in for one node's launcher: bench-fence DIR FIRST_RANK RANKS. It attaches the ranks, and
// then answers each line of its input with one line. Times are nanoseconds of the monotonic clock.
//
//   meet                  met VERSION         meets on the set "world", and opens its fences
//   fence BYTES START     done TIME, or the error's status and TIME and message
//   check                 checked NODES       verifies the last result, and lets go of it
//   wire NODE NODES PORT  wired               connects the bare tree
//   move BYTES START      done TIME           the bare tree's fence
//   keep BYTES START      done TIME           the same, into new memory
#include <poll.h>

#include <iostream>
#include <sstream>
#include <thread>

#include "agent/require.hpp"
#include "fence/bare_tree.hpp"
#include "fence/client.hpp"

namespace pset::bench {
namespace {

using Clock = std::chrono::steady_clock;
constexpr const char* kSet = "world";

template <class T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(*result);
}

void must(pset_status status) { require(status == PSET_OK, "{}", pset_error_message()); }

int64_t nanoseconds() { return Clock::now().time_since_epoch().count(); }

class StandIn {
 public:
  StandIn(std::string dir, int first_rank, int ranks) : dir_(std::move(dir)), processes_(ranks) {
    pset_options options = PSET_OPTIONS_INIT;
    options.directory = dir_.c_str();
    options.rank = first_rank;
    for_all([&](pset_process*& process, pset_request** request) {
      must(pset_attach_start(&options, PSET_FOREVER, &process, request));
      ++options.rank;
    });
  }

  std::string obey(std::istringstream words) {
    std::string verb;
    std::array<int64_t, 3> numbers{};
    words >> verb >> numbers[0] >> numbers[1] >> numbers[2];
    if (verb == "meet") return meet();
    if (verb == "check") return check();
    if (verb == "wire") {
      bare_ = std::make_unique<BareTree>(numbers[0], numbers[1], numbers[2]);
      return "wired";
    }
    std::this_thread::sleep_until(Clock::time_point(std::chrono::nanoseconds(numbers[1])));
    if (verb == "fence") return fence(numbers[0]);
    require(bare_ && (verb == "move" || verb == "keep"), "cannot {}", verb);
    bare_->fence(numbers[0], verb == "keep");
    return fmt::format("done {}", nanoseconds());
  }

 private:
  // Returns the world of the set that the last call gave, if it gave one.
  template <class Start>
  fence::World for_all(Start start) {
    std::vector<pset_request*> requests;
    for (pset_process*& process : processes_) start(process, &requests.emplace_back());
    pset_result result{};
    for (pset_request* request : requests) {
      pset_result_clear(&result);
      must(pset_finish(request, &result));
    }
    fence::World world;
    if (result.set != nullptr) {
      world = {{kSet, Version(pset_set_version(result.set))}, pset_set_stamp(result.set)};
    }
    pset_result_clear(&result);
    return world;
  }

  std::string meet() {
    const fence::World world = for_all([](pset_process* process, pset_request** request) {
      must(pset_rebuild_start(process, kSet, PSET_NO_VALUE, 0, PSET_FOREVER, request));
    });
    client_ = std::make_unique<fence::Client>(must(fence::Client::open(dir_, world)));
    seed_ = world.stamp;
    return fmt::format("met {}", world.set.version.value);
  }

  // Each byte depends on the world, the fence and its own place.
  [[nodiscard]] std::string part() const {
    std::string bytes(size_, '\0');
    for (size_t at = 0; at < size_; ++at) bytes[at] = static_cast<char>(seed_ + at % 251);
    return bytes;
  }

  std::string fence(size_t size) {
    ++seed_;
    size_ = size;
    const Result<> fate = client_->give(part()).and_then([&] { return await(); });
    if (fate) return fmt::format("done {}", nanoseconds());
    return fmt::format("{} {} {}", pset_status_name(fate.error().status), nanoseconds(),
                       fate.error().message);
  }

  Result<> await() {
    while (true) {
      pollfd watched{.fd = client_->descriptor(), .events = POLLIN};
      ::poll(&watched, 1, -1);
      Result<std::optional<fence::Gathered>> taken = client_->take();
      if (!taken) return tl::unexpected(taken.error());
      if (!*taken) continue;
      result_ = std::move(*taken).value_or(fence::Gathered());
      return {};
    }
  }

  std::string check() {
    if (bare_) bare_->forget();
    const fence::Gathered result = std::exchange(result_, {});
    const std::string expected = part();
    std::optional<NodeId> last;
    for (const auto& [node, bytes] : result.parts()) {
      require(bytes == expected && last < node, "node {}'s part is wrong", node.value);
      last = node;
    }
    return fmt::format("checked {}", result.parts().size());
  }

  std::string dir_;
  std::vector<pset_process*> processes_;
  std::unique_ptr<fence::Client> client_;
  std::unique_ptr<BareTree> bare_;
  uint64_t seed_ = 0;
  size_t size_ = 0;
  fence::Gathered result_;
};

}  // namespace
}  // namespace pset::bench

int main(int count, char** arguments) try {
  pset::bench::require(count == 4, "usage: bench-fence DIR FIRST_RANK RANKS");
  pset::bench::StandIn node(arguments[1], std::stoi(arguments[2]), std::stoi(arguments[3]));
  for (std::string line; std::getline(std::cin, line);) {
    std::cout << node.obey(std::istringstream(line)) << '\n' << std::flush;
  }
} catch (const std::exception& error) {
  std::cerr << "bench-fence: " << error.what() << '\n';
  return 1;
}
