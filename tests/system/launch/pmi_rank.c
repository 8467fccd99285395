/* Starts as an MPI library does that calls libpmi or libpmi2: pmi_rank 1|2 [ABORTING_RANK].
 * It prints a line like the probe's, and waits until a file named "stop" exists. */
#include <assert.h>
#include <slurm/pmi2.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/* Debian's pmi.h would bring all of Slurm's plugins along. */
enum { PMI_ERR_INIT = 1, PMI_ERR_INVALID_LENGTH = 8 };
int PMI_Init(int*), PMI_Get_rank(int*), PMI_Get_size(int*), PMI_Get_appnum(int*);
int PMI_Barrier(void), PMI_Finalize(void), PMI_Abort(int, const char*);
int PMI_Get_clique_size(int*), PMI_Get_clique_ranks(int*, int);
int PMI_KVS_Get_my_name(char*, int), PMI_KVS_Commit(const char*);
int PMI_KVS_Put(const char*, const char*, const char*);
int PMI_KVS_Get(const char*, const char*, char*, int);

static int rank, size, program, spawned;
static char world[256], value[1024];

static const char* key_of(int owner) {
  static char key[64];
  snprintf(key, sizeof key, "address-%d", owner);
  return key;
}

static const char* value_of(int owner) {
  static char text[1000];
  snprintf(text, sizeof text, "host=a b#%0900d", owner);
  return text;
}

static void start_pmi1(int aborter) {
  int neighbours[2];
  int count = 0;
  assert(PMI_Get_rank(&rank) == PMI_ERR_INIT);
  assert(PMI_Init(&spawned) == 0 && PMI_Get_rank(&rank) == 0 && PMI_Get_size(&size) == 0);
  assert(PMI_Get_appnum(&program) == 0 && PMI_KVS_Get_my_name(world, sizeof world) == 0);
  if (rank == aborter) PMI_Abort(42, "it is over");
  assert(PMI_KVS_Put(world, key_of(rank), value_of(rank)) == 0);
  assert(PMI_KVS_Commit(world) == 0 && PMI_Barrier() == 0);
  for (int other = 0; other < size; ++other) {
    assert(PMI_KVS_Get(world, key_of(other), value, sizeof value) == 0);
    assert(strcmp(value, value_of(other)) == 0);
  }
  assert(PMI_KVS_Get(world, key_of(0), value, 10) == PMI_ERR_INVALID_LENGTH);
  assert(PMI_KVS_Get(world, "nothing", value, sizeof value) != 0);
  assert(PMI_Get_clique_size(&count) == 0 && count == 2);
  assert(PMI_Get_clique_ranks(neighbours, 2) == 0 && neighbours[1] == (rank | 1));
}

static void start_pmi2(int aborter) {
  int length = 0;
  int found = 0;
  assert(PMI2_Init(&spawned, &size, &rank, &program) == 0);
  assert(PMI2_Job_GetId(world, sizeof world) == 0);
  if (rank == aborter) PMI2_Abort(1, "application called MPI_Abort(MPI_COMM_WORLD, 42)");
  assert(PMI2_Info_GetJobAttr("PMI_process_mapping", value, sizeof value, &found) == 0 && found);
  assert(strcmp(value, "(vector,(0,3,2))") == 0);
  if (rank % 2 == 1) assert(PMI2_Info_PutNodeAttr("segment", value_of(rank)) == 0);
  assert(PMI2_Info_GetNodeAttr("segment", value, sizeof value, &found, 1) == 0 && found);
  assert(strcmp(value, value_of(rank | 1)) == 0);
  assert(PMI2_KVS_Put(key_of(rank), value_of(rank)) == 0 && PMI2_KVS_Fence() == 0);
  for (int other = 0; other < size; ++other) {
    assert(PMI2_KVS_Get(NULL, other, key_of(other), value, sizeof value, &length) == 0);
    assert(strcmp(value, value_of(other)) == 0 && length == (int)strlen(value));
  }
  assert(PMI2_KVS_Get(world, PMI2_ID_NULL, "nothing", value, sizeof value, &length) != 0);
  assert(PMI2_Nameserv_lookup("service", NULL, value, sizeof value) != 0);
}

int main(int count, char** words) {
  const int is_first = strcmp(words[1], "1") == 0;
  (is_first ? start_pmi1 : start_pmi2)(count > 2 ? atoi(words[2]) : -1);
  printf("{\"rank\": %d, \"size\": %d, \"pid\": %d, \"restarts\": %s}\n", rank, size, getpid(),
         getenv("PSET_RESTARTS"));
  fflush(stdout);
  while (access("stop", F_OK) != 0) usleep(50000);
  return is_first ? PMI_Finalize() : PMI2_Finalize();
}
