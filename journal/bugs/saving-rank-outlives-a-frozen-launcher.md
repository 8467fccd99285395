# A program that saved behind a dead shell was not stopped when its launcher froze

- **Found by** a model tester of the clients. It went on writing beside the next world.
- **Cause.** The warden took the launcher's signs of life only while some rank's first process lived. Once the shell had died of SIGTERM, it halted all once, and never again.
- **Fix.** It takes them as long as it has a child.
- **Test.** `test_a_frozen_launchers_program_is_stopped_behind_a_shell_that_has_died`, seen to fail without the fix.
