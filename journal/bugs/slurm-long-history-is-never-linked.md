# A long history was saved and never linked

- **Found by** a model tester.
- **How it showed.** After a cancel, the link `log` in the job's folder led nowhere.
- **Cause.** It was made after every saved log had been replayed, and Slurm kills an epilog after 5 s.
- **Fix.** The first copy is linked at once, and a longer one takes its place if there is time.
- **Cost.** None.
- **Test.** `test_a_log_is_linked_though_it_takes_longer_to_read_than_slurm_allows` in `tests/slurm`.
