#include "directory/folder_votes.hpp"

#include <gtest/gtest.h>

namespace pset {
namespace {

// Each character is a node's mark, with '?' for no report and ' ' for a report without a mark.
// Returns each node's verdict: '?' is open, '+' shared and '-' apart.
std::string verdicts(std::string_view marks, size_t absent = 0) {
  FolderVotes votes;
  Bitmap voters;
  for (uint32_t node = 0; node < marks.size(); ++node) {
    voters.set(NodeId(node));
    if (marks[node] != '?')
      votes.note(NodeId(node), marks[node] == ' ' ? "" : std::string{marks[node]});
  }
  std::string text;
  voters.for_each([&](NodeId node) {
    text += std::string_view("?+-")[static_cast<size_t>(votes.verdict(node, voters, absent))];
  });
  return text;
}

TEST(FolderVotes, TheFolderThatMostNodesSeeWins) {
  EXPECT_EQ(verdicts("bab"), "+-+");
  EXPECT_EQ(verdicts("accb"), "-++-");
  EXPECT_EQ(verdicts("a"), "+");
}

TEST(FolderVotes, TheOlderMarkWinsATie) { EXPECT_EQ(verdicts("baab"), "-++-"); }

TEST(FolderVotes, NothingIsDecidedThatLaterReportsCouldOverturn) {
  EXPECT_EQ(verdicts("a??"), "???");
  EXPECT_EQ(verdicts("aa?"), "++?");
  EXPECT_EQ(verdicts("bba?"), "????");
  EXPECT_EQ(verdicts("aa", 3), "??");
}

TEST(FolderVotes, ANodeWithoutAMarkHoldsUpNobody) { EXPECT_EQ(verdicts("  a"), "+++"); }

}  // namespace
}  // namespace pset
