# A survivor crashed, or spun for ever, in the long message of a dead rank

- **Found by** a model tester of the connectors. About one kill in 20 during `MPI_Gatherv` over TCP crashed a healthy
  rank in `mca_pml_ob1_recv_request_schedule_once`. One in 80 left a rank spinning there, so that no communicator was
  ever made again.
- **Cause.** A receive whose requests for remote writes could not be sent stays on a list of pending ones. When its
  sender's death ended it, it was used again while still on that list.
- **Fix.** The same as in [the transfers that ran on](mpi-transfers-outlive-their-call.md): without remote memory access
  nothing gets on that list, and such a request is not used again.
- **Test.** `trials long`, which fails if any other rank drops out.
- **Cost.** Nothing more.
