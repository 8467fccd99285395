# An inner set that met early found no addresses

- **Found by** a test of another fix. With no fault, Open MPI said that ranks could not reach each other, and the set began in version 2. Ten such failures end the rebuild with an error.
- **Cause.** Addresses are exchanged for each version of the launchers' set. Before its first, the PMIx server took every question for hopeless.
- **Fix.** Questions wait for that version, or for the job's end.
- **Test.** `test_an_inner_set_starts_in_its_first_version_though_another_node_is_late`.
