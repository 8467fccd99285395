# A leaver's open seal kept its signal from the other nodes

- **Found by** a test, which began to fail when the launcher's exit became one machine, since it demanded the older checkpoint.
- **Showed as** a world that went on from checkpoint 10 after one whole grace, though every rank had a handler that seals 20. Two of three launchers had been signalled.
- **Cause.** A launcher passed its signal on as a side effect of asking whether other nodes still save. It did not ask while its own seal was open, and that seal could be committed only once the others had had the signal.
- **Fix.** It asks in every turn of that step.
- **Cost.** None.
- **Test.** `test_a_leavers_seal_leaves_time_for_the_handover_whether_or_not_all_join_it`.
