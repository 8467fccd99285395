#include "run/torn_log.hpp"

#include <fstream>

#include "storage/format.hpp"

namespace pset::drill {
namespace {

std::string read_at(std::istream& file, uint64_t offset, size_t size) {
  std::string bytes(size, '\0');
  file.seekg(static_cast<std::streamoff>(offset)).read(bytes.data(), std::ssize(bytes));
  file.clear();
  return bytes;
}

}  // namespace

void tear_log(const std::filesystem::path& log) {
  using namespace log_format;
  std::fstream file(log, std::ios::binary | std::ios::in | std::ios::out);
  const auto header = parse_file_header(read_at(file, 0, kFileHeaderBytes)).value_or(std::nullopt);
  if (!header) return;

  // Only headers are read: verifying thousands of logs would delay the restart by seconds.
  Place end{header->salt, kFileHeaderBytes};
  while (const auto size = record_size(end, read_at(file, end.offset, kRecordHeaderBytes))) {
    end.offset += *size;
  }
  Write write;
  write.entries.assign(8, std::make_shared<const Entry>());
  const std::string record = make_record(end, write).bytes;
  file.seekp(static_cast<std::streamoff>(end.offset)) << record.substr(0, record.size() / 2);
}

}  // namespace pset::drill
