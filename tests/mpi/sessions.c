/* A model in standard MPI 4, with no MPI_Init, no MPI_COMM_WORLD and no call to pset.
 *
 * sessions FOLDER STEPS MS   works on the ocean, the atmosphere and between them, with checkpoints
 * sessions PLAY              one of the plays in main() */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static MPI_Session session;
static MPI_Group world;

static void expect(int condition, const char* otherwise) {
  if (condition) return;
  dprintf(1, "WRONG: %s\n", otherwise);
  exit(3);
}

static MPI_Group group(const char* name) {
  MPI_Group found = MPI_GROUP_NULL;
  expect(MPI_Group_from_session_pset(session, name, &found) == MPI_SUCCESS, name);
  return found;
}

static int rank_in(MPI_Group members) {
  int rank = 0;
  MPI_Group_rank(members, &rank);
  return rank;
}

static MPI_Comm make(MPI_Group members, const char* tag) {
  MPI_Comm comm = MPI_COMM_NULL;
  MPI_Comm_create_from_group(members, tag, MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &comm);
  return comm;
}

static unsigned sum(unsigned own, MPI_Comm comm) {
  unsigned all = 0;
  MPI_Allreduce(&own, &all, 1, MPI_UNSIGNED, MPI_SUM, comm);
  return all;
}

static void list_sets(void) {
  int count = 0;
  MPI_Session_get_num_psets(session, MPI_INFO_NULL, &count);
  for (int index = 0; index < count; ++index) {
    char name[MPI_MAX_PSET_NAME_LEN];
    char size[16];
    int length = 0;
    int found = 0;
    MPI_Info info = MPI_INFO_NULL;
    MPI_Session_get_nth_pset(session, MPI_INFO_NULL, index, &length, NULL);
    MPI_Session_get_nth_pset(session, MPI_INFO_NULL, index, &length, name);
    if (strncmp(name, "pset:", 5) != 0) continue;
    MPI_Session_get_pset_info(session, name, &info);
    MPI_Info_get_string(info, "mpi_size", &(int){sizeof size}, size, &found);
    printf("%s has %s:", name, size);
    MPI_Group members = group(name);
    MPI_Group_size(members, &length);
    for (int rank = 0; rank < length; ++rank) {
      MPI_Group_translate_ranks(members, 1, &rank, world, &found);
      printf(" %d", found);
    }
    puts("");
    MPI_Group_free(&members);
  }
}

/* Each message is sent on the older communicator first, and received on the newer first. */
static void reuse_tag(void) {
  int size = 0;
  MPI_Group_size(world, &size);
  const int rank = rank_in(world);
  MPI_Comm comms[2] = {make(world, "same")};
  for (int turn = 0; turn < 100; ++turn) {
    comms[1] = make(world, "same");
    for (int age = 0; age < 2; ++age) MPI_Send(&age, 1, MPI_INT, (rank + 1) % size, 0, comms[age]);
    for (int age = 1, got = 0; age >= 0; --age) {
      MPI_Recv(&got, 1, MPI_INT, (rank + size - 1) % size, 0, comms[age], MPI_STATUS_IGNORE);
      expect(got == age, "a message came on another communicator");
    }
    MPI_Comm_free(&comms[0]);
    comms[0] = comms[1];
  }
  MPI_Comm_free(&comms[0]);
}

static void only_the_ocean(void) {
  MPI_Group ocean = group("pset://ocean");
  if (rank_in(ocean) != MPI_UNDEFINED) {
    MPI_Comm comm = make(ocean, "ocean");
    printf("the ocean has %u\n", sum(1, comm));
    MPI_Comm_free(&comm);
  }
  MPI_Group_free(&ocean);
}

