# An older daemon did half of what a newer command asked

- **Found by** a model tester of the operator's tools.
- **Showed.** `pset drain 1,2` reported two nodes, and drained one.
- **Cause.** `admin.sock` had no version, and unknown fields are skipped.
- **Fix.** Each message begins with a banner that no older release can decode, so the request is
  refused before it acts. A version in the reply would have come too late.
- **Test.** `AdminSocket.AnOlderReleasesDaemonCannotActOnARequestAndIsNamed`. It was not run on the
  old code, where the tester's case fails.
- **Cost.** `pset` and `psetd` must be of one release, even for `status`.
