// The PMI-1 interface, as MPICH's and Slurm's pmi.h declare it.
#include "inject/libpmi/connection.hpp"

namespace pset::libpmi {

constexpr int kNameBytes = 256;
constexpr int kKeyBytes = 256;
constexpr int kValueBytes = 1024;

// NOLINTBEGIN(readability-identifier-naming): the interface's names
extern "C" {

int PMI_Init(int* spawned) {
  if (spawned != nullptr) *spawned = 0;
  return begin();
}

int PMI_Initialized(int* initialized) {
  if (initialized == nullptr) return kInvalidArgument;
  *initialized = place().is_known ? 1 : 0;
  return kSuccess;
}

int PMI_Finalize() { return finish(); }

int PMI_Abort(int status, const char* message) {
  abort_world(Message("abort").add("pset-status", status), message, status);
}

int PMI_Get_rank(int* rank) { return give(place().rank, rank); }
int PMI_Get_size(int* size) { return give(place().size, size); }
int PMI_Get_universe_size(int* size) { return give(place().size, size); }
int PMI_Get_appnum(int* program) { return give(place().program, program); }

int PMI_Get_clique_size(int* size) { return give_local_size(size); }

int PMI_Get_clique_ranks(int* ranks, int room) {
  const std::vector<int> local = local_ranks();
  if (local.empty()) return kFail;
  if (ranks == nullptr) return kInvalidArgument;
  if (room < std::ssize(local)) return kInvalidLength;
  std::ranges::copy(local, ranks);
  return kSuccess;
}

int PMI_KVS_Get_my_name(char* name, int room) { return give(place().world, name, room); }
int PMI_Get_id(char* name, int room) { return give(place().world, name, room); }
int PMI_Get_kvs_domain_id(char* name, int room) { return give(place().world, name, room); }

int PMI_Get_id_length_max(int* length) { return give(kNameBytes, length); }
int PMI_KVS_Get_name_length_max(int* length) { return give(kNameBytes, length); }
int PMI_KVS_Get_key_length_max(int* length) { return give(kKeyBytes, length); }
int PMI_KVS_Get_value_length_max(int* length) { return give(kValueBytes, length); }

int PMI_KVS_Put(const char* /*world*/, const char* key, const char* value) {
  return put("kvs-put", key, value);
}

int PMI_KVS_Commit(const char* /*world*/) { return kSuccess; }  // the launcher has each put already
int PMI_Barrier() { return fence(); }

int PMI_KVS_Get(const char* /*world*/, const char* key, char* value, int room) {
  int length = 0;
  return get_shared(key, value, room, length);
}

// The launcher has one world and no name service. A library that names these must still load.
int PMI_Spawn_multiple() { return kFail; }
int PMI_Publish_name() { return kFail; }
int PMI_Unpublish_name() { return kFail; }
int PMI_Lookup_name() { return kFail; }

}  // extern "C"
// NOLINTEND(readability-identifier-naming)

}  // namespace pset::libpmi
