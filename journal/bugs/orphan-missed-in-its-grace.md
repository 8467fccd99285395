# A program behind bash was killed as it saved its state

- **Found by** CI: `test_signals_pass_the_shell_in_front_of_a_program`, with a bash that has a trap on `EXIT`. With 32 copies at once, 30 of 352 runs failed.
- **Cause.** bash died while the launcher walked the processes below its warden. The program moved to the warden, whose children had been read already, so nobody seemed left to use the grace.
- **Fix.** The walk ends by reading the first process's children again, until none is new. The searches for filters and for processes to stop use the same walk.
- **Test.** That one, under the same load: 0 of 577 runs failed. No test forces the race, and no tester has tried the fix.
- **Cost.** One more read in `/proc` for each walk.
