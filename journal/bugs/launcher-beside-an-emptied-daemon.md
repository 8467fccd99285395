# A launcher waited for ever beside a daemon that came back empty after the end

- **Found by** the model that listed the open bugs.
- **Cause.** It asked that daemon for the roster only once it was out of touch, and an emptied daemon has none.
- **Fix.** It keeps the last roster that it has seen.
- **Test.** `test_a_launcher_gives_up_beside_an_emptied_daemon_that_missed_the_end`.
- **Cost.** A launcher asks its daemon for its status each second.
