#include "base/files.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

namespace pset {
namespace {

using namespace std::string_view_literals;
using testing::HasSubstr;

Result<std::string> read_back(std::string_view bytes, size_t limit_bytes = kMaxTextFileBytes) {
  const std::string path = fmt::format("{}pset-text-{}", testing::TempDir(), getpid());
  std::ofstream(path, std::ios::binary) << bytes;
  Result<std::string> text = read_text_file(path, limit_bytes);
  std::filesystem::remove(path);
  return text;
}

TEST(TextFile, LosesOnlyItsByteOrderMark) {
  EXPECT_EQ(read_back("\xEF\xBB\xBFone\r\n\r\ntwo").value(), "one\r\n\r\ntwo");
  EXPECT_EQ(read_back("").value(), "");
}

TEST(TextFile, NamesWhyItCannotBeRead) {
  EXPECT_THAT(read_back("\xFF\xFEx\0"sv).error().message, HasSubstr("UTF-16"));
  EXPECT_THAT(read_back("x\0y\0"sv).error().message, HasSubstr("zero bytes"));
  EXPECT_THAT(read_back("nid1\rnid2\r").error().message, HasSubstr("CR alone"));
  EXPECT_THAT(read_back("12345", 4).error().message, HasSubstr("longer than 4 bytes"));
  EXPECT_THAT(read_text_file(testing::TempDir() + "pset-absent").error().message,
              HasSubstr("No such file"));
  EXPECT_THAT(read_text_file(testing::TempDir()).error().message, HasSubstr("Is a directory"));
}

}  // namespace
}  // namespace pset
