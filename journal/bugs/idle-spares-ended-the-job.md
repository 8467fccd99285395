# With the MPI library, a bad spare node ended a healthy job

- **Found by** model testers.
- **Showed.** Spares that died by SIGILL, or for lack of memory, ended the job at the fifth crash.
- **Cause.** Every block's crash counted against the job, though no member had failed.
- **Fix.** A block with no place in the set counts on its own node, which leaves at the limit. Only while the job has yet to begin do the layout's nodes count against the job.
- **Test.** `test_a_spare_node_whose_ranks_keep_crashing_only_leaves`.
- **Cost.** The log no longer says why such a block ended; its launcher does.
