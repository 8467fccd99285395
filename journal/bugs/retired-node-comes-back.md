# A retired node came back with an empty or damaged disk

- **Found by:** Model testers of the core and of the operator's tools.
- **Showed:** It joined under a new number, undrained, and its spares took ranks.
- **Cause:** An unreadable disk was taken for a repaired node.
- **Fix:** Once it has caught up, a daemon whose host is retired exits, unless it has `--reinstate`. I did not count any entry on the disk as a past, as was suggested: that would bar a new host that was killed while it caught up.
- **Test:** `Enrolment.ARetiredHostStaysOutWithAnEmptyDisk`, and `test_a_retired_node_with_an_empty_folder_stays_out_until_it_is_reinstated`. Both need the new flag to build or run, so only the testers' scripts were seen to fail on the old code.
- **Cost:** Putting a node back takes the flag.
