#include <sys/socket.h>

#include "local/greeting.hpp"
#include "local/unix_socket.hpp"
#include "support/results.hpp"
#include "support/scratch.hpp"

namespace pset {
namespace {

struct Connected {
  explicit Connected(const std::filesystem::path& directory)
      : listener(must(listen_at(directory, kClientSocket))),
        process(must(connect_at(directory, kClientSocket))),
        daemon(::accept(listener.get(), nullptr, nullptr)) {}

  Descriptor listener;
  Descriptor process;
  Descriptor daemon;
};

TEST(UnixSocket, WorksInADirectoryTooLongForAnAddress) {
  const Scratch scratch;
  const std::filesystem::path directory = scratch.path() / std::string(200, 'd');
  std::filesystem::create_directory(directory);
  const Connected ends(directory);
  EXPECT_EQ(must(same_user_peer(ends.daemon.get())), ::getpid());
}

TEST(UnixSocket, ADeadDaemonsSocketIsUnreachableAndCanBeReplaced) {
  const Scratch scratch;
  must(listen_at(scratch.path(), kClientSocket));
  EXPECT_EQ(connect_at(scratch.path(), kClientSocket).error().status, PSET_UNREACHABLE);
  EXPECT_TRUE(Connected(scratch.path()).daemon);
}

TEST(Greeting, CarriesItsDescriptors) {
  const Scratch scratch;
  const Connected ends(scratch.path());
  EXPECT_FALSE(must(receive_greeting(ends.process.get())));
  const Descriptor bell = must(create_bell());
  must(send_greeting(ends.daemon.get(),
                     {bell.get(), bell.get(), bell.get(), bell.get(), bell.get()}));
  const auto greeting = must(receive_greeting(ends.process.get()));
  ring_bell(greeting ? greeting->own_bell.get() : -1);
  uint64_t rings = 0;
  EXPECT_EQ(::read(bell.get(), &rings, sizeof rings), 8);
}

TEST(Greeting, AnotherVersionIsNamed) {
  const Scratch scratch;
  const Connected ends(scratch.path());
  ASSERT_EQ(::write(ends.daemon.get(), "pset local protocol 0\n", 22), 22);
  EXPECT_ERROR(receive_greeting(ends.process.get()), "different versions");
}

}  // namespace
}  // namespace pset
