# A helper with a group of its own outlived a kill of launcher, backstop and warden

- **Cause.** Only the ranks' groups and the MPI process were tied to the life of a process of ours.
- **Fix.** The warden ties every group below it. The preloaded library tells it of each new one, and a walk each second finds the others. The launcher's tie went.
- **Rejected.** Ties in the launcher: it may be frozen while the other two are killed. The walk alone: a loop over `timeout` always has a young group.
- **Test.** `test_a_kill_of_all_of_pset_takes_a_helper_with_a_group_of_its_own`.
