# A wrapper's other steps failed in silence

- **Found by** a review, and reproduced by a model tester.
- **Showed as** a 0 with no word, although a step after the program had failed, a detached model had yet to run, or a task's detached command had exited with 3.
- **Cause.** pset saw each of those, and used it only where no program had shown itself.
- **Fix.** It prints one line for each. The status stays the script's own, since each has [a sound twin](../a-zero-needs-evidence.md).
- **Cost.** A sound script may get such a line from each node, unless it gives `--trust-wrapper`.
- **Test.** `tests/cases/known/unseen-steps-of-a-wrapper-give-0-in-silence`.
