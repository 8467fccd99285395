#include "keep/service.hpp"

#include <poll.h>

#include "base/address.hpp"
#include "keep/link.hpp"
#include "keep/placement.hpp"
#include "local/admin.hpp"
#include "local/seal.hpp"
#include "local/unix_socket.hpp"
#include "support/results.hpp"
#include "support/scratch.hpp"

namespace pset::keep {
namespace {

TEST(KeepService, TakesNoWordFromADaemonThatIsBehindTheWorldsMeeting) {
  const Scratch scratch;
  const Descriptor daemon = must(listen_at(scratch.path(), admin::kSocketName));
  create_directory(scratch.path() / "kept");
  Service service({.dir = scratch.path(), .identity = {make_address(0x7f000001, 1)}},
                  scratch.path() / "kept", 1);
  must(service.open());
  must(service.begin({"all", Version(2)}, 1, {.at_start = {{0, Role()}}}));

  admin::Status status{.in_touch = true, .applied = Index(5), .world = {{"all", Version(1)}}};
  std::optional<std::string> inventory;
  for (int answers = 0; !inventory; inventory = service.take_news({}).give) {
    std::array watched{pollfd{daemon.get(), POLLIN}, pollfd{service.descriptor(), POLLIN}};
    poll(watched.data(), watched.size(), -1);
    const Descriptor caller = accept_from(daemon);
    if (!caller) continue;
    if (++answers == 8) {
      status.world.set.version = Version(2);
      status.in_memory = MemoryCheckpoint{.id = {Version(1), 10}};
    }
    std::ignore = seal::receive_all(caller);
    seal::send_last(caller, admin::with_banner(admin::Reply(status)));
  }
  EXPECT_EQ(must(decode<Inventory>(*inventory)).last.value_or(MemoryCheckpoint()).id.number, 10);
}

}  // namespace
}  // namespace pset::keep
