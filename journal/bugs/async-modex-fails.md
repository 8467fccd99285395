# Open MPI aborted with its settings for large jobs

- **Found by** a model tester of the clients, with `pmix_base_async_modex=1` and `pmix_base_collect_data=0` on two nodes.
- **Cause.** Ranks then ask for a peer's address when they need it, and `pset-pmix` serves addresses only through a fence.
- **Fix.** The launcher overrides both settings.
- **Test.** `test_open_mpi_starts_though_it_is_set_to_fetch_addresses_on_demand`, seen to fail without the fix.
