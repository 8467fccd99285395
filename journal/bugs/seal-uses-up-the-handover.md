# A seal at SIGTERM used up a leaver's time, and a committed checkpoint was lost

- **Found by** a model tester. Two partners were asked to leave, and only their ranks sealed another checkpoint.
- **Cause.** The wait for that commit and the handover had one deadline.
- **Fix.** Each has a `--grace` of its own.
- **Cost.** Such a launcher can stay one `--grace` longer.
- **Test.** `test_a_seal_that_is_never_committed_leaves_time_for_the_handover`.
- **Left.** The first `--grace` is used in full if the other ranks never seal: nothing shows that they won't.
