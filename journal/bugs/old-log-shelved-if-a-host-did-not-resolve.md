# An old log without its note was shelved for good if a host had not resolved

- **Found by** a model tester who tried to break the fixes.
- **Showed.** A job of format 4 was restored from `log` and `archive`. Every daemon started empty,
  and no list brought the log back.
- **Cause.** The list's digest was rebuilt with the ports of the seats' addresses, and such a host
  has a placeholder there.
- **Fix.** Its port is taken from its name, or else from the hosts that were listed without one.
- **Test.** `UnmarkedLog.IsKnownByItsHostsEvenIfSomeHadNoAddress`. Only the tester's case was seen
  to fail.
- **Cost.** None.
