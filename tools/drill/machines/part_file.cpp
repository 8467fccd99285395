// A part as a file: its calls in columns of small numbers, the rest as encoded, and all of it in
// xz.
#include <lzma.h>

#include <fstream>
#include <sstream>
#include <unordered_map>

#include "base/descriptor.hpp"
#include "machines/part.hpp"
#include "rig/system.hpp"

namespace pset::drill {
namespace {

constexpr uint32_t kPreset = 4;
constexpr size_t kMostBytes = size_t{1} << 30;  // unpacked

// What a call asked and got. Most are the same for a whole machine, and are stored once.
struct Columns {
  std::vector<Call> outcomes;     // with no slot and no times
  std::vector<uint32_t> outcome;  // counted back from the first that is yet to be used
  std::vector<uint32_t> slot;
  std::vector<int64_t> end;    // in ticks after the end of the call before
  std::vector<int64_t> begin;  // in ticks after origin()
  [[nodiscard]] bool valid() const {
    return outcome.size() == slot.size() && end.size() == slot.size() &&
           begin.size() == slot.size();
  }
  PSET_FIELDS(outcomes, outcome, slot, end, begin)
};

struct PartFile {
  Part part;  // with no calls
  std::vector<Columns> calls;
  [[nodiscard]] bool valid() const { return calls.size() == part.sittings.size(); }
  PSET_FIELDS(part, calls)
};

// Guesses when a call began: a wait as the slot's last one ended, and a meeting at its arrival.
class Origins {
 public:
  Nanos next(const Call& call) {
    if (call.op == Op::kWait) return std::exchange(waits_[call.slot], call.end);
    if (call.op == Op::kArrive) arrivals_[call.slot] = call.end;
    return call.is_meeting() ? arrivals_[call.slot] : call.end;
  }

 private:
  std::unordered_map<uint32_t, Nanos> waits_;
  std::unordered_map<uint32_t, Nanos> arrivals_;
};

Columns to_columns(const std::vector<Call>& calls) {
  Columns columns;
  std::unordered_map<std::string, uint32_t> known;
  Origins origins;
  Nanos last{};
  for (const Call& call : calls) {
    Call outcome = call;
    outcome.slot = 0;
    outcome.begin = outcome.end = {};
    const auto [entry, fresh] = known.try_emplace(encode(outcome), known.size());
    columns.outcome.push_back(columns.outcomes.size() - entry->second);
    if (fresh) columns.outcomes.push_back(outcome);
    columns.slot.push_back(call.slot);
    columns.end.push_back((call.end - std::exchange(last, call.end)) / kTick);
    columns.begin.push_back((call.begin - origins.next(call)) / kTick);
  }
  return columns;
}

Result<std::vector<Call>> from_columns(const Columns& columns) {
  std::vector<Call> calls;
  calls.reserve(columns.slot.size());
  Origins origins;
  Nanos last{};
  size_t used = 0;
  for (size_t row = 0; row < columns.slot.size(); ++row) {
    const size_t outcome = used - columns.outcome[row];
    if (outcome >= columns.outcomes.size()) return fail(PSET_BAD_ARGUMENT, "a call has no outcome");
    used = std::max(used, outcome + 1);
    Call& call = calls.emplace_back(columns.outcomes[outcome]);
    call.slot = columns.slot[row];
    call.end = last += columns.end[row] * kTick;
    call.begin = origins.next(call) + columns.begin[row] * kTick;
  }
  return calls;
}

const uint8_t* bytes_of(const std::string& text) {
  return reinterpret_cast<const uint8_t*>(text.data());
}

std::string compress(const std::string& plain) {
  std::string packed(lzma_stream_buffer_bound(plain.size()), '\0');
  size_t size = 0;
  const lzma_ret status =
      lzma_easy_buffer_encode(kPreset, LZMA_CHECK_CRC64, nullptr, bytes_of(plain), plain.size(),
                              reinterpret_cast<uint8_t*>(packed.data()), &size, packed.size());
  if (status != LZMA_OK) throw std::bad_alloc();
  packed.resize(size);
  return packed;
}

Result<std::string> decompress(const std::string& packed) {
  lzma_ret status = LZMA_BUF_ERROR;
  for (size_t room = packed.size() * 16 + 1; status == LZMA_BUF_ERROR && room < kMostBytes;
       room *= 4) {
    std::string plain(room, '\0');
    uint64_t memory = kMostBytes;
    size_t read = 0;
    size_t size = 0;
    status = lzma_stream_buffer_decode(&memory, 0, nullptr, bytes_of(packed), &read, packed.size(),
                                       reinterpret_cast<uint8_t*>(plain.data()), &size, room);
    if (status == LZMA_OK) return plain.substr(0, size);
  }
  return fail(PSET_BAD_ARGUMENT, "it is damaged, or is no part of a history");
}

Result<Part> unpack(PartFile file) {
  for (size_t number = 0; number < file.calls.size(); ++number) {
    auto calls = from_columns(file.calls[number]);
    if (!calls) return tl::unexpected(calls.error());
    file.part.sittings[number].history.calls = std::move(*calls);
  }
  return std::move(file.part);
}

}  // namespace

void write_part(const std::filesystem::path& file, Part part) {
  PartFile packed{std::move(part)};
  for (Sitting& sitting : packed.part.sittings) {
    packed.calls.push_back(to_columns(std::exchange(sitting.history.calls, {})));
  }
  write_file(file, compress(encode(packed)));
}

Result<Part> read_part(const std::filesystem::path& file) {
  std::ifstream in(file, std::ios::binary);
  if (!in) return fail_errno("read " + file.string());
  std::ostringstream bytes;
  bytes << in.rdbuf();
  return decompress(bytes.str())
      .and_then(decode<PartFile>)
      .and_then(unpack)
      .map_error([&](Error error) {
        error.message = fmt::format("{}: {}", file.string(), error.message);
        return error;
      });
}

}  // namespace pset::drill
