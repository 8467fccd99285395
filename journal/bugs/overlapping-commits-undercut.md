# The simulator took a true `PSET_UNDERCUT` for a false one

- **Showed.** Seed 89097863: "a commit of 695 is falsely called undercut".
- **Cause.** A process drew the same value twice, and made the second call while the first was open. The first took effect, a meeting agreed on less, and the version was superseded.
  That is what `docs/api.md` says of `PSET_UNDERCUT`, but the check knew a repeat only by an earlier `PSET_UNKNOWN`.
- **Fix.** The check also counts a call as a repeat if an equal one is open when it begins. The library is unchanged.
- **Test.** `Regression.ACommitThatRepeatsAnOpenCallMayBeUndercut`.
