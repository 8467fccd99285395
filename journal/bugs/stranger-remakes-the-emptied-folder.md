# Another user remade the launcher's emptied folder

- **Found by** a model tester.
- **How it showed.** After `/dev/shm` was emptied, that user took the folder's name. Ranks read planted restart files and wrote theirs where that user could read them, and the launcher exited.
- **Cause.** Ranks' paths followed from a public name, and the launcher needed that very name again.
- **Fix.** `$PSET_KEEP` leads through the launcher's descriptor. Worlds' folders lie below a secret one, which is on no command line. If the name is taken, the launcher makes a new folder and restarts the world, since Open MPI would make its session folder again with all its parents, and so show the secret. Leading every path through `/proc` was not chosen: a rank in a user or pid namespace, or under `sg`, can't follow it, and plain MPI jobs in containers would fail.
- **Cost.** One restart if the name is taken. A container with its own ids must be given the real path of `$PSET_KEEP`.
- **Test.** `test_no_path_of_a_rank_leads_into_a_strangers_copy_of_the_emptied_folder`.
