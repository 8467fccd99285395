# A rank's late rejection was refused

- **Found by** a model tester.
- **Showed.** All ranks of the MPI library rejected a checkpoint. One that was a few milliseconds
  late got `PSET_SUPERSEDED`, though the world had gone back as it asked.
- **Cause.** The launcher closed the attempt's socket when the attempt ended.
- **Fix.** The socket stays open until the next attempt has begun, for rejections only. The
  coordinator answers a rejection that the logged one covers with success.
- **Test.** `tests/cases/clients/late-rejection-is-refused`.
- **Cost.** None.
