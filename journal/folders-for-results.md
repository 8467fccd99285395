# Folders for results, and the ranks' socket

The flush, `pset unpack` and `pset save-log` each had their own checks, modes and syncs, and model testers found eight faults in them. One wanted the check of the owner stricter, and another wanted it looser.
The options were argued, not timed.

| Rule | Why not, or why |
| --- | --- |
| The daemon's rule, which checks every folder above | It refuses most projects' folders, which a group can write to |
| Check only the folder and a link in its place | This was the first plan. A stranger can make DIR the link just as well |
| Refuse every other user's link on the way | A colleague's link from a project to its scratch space is common |
| **Also refuse another user's link beneath a folder that all can write to** | Chosen. Those are the links that a stranger can have made |

The path is followed one name at a time, so the links that are checked are the ones that are followed. The work then goes through the open folder.
A launcher must not touch a mount that may hang, so each of its helpers opens the folder anew. Between two tasks, the owner of DIR can swap the folder for another of the same user.
Each task that writes or prunes looks for the job's own file in `runs` first. That file names the world too, so two members of an ensemble can't be swapped.

## The ranks' socket

Another user could send the launcher a descriptor whose closing blocks. The plan was to move the socket into the launcher's private folder.

| Option | Why not, or why |
| --- | --- |
| A path in `/dev/shm` | A logout removes it, and ranks' exits would go unheard, which can turn a failure into status 0 |
| A path through the launcher's descriptor in `/proc` | A container with its own user or process ids can't follow it, and those work today |
| Give `recvmsg` no room for descriptors | The kernel then drops the last reference in the same thread |
| `SO_PASSRIGHTS` | It needs Linux 6.16 |
| **A socket filter that asks for a password** | Chosen. The kernel runs it in the sender's call, so a stranger can't fill the queue either |

A rank with a network of its own can't reach an abstract socket. Only `pset_progress()` needs to, so that call alone falls back on a path in the world's folder.
