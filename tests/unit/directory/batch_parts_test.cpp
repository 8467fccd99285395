#include "directory/batch_parts.hpp"

#include <gtest/gtest.h>

namespace pset {
namespace {

SetChange version_of(const std::string& name, uint64_t version) {
  return {.set = {name, Version(version)}, .splices = {{1, 2, {{3, 4}}}}, .digest = version};
}

Batch sample() {
  return {{{.attached = {{.request = RequestId(5), .process = ProcessId(1)}},
            .departed = {{{{7, 1}}}},
            .sets = {version_of("a", 1), version_of("ab", 1)}},
           {.met = {{{"a", Version(1)}, 1}}, .outcomes = {{RequestId(6), PSET_CONFLICT, "no"}}},
           {.sets = {version_of("b", 9), version_of("a", 2)}, .author = ProcessId(1)}}};
}

TEST(BatchParts, FindOneNamesVersionsInOrder) {
  const Batch wanted{{{.sets = {version_of("a", 1)}}, {.sets = {version_of("a", 2)}}}};
  EXPECT_EQ(encode(decode_versions_of("a", encode(sample())).value()), encode(wanted));
  EXPECT_TRUE(decode_versions_of("c", encode(sample())).value().changes.empty());
}

TEST(BatchParts, FindTheOutcomesOfAttachesAndOfChanges) {
  const std::string batch = encode(sample());
  EXPECT_TRUE(settles(batch, {.id = RequestId(5), .action = Attach{}}).value());
  EXPECT_TRUE(settles(batch, {.id = RequestId(6), .action = Attach{}}).value());
  EXPECT_TRUE(settles(batch, {.id = RequestId(6), .action = Publish{}}).value());
  EXPECT_FALSE(settles(batch, {.id = RequestId(7), .action = Attach{}}).value());
  EXPECT_FALSE(settles(batch, {.id = RequestId(7), .action = Publish{}}).value());
}

TEST(BatchParts, RefuseABatchThatIsCutShort) {
  std::string batch = encode(sample());
  batch.pop_back();
  EXPECT_FALSE(decode_versions_of("a", batch));
  EXPECT_FALSE(settles(batch, {}));
}

}  // namespace
}  // namespace pset
