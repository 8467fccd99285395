#include "base/text.hpp"

#include <gtest/gtest.h>

namespace pset {
namespace {

TEST(Text, NoControlReachesATerminalInAnyForm) {
  EXPECT_EQ(printable("a\x1b[\x7f\n"), R"(a\x1b[\x7f\x0a)");
  EXPECT_EQ(printable("\xc2\x9b[ \x9b[ \xe0\x82\x9b \xe2\x80"),
            R"(\xc2\x9b[ \x9b[ \xe0\x82\x9b \xe2\x80)");
  const std::string letters = "\u00a0\u00e9 \u011b \u6d77 \U0001f30a";
  EXPECT_EQ(printable(letters), letters);
}

TEST(Text, AShellExpandsNothingInAWord) { EXPECT_EQ(shell_word("$(a)'b"), R"('$(a)'\''b')"); }

}  // namespace
}  // namespace pset
