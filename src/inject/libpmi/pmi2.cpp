// The PMI-2 interface, as MPICH's and Slurm's pmi2.h declare it.
#include <tuple>

#include "inject/libpmi/connection.hpp"

namespace pset::libpmi {
namespace {

Message node_request(bool waits) {
  return Message("info-getnodeattr").add("wait", waits ? "TRUE" : "FALSE");
}

// Has `take` give the attribute's value to the caller, if there is one.
template <class Take>
int get_attribute(const Message& request, const char* name, int* found, Take take) {
  std::optional<std::string> value;
  if (const int code = get(request, name, value); code != kSuccess) return code;
  if (found != nullptr) *found = value ? 1 : 0;
  return value ? take(*value) : kSuccess;
}

int get_text(const Message& request, const char* name, char* text, int room, int* found) {
  return get_attribute(request, name, found,
                       [&](const std::string& value) { return give(value, text, room); });
}

int get_numbers(const Message& request, const char* name, int* numbers, int room, int* count,
                int* found) {
  if (numbers == nullptr || room < 0) return kInvalidArgument;
  return get_attribute(request, name, found, [&](const std::string& value) {
    const std::vector<int> all = numbers_in(value);
    const int fitting = std::min(room, static_cast<int>(all.size()));
    std::copy_n(all.begin(), fitting, numbers);
    return give(fitting, count);
  });
}

}  // namespace

// NOLINTBEGIN(readability-identifier-naming): the interface's names
extern "C" {

int PMI2_Init(int* spawned, int* size, int* rank, int* program) {
  const int code = begin();
  // A caller may leave out any of them.
  std::ignore = give(0, spawned);
  std::ignore = give(place().size, size);
  std::ignore = give(place().rank, rank);
  std::ignore = give(place().program, program);
  return code;
}

int PMI2_Initialized() { return place().is_known ? 1 : 0; }
int PMI2_Finalize() { return finish(); }
int PMI2_Abort(int /*whole_world*/, const char* message) {
  abort_world(Message("abort"), message, 1);
}

int PMI2_Job_GetId(char* name, int room) { return give(place().world, name, room); }
int PMI2_Job_GetRank(int* rank) { return give(place().rank, rank); }
int PMI2_Info_GetSize(int* size) { return give_local_size(size); }

int PMI2_KVS_Put(const char* key, const char* value) { return put("kvs-put", key, value); }
int PMI2_KVS_Fence() { return fence(); }

// Cray MPICH names no world. A value that is cut short has a negative length.
int PMI2_KVS_Get(const char* /*world*/, int /*owner*/, const char* key, char* value, int room,
                 int* length) {
  int whole = 0;
  const int code = get_shared(key, value, room, whole);
  if (length != nullptr) *length = code == kInvalidLength ? -whole : whole;
  return code == kInvalidLength && length != nullptr ? kSuccess : code;
}

int PMI2_Info_PutNodeAttr(const char* name, const char* value) {
  return put("info-putnodeattr", name, value);
}

int PMI2_Info_GetNodeAttr(const char* name, char* value, int room, int* found, int waits) {
  return get_text(node_request(waits != 0), name, value, room, found);
}

int PMI2_Info_GetNodeAttrIntArray(const char* name, int* numbers, int room, int* count,
                                  int* found) {
  return get_numbers(node_request(false), name, numbers, room, count, found);
}

int PMI2_Info_GetJobAttr(const char* name, char* value, int room, int* found) {
  return get_text(Message("info-getjobattr"), name, value, room, found);
}

int PMI2_Info_GetJobAttrIntArray(const char* name, int* numbers, int room, int* count, int* found) {
  return get_numbers(Message("info-getjobattr"), name, numbers, room, count, found);
}

// Slurm's addition: each rank gets the values of the ranks before and after it.
int PMIX_Ring(const char* value, int* rank, int* size, char* left, char* right, int room) {
  if (!place().is_known) return kNotInitialized;
  static int rings = 0;
  const std::string ring = "pset-ring-" + std::to_string(rings++) + '-';
  const auto key_of = [&](int step) {
    return ring + std::to_string((place().rank + place().size + step) % place().size);
  };
  int length = 0;
  const bool done = put("kvs-put", key_of(0).c_str(), value) == kSuccess && fence() == kSuccess &&
                    get_shared(key_of(-1).c_str(), left, room, length) == kSuccess &&
                    get_shared(key_of(1).c_str(), right, room, length) == kSuccess &&
                    give(place().rank, rank) == kSuccess && give(place().size, size) == kSuccess;
  return done ? kSuccess : kFail;
}

// The launcher has one world and no name service. A library that names these must still load.
int PMI2_Job_Spawn() { return kFail; }
int PMI2_Job_Connect() { return kFail; }
int PMI2_Job_Disconnect() { return kFail; }
int PMI2_Nameserv_publish() { return kFail; }
int PMI2_Nameserv_unpublish() { return kFail; }
int PMI2_Nameserv_lookup() { return kFail; }

}  // extern "C"
// NOLINTEND(readability-identifier-naming)

}  // namespace pset::libpmi
