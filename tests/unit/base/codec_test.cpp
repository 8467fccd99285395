#include "base/codec.hpp"

#include <gtest/gtest.h>
#include <protozero/pbf_writer.hpp>

#include "base/bitmap.hpp"
#include "base/runs.hpp"

namespace pset {
namespace {

struct Nothing {};

struct Sample {
  Term term;
  int32_t signed_number = 0;
  Duration duration{};
  std::string text;
  std::vector<NodeId> nodes;
  Runs runs;
  std::optional<Bitmap> bitmap;
  std::variant<pset::Run, Nothing> choice;
  PSET_FIELDS(term, signed_number, duration, text, nodes, runs, bitmap, choice)
};

struct OlderSample {
  Term term;
  PSET_FIELDS(term)
};

Sample sample() {
  return {Term(7),      -3,       Duration(-9), std::string("a\0b", 3), {NodeId(0), NodeId(300)},
          {{5, 2, -1}}, Bitmap{}, Nothing{}};
}

struct Tables {
  std::map<std::string, Runs> ordered;
  std::unordered_map<NodeId, uint32_t> unordered;
  std::deque<pset::Run> queue;
  bool operator==(const Tables&) const = default;
  PSET_FIELDS(ordered, unordered, queue)
};

TEST(Codec, KeepsMapsAndDeques) {
  const Tables tables{
      {{"", {}}, {"a", {{1, 2, 3}}}}, {{NodeId(0), 0}, {NodeId(4), 9}}, {{5, 1, 1}}};
  EXPECT_EQ(decode<Tables>(encode(tables)).value(), tables);
}

TEST(Codec, KeepsEveryKindOfMember) {
  const auto copy = decode<Sample>(encode(sample()));
  ASSERT_TRUE(copy);
  EXPECT_EQ(copy->term, Term(7));
  EXPECT_EQ(copy->signed_number, -3);
  EXPECT_EQ(copy->duration, Duration(-9));
  EXPECT_EQ(copy->text, sample().text);
  EXPECT_EQ(copy->nodes, sample().nodes);
  EXPECT_EQ(copy->runs, sample().runs);
  EXPECT_TRUE(copy->bitmap);
  EXPECT_TRUE(std::holds_alternative<Nothing>(copy->choice));
}

struct Text {
  std::optional<std::string> text;
  PSET_FIELDS(text)
};
struct Parcel {
  Text inner;
  uint64_t after = 0;
  PSET_FIELDS(inner, after)
};

TEST(Codec, WritesNestedLengthsAsProtozeroDoes) {
  EXPECT_EQ(encode(Parcel{}), std::string("\x0a\x00\x10\x00", 4));
  for (const size_t size : {0, 125, 126, 16'380, 16'381, 3'000'000}) {
    const std::string text(size, 'x');
    std::string expected;
    protozero::pbf_writer outer(expected);
    protozero::pbf_writer(outer, 1).add_bytes(1, text);
    outer.add_uint64(2, UINT64_MAX);
    EXPECT_TRUE(encode(Parcel{{text}, UINT64_MAX}) == expected) << size;
  }
}

TEST(Codec, SkipsFieldsThatItDoesNotKnow) {
  EXPECT_EQ(decode<OlderSample>(encode(sample())).value().term, Term(7));
}

TEST(Codec, RefusesAnInvalidValueAndACutOne) {
  Sample wrong = sample();
  wrong.runs[0].count = 7;  // counts down past zero
  EXPECT_FALSE(decode<Sample>(encode(wrong)));
  const std::string bytes = encode(sample());
  EXPECT_FALSE(decode<Sample>(bytes.substr(0, bytes.size() - 1)));
}

struct WithRuns {
  Runs runs;
  PSET_FIELDS(runs)
};
struct WithNumbers {
  std::vector<uint32_t> numbers;
  PSET_FIELDS(numbers)
};

TEST(Codec, PacksRunsAndRefusesAPartOfOne) {
  EXPECT_EQ(encode(WithRuns{{{5, 2, -1}, {9, 1, 1}}}), encode(WithNumbers{{5, 2, 1, 9, 1, 2}}));
  EXPECT_FALSE(decode<WithRuns>(encode(WithNumbers{{5, 2, 1, 9, 1}})));
}

}  // namespace
}  // namespace pset
