# A lost writer held up a flush for a minute

- **Found by** a model tester.
- **Showed.** A world of 256 ranks lost a node and its buddy amid a flush, and went back to the disk
  after 71 s.
- **Cause.** A claim lapsed only after five missed renewals, whose interval grew with the world's
  ranks.
- **Fix.** There are no renewals. A claim lapses when its node has not answered the coordinator for
  3 s. A daemon gives up the claims of its own launcher when that has been silent for 4 s.
- **Test.** `tests/cases/keep/lost-writer-holds-up-the-restart-for-a-minute`. It now takes 13 s, of
  which 10 are the wait for a node that may still have the files.
  `test_a_buddy_takes_over_the_claim_of_a_launcher_that_dies` covers the daemon's part.
- **Cost.** A node that stalls for 3 s amid its write has to write its share again.
