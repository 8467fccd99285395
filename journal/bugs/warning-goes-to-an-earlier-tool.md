# A warning went to a tool that ran before the program

- **Found by** a model tester.
- **How it showed.** A staging tool exited at SIGUSR1, and under `set -e` the job ended with 19.
- **Cause.** Until a process showed MPI calls, any with a handler was taken for the program.
- **Fix.** With `--wrapped`, a warning waits for the MPI program. Without it no fix is possible: `tool; ./model` looks just like `tool; echo done` until the tool has ended, and there the tool is the program.
- **Cost.** None.
- **Test.** `test_a_warning_passes_over_a_tool_that_runs_before_the_wrapped_program`.
- **Later.** A model tester showed that the warning then never came under Open MPI without the preloaded library. It now waits only until the rank has begun MPI: `test_a_warning_reaches_a_wrapped_program_without_the_library`.
