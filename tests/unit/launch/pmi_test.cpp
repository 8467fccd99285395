#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <sstream>

#include "launch/pmi/pmi_server.hpp"
#include "launch/pmi/process_mapping.hpp"

namespace pset::launch {
namespace {

NodeMap map_of(const std::vector<uint32_t>& nodes) {
  std::vector<NodeMap::Run> runs(nodes.size());
  std::ranges::transform(nodes, runs.begin(), [](uint32_t node) { return NodeMap::Run{node, 1}; });
  return NodeMap(runs);
}

std::optional<std::string> mapping_of(const std::vector<uint32_t>& nodes) {
  return process_mapping(map_of(nodes), kMaxShortMappingBytes);
}

// As MPICH does.
std::vector<uint32_t> read_mapping(std::string text, size_t size) {
  std::ranges::replace_if(
      text, [](char letter) { return std::isdigit(letter) == 0; }, ' ');
  std::vector<uint32_t> nodes;
  while (nodes.size() < size) {
    std::istringstream numbers(text);
    for (uint32_t first = 0, count = 0, each = 0; numbers >> first >> count >> each;) {
      for (uint32_t node = first; node < first + count; ++node)
        nodes.insert(nodes.end(), each, node);
    }
  }
  nodes.resize(size);
  return nodes;
}

std::vector<uint32_t> full_nodes(uint32_t count, uint32_t ranks_each) {
  std::vector<uint32_t> nodes;
  for (uint32_t node = 0; node < count; ++node) nodes.insert(nodes.end(), ranks_each, node);
  return nodes;
}

TEST(ProcessMapping, NamesBlocksAndTurns) {
  EXPECT_EQ(mapping_of({7}), "(vector,(0,1,1))");
  EXPECT_EQ(mapping_of({7, 7, 3, 3, 5}), "(vector,(0,2,2),(2,1,1))");
  EXPECT_EQ(mapping_of({4, 5, 6, 4, 5, 6, 4}), "(vector,(0,3,1))");
  EXPECT_EQ(mapping_of({4, 5, 4, 4}), "(vector,(0,2,1),(0,1,2))");
}

TEST(ProcessMapping, AndTheNodeMapAreRightForEveryPlacementOfEightRanksOnThreeNodes) {
  for (uint32_t digits = 0; digits < 6561; ++digits) {
    std::vector<uint32_t> nodes;
    std::vector<uint32_t> renumbered;
    std::map<uint32_t, uint32_t> numbers;
    for (uint32_t rest = digits; nodes.size() < 8; rest /= 3) {
      nodes.push_back(rest % 3);
      renumbered.push_back(numbers.try_emplace(rest % 3, numbers.size()).first->second);
    }
    ASSERT_EQ(read_mapping(mapping_of(nodes).value_or("9 1 1"), 8), renumbered);
    const NodeMap map = decode<NodeMap>(encode(map_of(nodes))).value();
    for (uint32_t rank = 0; rank < 8; ++rank) {
      ASSERT_EQ(map.node_of(rank), renumbered[rank]);
      ASSERT_EQ(map.ranks_by_node()[renumbered[rank]], std::ranges::count(nodes, nodes[rank]));
    }
  }
}

TEST(ProcessMapping, StaysShortAfter250ReplacementsAt2500NodesOf16) {
  std::vector<uint32_t> nodes = full_nodes(2500, 16);
  std::minstd_rand random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): repeatable
  for (uint32_t spare = 2500; spare < 2750; ++spare) {
    std::ranges::replace(nodes, uint32_t{nodes[random() % nodes.size()]}, spare);
  }
  EXPECT_EQ(mapping_of(nodes), "(vector,(0,2500,16))");
}

TEST(ProcessMapping, IsLeftOutWhenMpichWouldAbortOnIt) {
  std::vector<uint32_t> nodes = full_nodes(2500, 16);
  for (uint32_t spare = 0; spare < 250; ++spare) nodes[spare * 160 + 5] = 2500 + spare / 16;
  EXPECT_EQ(mapping_of(nodes), std::nullopt);
}

class PmiServerTest : public testing::Test {
 protected:
  PmiServer::Answer ask(std::string_view line, size_t position = 0) {
    return server_.serve(world_.local[position], line);
  }

