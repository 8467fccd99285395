# A statically linked program ran as worlds of size 1

- **Found by** the model that listed what the journal and the manual admit.
- **Cause.** An MPI library was known only by its file's name.
- **Fix.** A silent rank's program is searched, once, for a message of MPICH's or Open MPI's start-up.
- **Test.** `test_a_static_program_that_never_calls_is_an_error`, with MPICH. It fails on the programs of 0.3.0. Open MPI's
  message was only checked against its shared libraries.
- **Cost.** The launcher reads each program that has no shared MPI library once. Not measured.
- **Wrong turns.** The name of MPICH's start-up function is not in a stripped program.
