# Added nodes went on with a cancelled or requeued job

- **Found by** a model tester.
- **Showed as** two runs that wrote one file.
- **Cause.** They asked about the first job only at their start.
- **Fix.** They watch it, and a requeued run cancels them and waits.
- **Cost.** After `scancel` they can run for 10 s more.
- **Test.** `test_added_nodes_end_with_the_first_job_though_they_are_a_majority`.
