# Coupled MPICH programs hung in MPI_Finalize

- **Found by** a model tester.
- **Showed as** a sound job that never ended, if one of its programs loaded MPI with `dlopen`, was built for the standard ABI, or lacked the preloaded library.
- **Cause.** Each rank decided by itself whether to add an `MPI_Barrier` to `MPI_Finalize`.
- **Fix.** The barrier stands in front of UCX and libfabric, and is used only if all ranks have announced it. See [the last barrier](../last-barrier.md).
- **Cost.** One more fence of the launchers at the end, in place of MPI's own barrier. A world in which a rank lacks the library is not watched for breaks.
- **Test.** `tests/cases/clients/coupled-mpich-programs-hang-in-finalize`, `test_a_world_ends_though_one_rank_lacks_the_preloaded_library` and `LastBarrierTest`.