static void save(int step, unsigned state) {
  char name[64];
  snprintf(name, sizeof name, "saved.%s", getenv("PSET_VERSION"));
  FILE* file = fopen(name, "w");
  expect(
      file && fprintf(file, "%d %u\n", step, state) > 0 && !fclose(file) && !rename(name, "saved"),
      "no checkpoint");
  dprintf(1, "checkpoint at step %d\n", step);
}

static void run_model(int steps, int step_ms) {
  MPI_Group sides[2] = {group("pset://ocean"), group("pset://atmosphere")};
  MPI_Group coupled = group("pset://coupled");
  const int side = rank_in(sides[0]) == MPI_UNDEFINED;
  const int is_on_a_side = rank_in(sides[side]) != MPI_UNDEFINED;
  const int rank = rank_in(coupled);
  MPI_Comm comms[3];
  if (is_on_a_side) {
    comms[1] = make(sides[side], "side");
    MPI_Intercomm_create_from_groups(sides[side], 0, sides[!side], 0, "both", MPI_INFO_NULL,
                                     MPI_ERRORS_ARE_FATAL, &comms[2]);
  }
  comms[0] = make(coupled, "all");
  unsigned saved[2] = {0, 1};
  FILE* file = rank == 0 ? fopen("saved", "r") : NULL;
  if (file) expect(fscanf(file, "%u %u", &saved[0], &saved[1]) == 2 && !fclose(file), "a bad file");
  MPI_Bcast(saved, 2, MPI_UNSIGNED, 0, comms[0]);
  if (rank == 0) dprintf(1, "starting from step %u\n", saved[0]);
  unsigned state = saved[1];
  for (int step = (int)saved[0] + 1; step <= steps; ++step) {
    unsigned own = (state ^ state >> 13) * (2 * rank + 1) + step;
    if (is_on_a_side) own = sum(own * 31 + sum(own, comms[1]) * rank_in(sides[side]), comms[2]);
    state = sum(own ^ own >> (rank + 1), comms[0]);
    usleep(step_ms * 1000);
    if (rank == 0 && step % 10 == 0) save(step, state);
  }
  if (rank == 0) dprintf(1, "coupled: checksum %u\n", state);
  for (int index = 0; index < (is_on_a_side ? 3 : 1); ++index) MPI_Comm_free(&comms[index]);
  MPI_Group_free(&sides[0]);
  MPI_Group_free(&sides[1]);
  MPI_Group_free(&coupled);
}

/* Only the ocean has a session, which begins before MPI_Init or else ends after MPI_Finalize. */
static int overlap_world(int begins_first) {
  const int is_ocean = atoi(getenv("PSET_WORLD_RANK")) < 4;
  if (!begins_first) MPI_Init(NULL, NULL);
  if (is_ocean) MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
  if (begins_first ? MPI_Init(NULL, NULL) : MPI_Finalize()) return 1;
  return (is_ocean && MPI_Session_finalize(&session)) || (begins_first && MPI_Finalize());
}

int main(int argc, char** argv) {
  const char* play = argc == 2 ? argv[1] : "";
  if (strcmp(play, "before_world") == 0) return overlap_world(1);
  if (strcmp(play, "after_world") == 0) return overlap_world(0);
  const int has_world = strcmp(play, "beside_world") == 0;
  int rank = 0;
  if (has_world) MPI_Init(NULL, NULL);
  if (has_world) MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank >= 4) return MPI_Finalize(); /* only the ocean has a session */
  MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_RETURN, &session);
  world = group("mpi://WORLD");
  if (strcmp(play, "list") == 0 && rank_in(world) == 5) list_sets();
  if (strcmp(play, "reuse") == 0) reuse_tag();
  if (strcmp(play, "ocean") == 0 || has_world) only_the_ocean();
  if (strcmp(play, "unknown") == 0) group("pset://sea");
  if (argc == 4 && chdir(argv[1]) == 0) run_model(atoi(argv[2]), atoi(argv[3]));
  MPI_Group_free(&world);
  return MPI_Session_finalize(&session) || (has_world && MPI_Finalize());
}
