# A process could take the last run's end in a contested folder

- **Found by** a model fixer, as one failure of `test_a_rerun_does_not_succeed_on_the_first_end_where_init_does_not_run` under load. Its output was not kept.
- **Cause.** The library's thread could connect before `pset_attach` had said that it was a member's, and so was let in like an observer.
- **Fix.** A link does not connect before its first attachment.
- **Test.** `Link.TakesNoEndForItsOwnBeforeItKnowsWhoAttaches`, seen to fail.
