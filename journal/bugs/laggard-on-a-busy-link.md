# A paused daemon on a busy, slow link stays behind (open)

- **Found by** a model tester who read other systems' bug reports, at 2d1fe0e. [Freight](long-messages-stop-the-job.md) mended it for a link of 20 Mbit/s
  that the log fills to 29%, but not at 37%. The link stays full after a pause of 3 s, and the daemon stays 20 to 40 entries behind.
- **It shows sooner since a3c1113.** That tester's load makes and deletes 600 empty sets, and each now [has a record](report-of-a-silent-daemon.md) in the entry. The same
  load then fills 31% of the link, not 23%. It failed 8 of 8 runs, against 0 of 8 at c71b0e3. With the load cut to 24% it failed one of two.
  No run had only that commit taken out. It stays, since it mends a wrong answer and the hang is older.
- **A wrong guess.** The pacer's last change, d022347: without it 4 of 5 runs still failed.
- **Not traced:** what fills the link. No fix was tried.
- **Test.** `test_a_paused_daemon_catches_up_over_a_link_that_is_a_third_full` is expected to fail. It passes without the pause.
