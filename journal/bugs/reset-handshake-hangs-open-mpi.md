# Open MPI hung when a connection was reset during its handshake

- **Found by** the model that mended broken connections.
- **Cause.** A rank whose call fails takes it for the loser of a race with the peer's call, and waits for that one for ever.
- **Fix.** `pset-mpich.so` also watches `recv` on the caller's socket, and Open MPI 4.1's `getsockopt` for a call that fails before its greeting.
- **Wrong guess.** Watching `recv` had been given up, since Open MPI's pull request 6541 calls dropped handshakes normal at 4,000 ranks.
  Its commit shows that those are on the side that is called. By the source of 4.1.4 and of main, a caller's greeting is always read before its
  connection is closed, so the loser sees no reset.
- **Test.** `test_a_reset_before_the_peer_has_answered_restarts_the_world`. It was expected to fail, and its 4.1 case without a greeting failed until `getsockopt` was watched.
- **Cost.** A real reset restarts the world even if the peer's own call would have served. One more jump in each `recv`; not measured.
