# A login shell's profile gave a sound job 74

- **Found by** a review, and reproduced by a model tester.
- **Showed as** 74 for a program without MPI behind `bash -l`.
- **Cause.** Every failed command counted against the job's 0, and a profile tries many things.
- **Fix.** What bash runs before it comes to its script or command does not count. See [sound scripts](../sound-scripts.md).
- **Cost.** A program without MPI that is run from the profile itself is not judged.
- **Test.** `test_a_login_shells_profile_may_try_what_fails`.
