/* Stands in for a rank of MPICH 4.3. It makes the PMI calls of that MPI_Init: two fences, before
 * which each node's first rank puts an address, and then a node's ranks share out the gets of all.
 * It checks every answer, and sleeps until SIGUSR1. Without a process manager it only sleeps. */
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>

#include "addresses.h"
#include "record.h"

enum { kLongestRequest = 512, kLongestReply = 1 << 17 };

struct Nodes {
  int count;
  int own;
};

static int manager;

static void expect(int holds, const char* what) {
  if (holds) return;
  fprintf(stderr, "stand-in %d: wrong %s\n", number_in("PMI_RANK"), what);
  exit(3);
}

/* The reply's value, or "" if it has none. */
static char* call(const char* format, ...) {
  static char reply[kLongestReply];
  char request[kLongestRequest];
  va_list arguments;
  va_start(arguments, format);
  const int length = vsnprintf(request, sizeof request, format, arguments);
  va_end(arguments);
  expect(write(manager, request, length) == length, "socket");
  size_t size = 0;
  while (size == 0 || reply[size - 1] != '\n') {
    const ssize_t count = read(manager, reply + size, sizeof reply - size);
    expect(count > 0, "socket");
    size += count;
  }
  reply[size - 1] = '\0';
  char* value = strstr(reply, "value=");
  return value ? value + strlen("value=") : reply + size - 1;
}

/* From "(vector,(first node,nodes,ranks on each),...)", for nodes that each hold one block. */
static struct Nodes read_mapping(char* text, int rank, int size) {
  struct Nodes nodes = {0, -1};
  int first_rank = 0;
  while ((text = strstr(text, ",(")) != NULL) {
    const int first = (int)strtol(text + 2, &text, 10);
    const int count = (int)strtol(text + 1, &text, 10);
    const int each = (int)strtol(text + 1, &text, 10);
    expect(first == nodes.count, "numbering of nodes");
    if (rank >= first_rank && rank < first_rank + count * each) {
      nodes.own = first + (rank - first_rank) / each;
      expect(each == number_in("PSET_LOCAL_SIZE"), "size of the node");
      expect((rank - first_rank) % each == number_in("PSET_LOCAL_RANK"), "place on the node");
    }
    nodes.count += count;
    first_rank += count * each;
  }
  expect(first_rank == size && nodes.own >= 0, "mapping");
  return nodes;
}

static void check_address(int fence, int node, const char* stamp) {
  char expected[kLongestRequest];
  snprintf(expected, sizeof expected, ADDRESS_VALUE, stamp, node);
  const char* value = call("cmd=get kvsname=k key=" ADDRESS_KEY "\n", fence, node);
  expect(strcmp(value, expected) == 0, "address");
}

static void wire_up(struct Record* record) {
  const int local_rank = number_in("PSET_LOCAL_RANK");
  const int local_size = number_in("PSET_LOCAL_SIZE");
  const char* stamp = getenv("PSET_STAMP");
  call("cmd=init pmi_version=1 pmi_subversion=1\n");
  call("cmd=get_maxes\n");
  call("cmd=get_appnum\n");
  call("cmd=get_my_kvsname\n");
  const struct Nodes nodes = read_mapping(call("cmd=get kvsname=k key=PMI_process_mapping\n"),
                                          (int)record->rank, (int)record->size);
  for (int fence = 0; fence < 2; ++fence) {
    if (local_rank == 0) {
      call("cmd=put kvsname=k key=" ADDRESS_KEY " value=" ADDRESS_VALUE "\n", fence, nodes.own,
           stamp, nodes.own);
    }
    call("cmd=barrier_in\n");
    check_address(fence, nodes.own, stamp);
  }
  record->fenced_ns = now_ns();
  for (int node = local_rank; node < nodes.count; node += local_size) check_address(1, node, stamp);
}

static void wake(int signal_number) { (void)signal_number; }

int main(void) {
  struct Record record = begin_record();
  sigset_t finish;
  sigset_t before;
  sigemptyset(&finish);
  sigaddset(&finish, SIGUSR1);
  sigprocmask(SIG_BLOCK, &finish, &before);
  signal(SIGUSR1, wake);
  record.rank = number_in("PMI_RANK");
  record.size = number_in("PMI_SIZE");
  manager = number_in("PMI_FD");
  if (manager != 0) wire_up(&record);
  finish_record(&record);
  sigsuspend(&before);
  if (manager == 0) return 0;
  call("cmd=barrier_in\n");
  call("cmd=finalize\n");
  return 0;
}
