# A retired host joined again at an address that it had had before

- **Found by** a model tester of the core. A drained host that moved lost its drain in the same way.
- **Cause.** An expired seat at the daemon's address ended the check before its name was looked at, and a drain was carried over by address alone.
- **Fix.** Both go by the newest seat of that name. At first the drain needed that seat to be late, and another model tester moved a host faster than that.
- **Test.** `Enrolment.ARetiredHostStaysOutAtTheAddressOfASeatThatHasExpired`; the drain only by the tester's script. **Cost:** none.
