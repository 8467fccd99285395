# A killed program got a later one's finalization

- **Found by** the verdict's property test.
- **Showed as** a false success in place under `--trust-wrapper`, for a launcher that lags. It was not staged on real programs.
- **Cause.** The servers only count finalizations, and the first callers got the credit.
- **Fix.** A process reports its own `PMIx_Finalize`, and all callers are credited whenever the counts are equal. Finalizations that nobody has claimed clear all of the rest or none.
- **Cost.** One datagram for each program.
- **Test.** `Verdict.EachDrawnScriptEndsAsItWasStaged`, whose generator lets programs finalize in place again.
