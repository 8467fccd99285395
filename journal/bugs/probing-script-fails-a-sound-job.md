# A script that probed for a tool failed a sound job

- **Found by** a model tester.
- **Showed as** 127 for `os.system("./probe")`, where that script tolerates a missing tool.
- **Cause.** Every shell without `-c` was taken for a wrapper.
- **Fix.** A program's own `sh -c` marks its environment, and no shell below it is a wrapper. A path that a wrapper itself can't run still fails the job: `/opt/tool || true; ./model` looks just like `./misspelt; ./post`.
- **Cost.** A Python wrapper must pass on the status of a script that it runs with `os.system`.
- **Test.** `test_a_programs_probe_may_be_a_script`.
