# A leaver without a daemon took an old roster for the lack of a spare

- **Found by** a review.
- **How it showed.** A world's only node lost its daemon and got SIGTERM. It left at once, and a spare that it had not heard of began from nothing.
- **Cause.** It left when it knew of no launcher that stays, though its roster could be 5 s old.
- **Fix.** Out of touch, it also needs the ports of half of the other daemons to refuse calls. Until then a spare can find it through the log.
- **Cost.** Such a launcher stays for its `--grace` if no spare comes.
- **Test.** `test_a_leaver_without_a_daemon_stays_for_a_spare_that_it_has_not_heard_of`; the loss was seen on the old code.
