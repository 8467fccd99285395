# The report called a fatal failure recovered

- **Found by:** A model tester who played a newcomer.
- **Showed:** A rank ended the job with 3 while another set held meetings, and the job "was whole".
- **Cause:** The end was tied to the fault by the count of all the job's meetings.
- **Fix:** Only the world's own count.
- **Test:** `test_a_rank_ends_the_job_whatever_other_sets_meet`.
- **Cost:** None.
