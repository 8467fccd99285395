# With every disk full, status promised an election

- **Found by** a model tester of the operator's tools. Beside it, `pset run` said "ask on another node" 20 times a second.
- **Cause.** Only a candidate counts the daemons, and one that can't write never stands, so the last beat's count stayed. The remark came whenever a log was opened.
- **Fix.** A daemon names its own disk, in `missing` and in `voteless`. Only commands that go through the history make the remark.
- **Not changed.** The numbers are still the last count's, and each daemon names only itself. To count without standing would be a new step in elections.
- **Test.** `test_status_blames_the_disks_when_all_are_full`, seen to fail without the fix.
