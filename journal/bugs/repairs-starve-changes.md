# Crashes in one set after another starved all changes

Changes give way to a repair's meeting for up to 100 ms, and each repair began that time anew. With a crash every 70 ms in sets whose members were slow to meet, a publish waited until the crashes stopped.
A model that had not written the rule found it by reading. A waiting change now gives way for 300 ms in all. `ManyAlarms.StarveNoChange` fails without the fix.
