# A flap ended a job without MPI, or on IPv6

- **Showed.** Ranks failed of a 3 s flap of their network, and the job ended with 1. Under MPI on IPv4 it would have restarted.
- **Cause.** A flap or an outage excused a failure only after `MPI_Init`, and the launcher watched only IPv4's addresses, routes and connections.
- **Fix.** Any world of several nodes may use the network. The watch takes both versions of IP, but for IPv6's link-local, local and cached routes, which change on a sound network.
- **Cost.** A program that fails of itself within 5 s of a flap or an outage is run again, now also without MPI.
- **Tests.** `test_a_flap_excuses_the_failure_of_ranks_without_mpi` and `test_a_flap_of_ipv6_excuses_a_failure_likewise`.
