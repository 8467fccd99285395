# The report counted a silence twice, and a power cut as work lost

**Cause:** work lost ran until the verdict. The recovery begins at the first missed Beat, so both held the silence. After a power cut the verdict comes when the power is back.

**Fix:** work ends at the silence. The time between the last entry and the election of a daemon that has itself just started is shown as time down. Work that was done in that span is not known, and is left out.

**Tests:** `test_a_nodes_silence_is_no_work_lost` and `test_a_power_cut_is_no_work_lost`.
