# A world waited for ever for room in `/dev/shm`

- **Found by** reading.
- **Cause.** With no room for the world's own files and no spare, nothing limited the wait.
- **Fix.** The launcher exits with 1 after `--stall`, and says why.
- **Cost.** Room that comes later no longer helps.
- **Test.** `test_a_launcher_without_a_spare_waits_for_room_until_the_stall_time`.
