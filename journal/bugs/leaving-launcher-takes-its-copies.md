# A launcher that left took its seals and copies along

- **Found by.** A model tester.
- **Showed.** All ranks sealed a checkpoint at SIGTERM, and the next world got the one before. SIGTERM to two partners lost the committed one.
- **Cause.** The launcher left as soon as its ranks had gone.
- **Fix.** It stays in the world until its seals are settled. It then leaves the world, and serves its copies until a launcher that is not leaving has
  each.
- **A first fix** asked only launchers with which it had exchanged that part. Its test then failed once: the spare had fetched from the partner, so this
  launcher waited out its grace. Now all others are asked too, in turn.
- **Cost.** Up to one more `--grace`. The next world waits so long if only the leaving node's ranks seal. With the MPI library a rank's exit ends the
  world at once, so only the second step helps there.
- **Test.** `test_a_launcher_that_is_asked_to_leave_stays_for_the_commit_of_its_seals`,
  `test_launchers_that_are_asked_to_leave_hand_over_the_last_copies`.
