// A collective write succeeds only once every rank has come to the end of its part. Each writes its
// own, so without a barrier the call would succeed beside a dead rank's hole.
#pragma once

#include <mpi.h>

namespace pset::mpi {

// The start of Open MPI's ompio_file_t.
struct OpenFile {
  int descriptor;
  MPI_File handle;
  MPI_Offset position;
  MPI_Offset displacement;
  int rank;
  int size;
  int mode;
  int permissions;
  MPI_Comm comm;
  const char* name;
  const char* full_name;
  const char* representation;
};

// Before MPI_Init.
void tune_files();

}  // namespace pset::mpi
