# A `pset init` that had been stopped still began the job

- **Found by** a model tester of the operator's tools. After Ctrl-C the corrected command was refused, and the job began with the abandoned layout once the last daemon came.
- **Cause.** The daemon went on with the census when its caller had gone.
- **Fix.** Before each step of an init it looks whether the caller has hung up, and then withdraws the census. A job whose first entry is in the log goes on.
- **Test.** `test_an_init_that_is_interrupted_begins_no_job`, seen to fail without the fix.
