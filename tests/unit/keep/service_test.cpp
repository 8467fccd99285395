#include "keep/service.hpp"

#include <poll.h>

#include <fstream>

#include "base/address.hpp"
#include "keep/deposits.hpp"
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
                  scratch.path() / "kept", 1, false);
  must(service.open());
  const std::shared_ptr<KeptWorld> world = service.open_world("all");
  must(world->begin({"all", Version(2)}, 1, {.at_start = {{0, Role()}}}));

  admin::Status status{.in_touch = true, .applied = Index(5), .world = {{"all", Version(1)}}};
  std::optional<std::string> inventory;
  for (int answers = 0; !inventory; inventory = world->take_news({}).give) {
    std::array watched{pollfd{daemon.get(), POLLIN}, pollfd{world->descriptor(), POLLIN}};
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

// A launcher among many worlds, which runs none of them.
class ManyWorlds : public testing::Test {
 protected:
  ManyWorlds() { must(service_.open()); }

  [[nodiscard]] Address address() const { return service_.address(); }

  // Gives it a part whose one file holds the world's name.
  Result<std::optional<Checksum>> give(const std::string& world, const Part& part,
                                       CheckpointId committed = {}) {
    Store store(scratch_.path() / "own", world);
    create_directories(store.path_of(part));
    std::ofstream(store.path_of(part) / "state") << world;
    store.add(part, {.checksum = must(checksum_folder(store.path_of(part)))});
    return deposit(identity_, address(), store, {part, {}, committed, {}, true}, -1);
  }

  std::string fetch(const std::string& world, const Part& part) {
    Link link = must(call(identity_, address(), {world, Get{part}}, -1));
    if (!must(link.receive_as<Offer>()).found) return "nothing";
    Streams streams(1);
    remove_folder(scratch_.path() / "to");
    must(receive_folder(link, scratch_.path() / "to", {part, streams, {}, world}));
    return scratch_.read("to/state");
  }

  Scratch scratch_;
  const Identity identity_{make_address(0x7f000001, 1), derive_key("key")};
  Service service_{
      {.dir = scratch_.path(), .identity = identity_}, scratch_.path() / "kept", 2, true};
  const Part part_{{Version(1), 120}, 0};
};

TEST_F(ManyWorlds, PartsOfOneNameDoNotCross) {
  must(give("member.0", part_));
  must(give("member.1", part_));
  EXPECT_EQ(fetch("member.0", part_), "member.0");
  EXPECT_EQ(fetch("member.1", part_), "member.1");
  EXPECT_EQ(fetch("member.2", part_), "nothing");
  EXPECT_TRUE(must(ask(identity_, address(), "member.2", {part_.id}, -1)).ranks.empty());
}

TEST_F(ManyWorlds, ACommitFreesOnlyItsOwnWorldsParts) {
  const CheckpointId later{Version(2), 130};
  must(give("member.0", part_));
  must(give("member.1", part_));
  must(give("member.1", {later, 0}, later));
  EXPECT_EQ(fetch("member.0", part_), "member.0");
  EXPECT_EQ(fetch("member.1", part_), "nothing");
}

TEST_F(ManyWorlds, APartWhoseFilesAreRemovedIsNotVouchedForAndIsTakenAgain) {
  must(give("member.0", part_));
  const List question{.id = part_.id, .looks_for_files = true};
  EXPECT_FALSE(must(ask(identity_, address(), "member.0", question, -1)).ranks.empty());
  remove_folder(scratch_.path() / "kept");
  EXPECT_TRUE(must(give("member.0", part_)).has_value());
  EXPECT_EQ(fetch("member.0", part_), "member.0");
  remove_folder(scratch_.path() / "kept");
  EXPECT_TRUE(must(ask(identity_, address(), "member.0", question, -1)).ranks.empty());
}

TEST_F(ManyWorlds, ANameThatNoWorldCanHaveIsRefused) {
  for (const char* name : {"", "..", "a/b"}) EXPECT_FALSE(give(name, part_)) << name;
}

}  // namespace
}  // namespace pset::keep
