# After a rack's loss, many members chose one launcher for their copies

- **Found by** a model tester.
- **Showed as** 5 or 6 of 46 members with one copy, while a third of the launchers held none.
- **Cause.** The search began half way round all seats, dead ones too, so a gap of 16 seats sent 17 nodes to the launcher behind it. It ended after two full launchers.
- **Fix.** The ring has only live launchers, with each rack's together. A copy tries up to 16, and those that have failed come last.
- **Cost.** A job's only world of one node no longer copies to the first spare, so the spare that takes its place more often has to fetch.
- **Tests.** `tests/cases/scale/lost-rack-leaves-members-with-one-copy`, `Launchers.*`.
