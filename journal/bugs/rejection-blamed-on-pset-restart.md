# A rejection's restart was put down to `pset restart`

A rejection, and the removal of a node's files in `/dev/shm`, restart the world with the note that `pset restart` sends. The launchers saw only that a restart was
asked for, and said "pset restart asked for it". The note now has a cause, which they bring to the next meeting.

Test: `test_an_operator_rejects_checkpoints_for_good`.
