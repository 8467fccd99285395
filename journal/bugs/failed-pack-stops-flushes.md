# A pack that failed stopped the running job's flushes

- **Found by** a model tester.
- **How it showed.** `pset pack` failed with "a newer index has been written", and had taken the folder over all the same.
- **Cause.** The command took the run's number, found a newer index, and gave up. `pset reject --in` did the same.
- **Fix.** Once the run is taken, both read the index again and go on.
- **Cost.** None.
- **Test.** `tests/cases/keep/failed-pack-stops-the-running-jobs-flushes`.
