# A retired host came back under another spelling

- **Found by** a model tester.
- **How it showed.** `nid4` was retired, and joined again with an empty folder as `NID4` or `nid4.site`.
- **Cause.** The roster compared bytes, while commands and host lists ignore the case or the domain.
- **Fix.** One rule in `base/host_name.hpp`, which drains use too.
- **Cost.** None.
- **Test.** `Enrolment.ARetiredHostStaysOutUnderAnotherSpelling`, seen to fail.
