# Rank 0 silently lacked its input

- **Found by** a model tester who replayed other projects' bugs, with a file that the job's user could read but not open. The
  manual admitted the same of a pipe after a restart.
- **Cause.** A failed `open` of /proc/self/fd/0 meant /dev/null. What a world had read from a pipe was gone.
- **Fix.** Such a file is fed through a pipe. A stream is copied with `tee`, taken only once the rank has read it, and kept for
  later worlds, in one file for all launchers of a `pset run`. Beyond 64 MiB a restart ends the job and says why.
- **Test.** The first four of `test_launch_streams.py`. They fail on the programs of 0.3.0, but for the one that checks that
  unread input stays.
- **Cost.** Piped input moves 4 KiB at a time. Not measured.
- **Found in the fix** by a second model tester. A rank that enlarged its pipe got a short input, since room in the pipe was
  taken to mean that it had read all. The pipe is now asked (`test_a_rank_may_enlarge_its_input_pipe`).