  World world_{.nodes = {0, 0, 1}, .local = {{.rank = 0}, {.rank = 1, .program = 3}}};
  PmiServer server_{world_};
};

TEST_F(PmiServerTest, SharesValuesOnceAllLocalRanksAreInTheBarrier) {
  EXPECT_EQ(ask("cmd=put kvsname=k key=a value=x y key=b").reply, "cmd=put_result rc=0\n");
  EXPECT_FALSE(ask("cmd=barrier_in").event);
  EXPECT_FALSE(ask("cmd=barrier_in").event);
  const PmiServer::Answer last = ask("cmd=barrier_in", 1);
  EXPECT_EQ(last.reply, "");
  EXPECT_EQ(std::get<FenceEntered>(last.event.value_or(ProtocolEvent())).bytes, "a x y key=b\n");

  server_.learn("c 1\nd \n");
  EXPECT_EQ(ask("cmd=get kvsname=k key=a").reply, "cmd=get_result rc=0 value=x y key=b\n");
  EXPECT_EQ(ask("cmd=get kvsname=k key=c").reply, "cmd=get_result rc=0 value=1\n");
  EXPECT_EQ(ask("cmd=get kvsname=k key=d").reply, "cmd=get_result rc=0 value=\n");
  EXPECT_EQ(ask("cmd=get kvsname=k key=b").reply, "cmd=get_result rc=-1 msg=not_found\n");
}

TEST_F(PmiServerTest, DescribesTheWorld) {
  EXPECT_EQ(ask("cmd=get_appnum", 1).reply, "cmd=appnum rc=0 appnum=3\n");
  EXPECT_EQ(ask("cmd=get key=PMI_process_mapping").reply,
            "cmd=get_result rc=0 value=(vector,(0,1,2),(1,1,1))\n");
}

TEST_F(PmiServerTest, RefusesWhatItLacksAtOnce) {
  EXPECT_FALSE(ask("cmd=init pmi_version=3 pmi_subversion=0").event);
  EXPECT_TRUE(ask("cmd=lookup_name service=s").reply.starts_with("cmd=lookup_result rc=-1"));
  EXPECT_EQ(ask("mcmd=spawn").reply + ask("nprocs=2").reply + ask("").reply, "");
  EXPECT_TRUE(ask("endcmd").reply.starts_with("cmd=spawn_result rc=-1"));
  EXPECT_TRUE(ask("cmd=put value").reply.starts_with("cmd=put_result rc=-1"));
}

TEST_F(PmiServerTest, RefusesASpawnOfSeveralProgramsOnce) {
  for (const char* line : {"mcmd=spawn", "totspawns=2", "spawnssofar=1", "endcmd", "mcmd=spawn",
                           "totspawns=2", "spawnssofar=2"}) {
    EXPECT_EQ(ask(line).reply, "");
  }
  EXPECT_TRUE(ask("endcmd").reply.starts_with("cmd=spawn_result rc=-1"));
}

std::string v2(std::string_view fields) { return fmt::format("{:<6}{}", fields.size(), fields); }

TEST_F(PmiServerTest, OffersLongValuesOnlyToLibrariesThatCanSendThem) {
  EXPECT_TRUE(ask("cmd=get_maxes\n").reply.ends_with(" vallen_max=1024\n"));
  world_.long_pmi_lines = true;
  EXPECT_TRUE(ask("cmd=get_maxes\n").reply.ends_with(" vallen_max=65536\n"));

  const std::string mapping = "PMI_process_mapping " + std::string(1024, '(');
  server_.learn(mapping);
  EXPECT_EQ(ask(v2("cmd=info-getjobattr;key=PMI_process_mapping;")).reply,
            v2("cmd=info-getjobattr-response;rc=0;found=FALSE;"));
}

TEST(PmiRequests, AreWholeOnlyWithTheirLastByte) {
  for (const std::string& request :
       {v2("cmd=abort;msg=two\nlines;"), std::string("    12cmd=kvs-get;"),
        std::string("cmd=pset_disconnected\n")}) {
    for (size_t size = 0; size < request.size(); ++size) {
      EXPECT_EQ(PmiServer::whole_request_in(request.substr(0, size)), std::nullopt) << size;
    }
    EXPECT_EQ(PmiServer::whole_request_in(request + "cmd=finalize\n"), request.size());
  }
}

TEST_F(PmiServerTest, BothProtocolsShareValuesAndEachRankLeavesTheBarrierInItsOwn) {
  EXPECT_EQ(ask(v2("cmd=kvs-put;key=a;value=;;x=y;;;")).reply, v2("cmd=kvs-put-response;rc=0;"));
  EXPECT_FALSE(ask(v2("cmd=kvs-fence;thrid=0x7;")).event);
  EXPECT_EQ(std::get<FenceEntered>(ask("cmd=barrier_in", 1).event.value_or(ProtocolEvent())).bytes,
            "a ;x=y;\n");
  EXPECT_EQ(server_.leave_barrier(),
            (PmiServer::Replies{{0, v2("cmd=kvs-fence-response;thrid=0x7;rc=0;")},
                                {1, "cmd=barrier_out rc=0\n"}}));
  EXPECT_EQ(ask(v2("cmd=kvs-get;jobid=;key=a;")).reply,
            v2("cmd=kvs-get-response;rc=0;found=TRUE;value=;;x=y;;;"));
}

class LastBarrierTest : public PmiServerTest {
 protected:
  // Both of this node's ranks say that they will wait, and so may the other node's rank.
  void start(bool will_other_wait) {
    for (const size_t position : {0, 1}) EXPECT_EQ(ask("cmd=pset_will_wait", position).reply, "");
    EXPECT_FALSE(ask("cmd=barrier_in").event);
    const std::string& part = parts_.emplace_back(
        std::get<FenceEntered>(ask("cmd=barrier_in", 1).event.value_or(ProtocolEvent())).bytes);
    server_.learn(part);
    if (will_other_wait) server_.learn(std::string_view(part).substr(part.size() / 2));
    EXPECT_EQ(server_.leave_barrier().size(), 2);
  }

