# With the MPI library, rank 0 could get no input

- **Found by** a model tester of the clients. The launchers' set was a union whose first parent did not begin the layout. Its rank 0 read nothing, and the job gave 0.
- **Cause.** The launcher gave the input to number 0, and in place those numbers are the layout's.
- **Fix.** In place it goes to the layout's rank that comes first in the set, as under the restarting launcher.
- **Cost.** With such a layout, a program that read on the layout's rank 0 must read on the set's.
- **Test.** `test_rank_0_of_the_launchers_set_gets_the_input`.
