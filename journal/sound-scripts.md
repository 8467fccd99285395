# Sound scripts that don't get 0

[A 0 needs evidence](a-zero-needs-evidence.md), so some sound scripts get 74 or 127. A model tester showed four. We exempt one only if no script whose model has failed gives pset the same events, since a wrong 0 is worse.

| The sound script | Its twin, which must not get 0 | Outcome |
| --- | --- | --- |
| `bash -lc 'python3 model.py'`, with a command that fails in the profile | None. The job's command has not begun by then | Exempt |
| `set -e; if grep -q debug input; then ...; fi; exec python3 model.py` | `set -e; if ./model; then echo converged; fi; exec python3 plot.py` | 74 |
| Python that runs `git rev-parse HEAD` and ignores its status | Python that runs `./model` and ignores its status | 74 |
| `set -e; /opt/site/bin/tune \|\| true; ./model` | `set -e; /opt/site/bin/model \|\| true; ./post`, where `post` uses MPI too | 127 |

Each of the last three differs from its twin only in the names of the commands. These rules were considered and not built.

| Rule | Why not |
| --- | --- |
| Ignore what fails before the last `exec`, or before a last command that succeeds | It gives 0 to the first twin, and to `./model; /bin/echo done` |
| Ignore the children of a program that is no shell | It gives 0 to the second twin |
| Keep a list of commands whose 1 only means no, such as `grep` | `grep -q "$CASE" cases && ./model; echo done` would get 0 with nothing computed, and the list has no end |
| Trust a shell with `set -e` that goes on after the failure | It also goes on after `./misspelt && echo ok` and `./misspelt \| tee log` |

## The profile

Bash exports the variables that show whether it is a login shell, is inside a sourced file, and has begun its script or its `-c` command. All must agree before a failure is ignored, so a bash that lacks one is judged as before.
Commands that the profile starts get the mark of a probe, so what fails inside their scripts does not count either. Other shells' profiles still count.

The tests of the twins are `test_a_model_that_fails_just_as_a_harmless_question_does_is_missed` and `test_only_a_missing_path_counts_though_a_model_follows`.
The sound scripts are `tests/cases/known/sound-script-without-mpi-gets-74` and `optional-tool-fails-a-sound-job`, which still fail.
