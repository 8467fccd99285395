# After a death, `MPI_Rget` and its wait succeeded with zeros

- **Found by** a model tester of the clients, with a strided read and with `MPI_Rget_accumulate`.
- **Cause.** [An earlier fix](mpi-window-fence-outlasts-a-death.md) ends a cut transfer with zeros and an error. Open MPI drops the errors of a request's parts, and only synchronizations were guarded.
- **Fix.** Each one-sided request gets a callback that fails it if its window is damaged. Every transfer that begins on such a window fails at once.
- **Cost.** One or two more locks for each one-sided call.
- **Test.** `test_a_read_of_a_window_fails_at_a_death_unless_it_has_its_data`; the zeros were seen on the old code.
