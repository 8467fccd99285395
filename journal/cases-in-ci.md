# Playing the testers' own scripts in CI

Model testers showed 145 bugs in 0.7.0, each with a script on the real programs. Each fix needs a test, and each open bug a strict expected failure.

| Option | Outcome |
| --- | --- |
| Write each again on the harness of `tests/system` | Not tried. The fixer would write the test of their own fix, and could weaken it unnoticed. |
| Keep the scripts, and reformat them | Chosen. On 0.7.0, 130 of the 132 that need no quiet cores still showed their bug after that, under load. |

The price is ten rigs that do much the same, and lines of embedded C and shell that are too long.

**Two scripts missed their bug once:** `known/shutdown-after-the-finish-reruns-a-slurm-job` and `known/flap-behind-a-new-firewall-evicts-a-live-node`. Both are races. So an open bug gets three plays in which to show, and a fixed bug only one in which to hold.

**Time.** The scripts mostly wait. The 143 that need no quiet cores took 247 s on 14 workers, and the system tests 748 s on 16, at a load of about 9 on 32 cores. So both now run side by side.
They have two queues, since `pytest-xdist` gives a worker dozens of consecutive tests at once.

Six open cases fill every core, and would disturb any test beside them. They run only with `PSET_TEST_WHOLE_MACHINE`. Five of them showed their bug when played so. The rig of the sixth, `clients/ranks-run-out-of-communicators`, ran out of time on busy cores.
