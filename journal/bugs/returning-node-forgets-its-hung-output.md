# A swapped node that came back forgot its hung output

- **Found by** a model tester of the fix for hung output files.
- **Showed as** status 0 without that output, after the spare's death and then the launcher's.
- **Cause.** A new world ended the job's wait for it.
- **Fix.** It counts as lost from then on.
- **Cost.** Such a job gets 74 even if the write ends later.
- **Test.** `test_hung_output_counts_as_lost_once_its_node_is_a_member_again`.
