# A restore by the manual's steps used a version twice

- **Found by** a model tester.
- **How it showed.** Nine daemons of ten were started from copies in which the tenth was absent. `pset recover` said that nothing was forced, and `ocean@2` was published
  again with other members.
- **Cause.** The skip was only a side effect of a forced election, and those nine were a quorum by themselves.
- **Fix.** The skip is a request of its own, which `pset recover` always makes. It fails if that request does. An entry with a skip is never abridged for processes,
  since a skip can now share an entry with attachments.
- **Cost.** A new request in the admin protocol. A forced recovery skips twice, which halves the number of recoveries before versions pass 2^53, from about 180 to about
  90.
- **Test.** `tests/cases/operator/restore-by-the-manual-reuses-versions` and `test_recover_skips_though_old_disks_make_a_quorum`.
