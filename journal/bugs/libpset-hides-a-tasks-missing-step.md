# A process with libpset hid a task's missing step

- **Found by** a model tester.
- **Showed as** status 0 for `python3 -c 'import pset'; ./missing; echo done`, and beside a program that attached.
- **Cause.** A command that could not start counted only if nothing in the task had loaded libpset. And the children of a task's first process had no exit handler, so those of bash said nothing of a failed redirection.
- **Fix.** Tasks follow the launcher's rule. A missing path counts wherever it comes, and any other missing command after the last program. What is missed while a program runs may be that one's probe, and does not count.
- **Cost.** A task's wrapper that tolerates such a step needs `--trust-wrapper`. So does one without libpset that tolerates a failed redirection or `(cd ...)`.
- **Still open.** A later Python that fails before it imports pset looks just like a tolerated plot of the results.
- **Test.** `test_a_missing_step_beside_a_sound_program_needs_trust`, `test_a_programs_own_script_may_try_what_is_missing`, `test_bash_hides_no_failed_start_of_a_tasks_program`.
