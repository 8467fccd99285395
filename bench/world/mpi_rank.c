/* A real MPI program that tells of its start as stand_in.c does, and then sleeps. */
#include <mpi.h>

#include "record.h"

int main(void) {
  struct Record record = begin_record();
  int rank = 0;
  int size = 1;
  MPI_Init(NULL, NULL);
  record.fenced_ns = now_ns();
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Allreduce(MPI_IN_PLACE, &size, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  record.rank = rank;
  record.size = size;
  finish_record(&record);
  for (;;) pause();
}
