# What launchers took in a large world

| Fault | Cause | Fix |
| --- | --- | --- |
| A launcher kept 96 MB for a layout of 1,048,576 ranks | A `std::set` for each of the layout's sets | Runs |
| `pset-pmix` took 276 MB in a world of 160,000 that spoke only PMI-1, and the ranks waited for it | The maps were made before any rank started | They are made at the first `accept` |
| Launchers without a quorum, and all at a job's start, called 16 new hosts in each round, at an ARP broadcast each | The survey shuffled its sample for each round | One order. If just half of the ports refuse, it stays short of them with a chance of about 6 in 100,000, by arithmetic |
| MPICH 4.2 and later lost `PMI_process_mapping` beyond 600 bytes, so each rank asked for every host name | The limit was that of MPICH 4.1 and earlier, which read lines of 1 KiB | `ldd` tells the version. MPICH 4.3.2 found its nodes among 160 shuffled ranks |

`ldd` can't tell that a program needs no PMIx, since `env` or `numactl` look like any program without MPI. So the maps had to be put off, and libpmix gives a rank's
variables only for a job that it knows.

| Tried, with libpmix 4.2 and Open MPI 4.1 | Outcome |
| --- | --- |
| Register the job empty, and again in full | `MPI_Init` hangs. The store `ds21` makes the job's lock file twice |
| Take the variables from an empty job of another name | Ranks open that file before they call, so early ones fell back to `ds12`, and `MPI_Init` failed |
| The same without `ds21` (**kept**) | A whole job of 48 ranks took 3.1 to 3.5 s, against 3.0 to 3.2, on three busy cores |

A user who sets `PMIX_MCA_gds` gets the maps at once, as before. The tests are in `test_launch_scale.py` and `port_survey_test.cpp`.
