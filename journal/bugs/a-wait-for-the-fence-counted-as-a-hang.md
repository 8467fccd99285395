# With the MPI library, a wait for the fence counted as a hang

- **Showed.** A `--fence-command` that outlasted `--progress-limit` had the world rebuilt as hung, once for each limit. Each time counted as a crash.
- **Cause.** These ranks wait for the fence inside `pset_mpi_rebuild`, after their meeting, and their launcher did not know that they were held up.
- **Fix.** The launcher counts no time against the limit while a lost host is unfenced.
- **Test.** `test_a_wait_for_the_fence_is_no_hang`.
