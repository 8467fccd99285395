#include "detector/witness.hpp"

#include <gtest/gtest.h>

#include "../agreement/fixtures.hpp"

namespace pset::test {
namespace {

using namespace std::chrono_literals;

// The witness alone can't reach the node, until that is cut off with the coordinator.
TEST(Witness, ASilenceDoesNotCountFromABeatThatTheNodeMayHaveAnswered) {
  MemoryDisk disk;
  const Log log = disk.found(1, genesis(5));
  const Patience patience(log.genesis().settings);
  const SideProofs proofs(log.genesis().settings);
  Witness witness(log.membership(), patience, proofs);
  std::vector<Address> probes;
  std::vector<Testimony> words;
  const auto beat = [&](Duration at, Term term) {
    witness.flush(kStart + at, probes, words);
    witness.review(kStart + at, term, {}, [](NodeId) { return true; });
    witness.contact(kStart + at);
    witness.beat(kStart + at, term, at, {});
  };
  beat(0ms, Term(1));
  witness.doubt(kStart + 25ms, NodeId(2), true);
  for (const Duration at : {100ms, 200ms, 300ms}) beat(at, Term(1));
  beat(500ms, Term(2));
  beat(600ms, Term(2));
  witness.flush(kStart + 620ms, probes, words);
  EXPECT_EQ(words.back().sample.value_or(Sample()).watched, 100ms);
}

// How soon a witness first speaks of a silent node, after beats that took so long to their quorum.
Duration time_to_first_word(const std::vector<Duration>& beats, bool alone) {
  MemoryDisk disk;
  const Log log = disk.found(1, genesis(5));
  Patience patience(log.genesis().settings);
  for (const Duration beat : beats) patience.note_reply(beat);
  const SideProofs proofs(log.genesis().settings);
  Witness witness(log.membership(), patience, proofs);
  std::vector<Address> probes;
  std::vector<Testimony> words;
  witness.doubt(kStart, NodeId(2), alone);
  for (Duration waited{}; waited < 1s; waited += 1ms) {
    witness.flush(kStart + waited, probes, words);
    if (!words.empty()) return waited;
  }
  return 1s;
}

TEST(Witness, OneSlowBeatAmongPromptOnesDoesNotDelayAParentsFirstWord) {
  EXPECT_EQ(time_to_first_word({10ms, 150ms}, true), time_to_first_word({10ms}, true));
}

TEST(Witness, FirstWordsWaitWhileAllBeatsAreSlowAndAnObserversWaitsForAny) {
  const Duration usual = time_to_first_word({10ms}, true);
  EXPECT_EQ(time_to_first_word({140ms, 150ms}, true), usual + 200ms);
  EXPECT_EQ(time_to_first_word({10ms, 150ms}, false), usual + 200ms);
}

}  // namespace
}  // namespace pset::test
