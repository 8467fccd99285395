# The launcher killed its daemon, its tee and strangers, and missed helpers

- **Found by** a model tester of the launcher, as four bugs. After `exec pset launch`, inherited children were killed at the
  first world's end. After the launcher's death, the janitor killed a session that had an old rank's id, and missed what had
  left a rank's session.
- **Cause.** What is the world's was guessed: any child of the launcher, or any process with a remembered session id.
- **Fix.** Each world has a warden, a fresh process that is its ranks' parent and subreaper. It kills all below it when its
  socket closes. The janitor only removes files.
- **Test.** The first four of `test_launch_belongings.py`. They fail on the programs of 0.3.0.
- **Cost.** One more process for each world, started ahead of time, and a message each way for each rank. Not measured.
- **Wrong turns.** Forking the launcher once at its start would have hidden the real launcher from whoever stops or kills it by
  its id.
- **Found in the fix** by a second model tester. If the warden itself was killed, a program in a session of its own lived on.
  The launcher now kills the sessions that it saw below each rank at its last look, half a second before at most. That still
  missed an orphan, so the warden now has a parent that is a subreaper too, at the cost of one more process
  (`test_a_killed_warden_leaves_no_orphan_of_another_session`, seen to fail).
