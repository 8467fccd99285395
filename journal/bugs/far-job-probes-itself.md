# An idle job with long round trips probed itself without end

- **Found by** a model tester: five nodes at 120 ms opened about 200 connections a second.
- **Causes.** The coordinator spaces slow Beats up to 200 ms apart, but its children expected one every 112 ms. And a parent took the reply to the last Beat for a quick reply to the new one.
- **Fix.** Both use `Settings::beat_gap`, and a round trip is timed from the Beat that was answered. The first alone left 155 a second.
- **Cost.** While Beats take over 100 ms, a lost coordinator is doubted up to 100 ms later.
- **Test.** `test_an_idle_job_with_slow_beats_stops_probing_its_coordinator`, for the first cause.
