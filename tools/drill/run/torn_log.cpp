#include "run/torn_log.hpp"

#include <fstream>

#include "storage/format.hpp"

namespace pset::drill {

void tear_log(const std::filesystem::path& log) {
  std::string bytes(log_format::kFileHeaderBytes, '\0');
  std::ifstream(log, std::ios::binary).read(bytes.data(), std::ssize(bytes));
  const auto header = log_format::parse_file_header(bytes).value_or(std::nullopt);
  if (!header) return;

  Write write;
  write.entries.assign(8, std::make_shared<const Entry>());
  const std::string record =
      log_format::make_record({header->salt, std::filesystem::file_size(log)}, write).bytes;
  std::ofstream(log, std::ios::binary | std::ios::app) << record.substr(0, record.size() / 2);
}

}  // namespace pset::drill