  std::deque<std::string> parts_;
};

TEST_F(LastBarrierTest, IsUsedAndBreaksCountIfAllWillWait) {
  start(true);
  EXPECT_TRUE(ask("cmd=pset_peer_closed").event);
  EXPECT_EQ(ask("cmd=pset_will_all_wait").reply, "cmd=pset_waiting rc=0\n");
}

TEST_F(LastBarrierTest, NeitherHoldsIfOneRankOfTheLatestProgramWouldNotCome) {
  start(true);
  start(false);
  EXPECT_FALSE(ask("cmd=pset_peer_closed").event);
  EXPECT_EQ(ask("cmd=pset_will_all_wait").reply, "cmd=pset_waiting rc=1\n");
}

TEST_F(PmiServerTest, ANodesValueWakesWhoWaitsForItAndStaysOnTheNode) {
  EXPECT_EQ(ask(v2("cmd=info-getnodeattr;key=k;wait=FALSE;"), 1).reply,
            v2("cmd=info-getnodeattr-response;rc=0;found=FALSE;"));
  EXPECT_EQ(ask(v2("cmd=info-getnodeattr;key=k;wait=TRUE;"), 1).reply, "");
  EXPECT_TRUE(ask(v2("cmd=info-putnodeattr;key=other;value=1;")).late_replies.empty());
  EXPECT_EQ(
      ask(v2("cmd=info-putnodeattr;key=k;value=2;")).late_replies,
      (PmiServer::Replies{{1, v2("cmd=info-getnodeattr-response;rc=0;found=TRUE;value=2;")}}));
  EXPECT_FALSE(ask("cmd=barrier_in").event);
  EXPECT_EQ(std::get<FenceEntered>(ask("cmd=barrier_in", 1).event.value_or(ProtocolEvent())).bytes,
            "");
}

TEST_F(PmiServerTest, AnAbortOverPmi2HasTheStatusThatItsTextGives) {
  const auto status_of = [&](const std::string& fields) {
    return std::get<RankAborted>(ask(v2("cmd=abort;" + fields)).event.value_or(ProtocolEvent()))
        .status;
  };
  EXPECT_EQ(
      status_of("exitcode=-1;msg=application called MPI_Abort(comm=0x84000002, 42) - process 0;"),
      42);
  EXPECT_EQ(status_of("pset-status=7;msg=MPI_Abort(MPI_COMM_WORLD, 42);"), 7);
  EXPECT_EQ(status_of("msg=no memory, 0 bytes are left;"), 1);
}

TEST_F(PmiServerTest, Pmi2RefusesWhatItLacksOrAFenceWouldSpoil) {
  for (const char* fields : {"cmd=spawn;", "cmd=kvs-put;key=a b;value=1;", "nonsense",
                             "cmd=kvs-put;key=a;value=1\nb 2;", "cmd=kvs-put;value=1;"}) {
    EXPECT_EQ(Pmi2Message::parse(ask(v2(fields)).reply)["rc"], "-1") << fields;
  }
}

}  // namespace
}  // namespace pset::launch
