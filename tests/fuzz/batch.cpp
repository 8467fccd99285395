// Any bytes as an entry's batch: decoded, encoded again, and applied.
#include "directory/directory.hpp"
#include "support/small_job.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace pset;
  const Result<Batch> batch = decode<Batch>({reinterpret_cast<const char*>(data), size});
  if (!batch) return 0;
  const std::string again = encode(*batch);
  PSET_ASSERT(encode(decode<Batch>(again).value()) == again);

  Directory directory;
  PSET_ASSERT(directory.apply(Index(1), {}, {.layout = small_layout()}));
  for (const Change& change : batch->changes) {
    if (!directory.apply(Index(2), {}, change)) break;
  }
  return 0;
}
