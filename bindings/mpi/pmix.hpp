// The parts of PMIx's stable ABI that this library uses. Open MPI's packages lack that header.
#pragma once

#include <sys/types.h>

#include <array>
#include <cstddef>
#include <cstdint>

struct pmix_proc {
  std::array<char, 256> job;
  uint32_t rank;
};

struct pmix_proc_info {
  pmix_proc process;
  char* host;
  char* program;
  pid_t pid;
  int exit_code;
  uint8_t state;
};

struct pmix_data_array {
  uint16_t type;
  size_t size;
  void* items;
};

struct pmix_info {
  std::array<char, 512> key;
  uint32_t flags;
  alignas(void*) uint16_t type;
  union {
    pmix_data_array* array;
    pmix_proc* process;
  };
  std::array<void*, 2> rest_of_the_union;
};

struct pmix_query {
  const char** keys;
  pmix_info* qualifiers;
  size_t qualifier_count;
};

using pmix_event_done = void (*)(int status, pmix_info* results, size_t count, void* then,
                                 void* then_argument, void* argument);

constexpr uint16_t kPmixBool = 1;
constexpr uint16_t kPmixString = 3;
constexpr uint16_t kPmixInt = 6;
constexpr uint16_t kPmixProc = 22;
constexpr uint16_t kPmixProcInfo = 38;
constexpr uint16_t kPmixArray = 39;

extern "C" {
void PMIx_Load_procid(pmix_proc* process, const char* job, uint32_t rank);
pmix_info* PMIx_Info_create(size_t count);
int PMIx_Info_load(pmix_info* info, const char* key, const void* data, uint16_t type);
void PMIx_Info_free(pmix_info* infos, size_t count);
int PMIx_Group_construct(const char* name, const pmix_proc* members, size_t member_count,
                         const pmix_info* directives, size_t directive_count, pmix_info** results,
                         size_t* result_count);
int PMIx_Job_control(const pmix_proc* targets, size_t target_count, const pmix_info* directives,
                     size_t directive_count, pmix_info** results, size_t* result_count);
int PMIx_Notify_event(int event, const pmix_proc* source, uint8_t range, const pmix_info* details,
                      size_t detail_count, void* then, void* argument);
int PMIx_Query_info(pmix_query* queries, size_t count, pmix_info** results, size_t* result_count);
}
