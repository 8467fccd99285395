# `MPI_Sendrecv` at a grid's edge crashed a survivor

- **Cause.** When its send fails, Open MPI cancels the receive, which it never began if the source is `MPI_PROC_NULL`. `MPI_Sendrecv_replace` instead returns with its receive open.
- **Fix.** All four exchanges are followed as collectives are, so their requests end with them.
- **Test.** `test_a_failed_exchange_at_a_grids_edge_returns_an_error` and `test_a_failed_exchange_leaves_no_receive_open`, seen to fail on 0.4.0.
