# Flushing checkpoints to disk

## The problem

A checkpoint in memory went with the job, so every program needed a second kind on disk. A design study settled the folder's commit with a model: an index
that is never rewritten, and a world that writes its own index before it goes back. This entry is about how launchers carry that out. An earlier build,
whose code is gone, had a leader that asked holders over the launchers' links. It gave status 0 to a job whose last checkpoint never reached the disk, since no
surviving launcher held a file and so none felt responsible. It also hung when only some launchers had `--flush`, and dropped the last commit of a world that shrank.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| Who coordinates | A leading launcher | It needs its own election, and its knowledge dies with it. |
| | **The log, with no leader** | Claims, files and failures are entries. The status is one comparison in the coordinator: is a commit unflushed? It costs about two requests for each node and flush, and needs a quorum. |
| Limiting the width | Refuse a claim while all places are taken | Each free place would be asked for by every waiting node, which is millions of requests on 2,500 nodes (reckoned). |
| | **Queue the claims** | One request for each node. |
| Keeping a part during its flush | Hard links, taken when the flush begins | A node may hear of the next commit before it hears of the flush, and then has nothing to link. |
| | **Rename each dropped part, and free it once the log has been read** | It has no race, and costs one rename. It also gives the shrinking world its last flush for nothing. |
| Resuming | Read into parts, and copy them to buddies | It would save a second read after an early fault, and ties the resume to every rule of placement. |
| | **Read straight into `last`** | One hook. The disk is the second copy until the first commit. |
| A folder that is not shared | Compare paths or file system ids | Equal paths prove nothing, and ids differ between NFS clients. |
| | **Every node must find the index that rank 0's node has read** | A new folder gets an empty index with the job's id for this. |
| The trial of an earlier checkpoint | One more world after the last crash | All launchers would have to agree not to end the job. |
| | **The last world that `--max-crashes` allows is the trial** | Only rank 0's launcher decides, and the count of crashes is untouched. |
| libarchive | Linked into `pset` | It loads libxml2 and ICU in every `pset keep` and every warden. |
| | **Only in `pset-flush`** | That process is needed anyway, since a call on a dead mount can't be interrupted. |

The disk has its own checksums. The seal's checksum is compared at the write, but is not stored, so it can change between releases.

## What failed

Every flush at a job's end hung at first. The planner took its notes while the end was provisional, but the daemon answered them with "the job has ended"
before their outcome came. The same answer had hidden from the launchers that the log takes a last commit in memory.

The seeded test found a loss that the study's model could not show. A rejection cut a flush short after its link, so the newest index listed only rejected
checkpoints, and the world started from the beginning. A resume now also takes what the log lists.

A file that a rank moved from `last` to `next` counted as a hard link while a flush held its older part. The seal now asks whether the file has left `last`, and no longer counts its names.
So a further link that the program itself makes to such a file is no longer refused. A write through it is caught only later, by the checksum.

## Left out

There is no flag for the allocation's end, no flush without a quorum, and no flush is given up to make room in memory.
