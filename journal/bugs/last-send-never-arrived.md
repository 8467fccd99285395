# A last send never arrived once its sender had gone to meet

- **Found by** a model tester.
- **Showed.** After `MPI_Bsend` or a freed `MPI_Isend` of 1 MB, the receiver waited for ever.
- **Cause.** Nothing polled MPI while a rank was in `pset_meet`.
- **Fix.** The watcher polls whenever the program has not done so for 250 ms, and goes on while pieces move. It does not ask which sends are open, since a transport may also hold a short one that counts as complete.
- **Test.** `test_a_last_send_arrives_though_its_sender_has_gone_to_meet`.
- **Cost.** Four polls a second while a rank computes.
