# The report called a fault repaired when its set was only deleted

- **Found by** a model tester of the connectors' fixes, as a lead.
- **Cause.** A deleted set counts as whole, so that it does not keep a job from being whole. The fault's own word followed from that.
- **Fix.** Such a fault is `set deleted`. The job's verdict is as before, since the deletion was asked for.
- **Test.** `test_deleting_a_set_does_not_repair_it`, seen to fail without the fix.
- **Cost.** A script that reads `recovery` meets one more word.
