# An old message reached a new communicator, and an abort after a fault ended the job

- **Found by** a model tester of the clients, with a daemon that paused for 0.3 s at a publish. A peer had heard first, and declined a send.
- **Cause.** A rank took "I know of no fault" for "there is none". So it really freed a derived communicator, whose number
  the next rebuild used, and took its abort for its own idea. A program that leaves its step by itself had the first hole with no pause.
- **Fix.** A freed communicator is kept, without its attributes, until the program derives another in the same version. A declined send counts as a fault.
- **Test.** `test_every_kind_of_wait_fails_at_a_new_version[late]`, `test_an_abort_after_a_peer_has_seen_a_fault_first_is_only_a_crash`.
- **Cost.** The memory of the communicators that were freed last.
