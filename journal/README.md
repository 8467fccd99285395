# The journal

Each file records one decision or study: the problem, the options, the numbers, and what failed. A file describes the code of its time,
and the manual in `docs/` describes the present. `bugs/` has a short file for each bug.

## Agreement and the roster

- [agreement-design](agreement-design.md): Why agreement is Raft's rule on ERA's tree.
- [restart-rule](restart-rule.md): How the quorum rule for a total restart was checked.
- [vouching](vouching.md): Why `pset recover` needs no clock.
- [skipped-versions](skipped-versions.md): Why versions skip when commits may have been lost.
- [roster-upkeep](roster-upkeep.md): How dead seats leave the roster.
- [gray-coordinator](gray-coordinator.md): Deposing a coordinator that is slow but keeps its quorum.
- [job-identity](job-identity.md): Telling one user's jobs apart.
- [which-run](which-run.md): Telling two runs of one job apart.
- [copied-logs](copied-logs.md): How a daemon knows that its log is a copy.
- [lower-versions-after-two-restores](lower-versions-after-two-restores.md): Why versions can be lower after a second restore.

## Sets, repairs and meetings

- [resolved-changes](resolved-changes.md): Why the log holds resolved changes, and not requests.
- [shorter-repair](shorter-repair.md): A repair in one round.
- [spare-placement](spare-placement.md): Which spare takes a rank.
- [kept-values](kept-values.md): Values that outlive the members, and members that never come.
- [repairs-on-runs](repairs-on-runs.md): Repairs and meetings on runs of ids.
- [planning-effort](planning-effort.md): Bounding the time that one change holds the event loop.
- [many-sets](many-sets.md): Jobs with many sets.
- [audience-and-pace](audience-and-pace.md): Who hears of an entry, and when.
- [scheduler](scheduler.md): One scheduler for the coordinator's rounds.
- [read-waves](read-waves.md): When Beats for 'latest' go back to back.

## The network

- [tree](tree.md): A tree with no agreed shape.
- [encoding](encoding.md): One encoding for messages and records.
- [links](links.md): When a link between daemons is given up.
- [links-after-a-cut](links-after-a-cut.md): Links after a short cut.
- [standby-link](standby-link.md): An idle second link between parent and child.
- [datagram-copies](datagram-copies.md): Copying lost packets into datagrams.
- [long-messages](long-messages.md): Long messages on slow links.
- [flow-control](flow-control.md): Flow control on the way up the tree.

## Finding the dead

- [judging-a-node](judging-a-node.md): Asking a node's kernel whether it lives.
- [measuring-a-silence](measuring-a-silence.md): Measuring a silence between two messages.
- [loss-of-carrier](loss-of-carrier.md): Riding out a loss of carrier.
- [arp-wait](arp-wait.md): Waiting out ARP's retry.
- [side-paths](side-paths.md): A verdict without the ARP wait.
- [a-lost-coordinator](a-lost-coordinator.md): A lost coordinator, and a second loss during its succession.
- [reboots-and-lost-commits](reboots-and-lost-commits.md): What a restarted daemon can know of earlier processes.

## Leases

- [two-way-lease](two-way-lease.md): Keeping old ranks from running beside a later world.
- [short-lease](short-lease.md): A short lease that stops no bystander.
- [leases-without-arp](leases-without-arp.md): Leases that end behind the verdict.
- [fence-until-surrender](fence-until-surrender.md): New ranks wait for a surrender or a fence.

## The daemon's disk

- [log-file](log-file.md): Telling a torn write from damage.
- [snapshots](snapshots.md): Snapshots and compaction.
- [disk-costs-the-vote](disk-costs-the-vote.md): Why a bad disk costs only the vote.
- [no-file-on-the-loop](no-file-on-the-loop.md): Why the event loop touches no file.
- [which-log](which-log.md): Which log a daemon goes on with.

## The library and the commands

- [local-delivery](local-delivery.md): How a daemon tells its processes.
- [out-of-touch](out-of-touch.md): Why a process that was out of touch asks for a new version.
- [bindings](bindings.md): The bindings, and the example Tidewater.
- [command](command.md): The design of the `pset` command.
- [commands-that-misled](commands-that-misled.md): Commands whose true answers misled.
- [repair-stages](repair-stages.md): Recording a repair's stages.
- [history-of-launched-jobs](history-of-launched-jobs.md): What the report shows of a launched job.
- [waits-of-the-commands](waits-of-the-commands.md): What ends each wait of the commands.

## The launcher

- [launcher](launcher.md): Deciding whose fault a rank's death was.
- [the-launchers-rules](the-launchers-rules.md): Which process is the program, and what a rank leaves running.
- [one-verdict](one-verdict.md): One verdict for each rank.
- [slow-nodes](slow-nodes.md): Naming a slow node.
- [dead-ports](dead-ports.md): Swapping a node whose ranks have lost their network.
- [retries-and-bad-nodes](retries-and-bad-nodes.md): Failed restarts and bad nodes.
- [hangs](hangs.md): Noticing a hang.
- [a-runner-for-each-world](a-runner-for-each-world.md): How one launcher runs many worlds on one pool of slots.
- [what-each-world-has](what-each-world-has.md): Cores, output and input for each world, and the test of many worlds under faults.
- [worlds-in-the-log](worlds-in-the-log.md): Worlds in the log, and who gets the spares.
- [figures-of-many-worlds](figures-of-many-worlds.md): What 1,000 worlds cost, and which targets are missed.
- [finished-nodes](finished-nodes.md): Why a world outlives the nodes that have finished.
- [rank-0s-input](rank-0s-input.md): Giving every world the same input.
- [commands-for-many-worlds](commands-for-many-worlds.md): Requeues, statuses and the report of an ensemble.
- [binding](binding.md): Which cores and GPUs a rank gets.
- [nodes-of-different-sizes](nodes-of-different-sizes.md): Numbering the slots of nodes of different sizes.
- [fence](fence.md): How launchers gather their ranks' addresses.
- [slurm-script](slurm-script.md): What the Slurm script has to do itself.
- [waits-of-the-launcher](waits-of-the-launcher.md): What ends each wait of the launcher.
- [exit-order](exit-order.md): A launcher's exit as one pure machine.
- [two-graces](two-graces.md): Two graces, and waits that end when nothing moves.
- [inherited-worlds](inherited-worlds.md): What a run inherits from the one before.

## The job's end and status

- [one-status](one-status.md): One status for a job.
- [a-zero-needs-evidence](a-zero-needs-evidence.md): Why a status of 0 needs evidence.
- [end-by-exits](end-by-exits.md): One rule for an end by exits.
- [daemons-stay](daemons-stay.md): When a signalled daemon may go.
- [signs-of-an-end](signs-of-an-end.md): Logging a warning or a 75 when it happens.
- [sound-scripts](sound-scripts.md): Which sound scripts can be told from failed ones.
- [planner-ends-worlds](planner-ends-worlds.md): Why the planner ends worlds.

## Checkpoints

- [checkpoints-in-memory](checkpoints-in-memory.md): Checkpoints in memory.
- [keep-buddies](keep-buddies.md): Which node keeps a rank's second copy.
- [keep-cpu](keep-cpu.md): Where a copy's CPU goes, what failed to lessen it, and how a flush is timed.
- [keep-streams](keep-streams.md): Encrypting copies, and sharing a file among streams.
- [copies-belong-to-launchers](copies-belong-to-launchers.md): Why copies belong to launchers, and not to worlds.
- [flush-design](flush-design.md): Flushing checkpoints to disk.
- [keep-many-worlds](keep-many-worlds.md): Checkpoints for each of many worlds, and a world's last flush.
- [flush-check](flush-check.md): The promises on flushes, checked.
- [debt](debt.md): An unflushed commit as a debt.
- [rescue-folder](rescue-folder.md): The last flush of a job without a majority.
- [second-copies](second-copies.md): When a second copy counts.
- [pruning-before-a-write](pruning-before-a-write.md): When leftovers of flushes go.
- [second-look-at-damage](second-look-at-damage.md): A second look before a checkpoint is given up.
- [folders-for-results](folders-for-results.md): Folders for results, and the ranks' socket.

## MPI

- [mpi-finalize](mpi-finalize.md): Trials of the launcher, and the hang in Debian's MPICH.
- [other-mpis](other-mpis.md): PMI-2, libpmi, and rank 0's address.
- [open-mpis-parameter-files](open-mpis-parameter-files.md): Defaults for Open MPI that give way to the user's files.
- [mpi-sessions](mpi-sessions.md): Sets as MPI process sets.
- [mpi-rebuild](mpi-rebuild.md): Rebuilding communicators in place.
- [mpi-derived](mpi-derived.md): Communicators that the program derives.
- [mpi-broken-links](mpi-broken-links.md): A broken connection between living ranks.
- [mpi-late-answers](mpi-late-answers.md): Never giving up a message to a rank that may be alive.
- [mpi-without-mpirun](mpi-without-mpirun.md): The MPI library under the launcher.
- [in-place-worlds](in-place-worlds.md): Checkpoints in memory and hangs for the MPI library.
- [mpi-cost-of-a-rebuild](mpi-cost-of-a-rebuild.md): What a rebuild costs a survivor.
- [waits-of-mpi](waits-of-mpi.md): What ends each wait of the MPI library and the PMI servers.
- [winding-down-in-place](winding-down-in-place.md): Passing one launcher's SIGTERM on under the MPI library.
- [last-barrier](last-barrier.md): MPICH's last barrier.

## Overload and start-up

- [crowds](crowds.md): Launches on overloaded machines.
- [cost-of-a-launch](cost-of-a-launch.md): What a launch costs on starved cores.
- [start-up-by-nodes](start-up-by-nodes.md): A start-up whose cost follows the nodes.
- [restart-under-load](restart-under-load.md): A total restart on busy machines.
- [end-of-a-launch](end-of-a-launch.md): When a launch's slow timeouts end.
- [blackout](blackout.md): A blackout at full size.
- [overload-that-fed-itself](overload-that-fed-itself.md): An overload that fed itself.
- [late-refusals](late-refusals.md): Late refusals on an overloaded machine.

## Speed

- [where-the-time-goes](where-the-time-goes.md): Where the time goes in the main job.
- [roofline](roofline.md): The floor under a repair's time.
- [distance-to-the-floor](distance-to-the-floor.md): A repair's distance from that floor.
- [silent-node-roofline](silent-node-roofline.md): The floor under a silent node's eviction.
- [wake-ups](wake-ups.md): The wake-ups of a repair.
- [repair-at-peak](repair-at-peak.md): A repair at peak load.
- [changes-a-second](changes-a-second.md): What a change costs each node.
- [costs-that-grew](costs-that-grew.md): Costs that grew with the job.
- [speed-at-full-size](speed-at-full-size.md): Other layouts and traffic at full size.
- [losses-at-full-size](losses-at-full-size.md): Lost nodes at full size.
- [trade-offs](trade-offs.md): Four trade-offs, built and timed.
- [fence-speed](fence-speed.md): The fence when the cores are the limit.
- [cost-of-a-world](cost-of-a-world.md): What a world costs its launcher.
- [restart-time](restart-time.md): What a restart costs.
- [slower-than-0.4](slower-than-0.4.md): Why a crash had become slower than in 0.4.0.
- [lost-milliseconds](lost-milliseconds.md): What a crash has lost since 0.4.0, and a lost node at peak.
- [cost-of-the-fixes-of-0.7](cost-of-the-fixes-of-0.7.md): What the fixes to 0.7.0 cost.
- [cost-of-the-fixes-of-0.6](cost-of-the-fixes-of-0.6.md): What the fixes of 0.6.0 cost.

## Measurements

- [baseline](baseline.md): The commit against which later ones are timed.
- [peer-benchmark](peer-benchmark.md): Comparing with etcd and ZooKeeper.
- [real-machines](real-machines.md): Runs on up to 1,000 machines.
- [questions-for-many-machines](questions-for-many-machines.md): Questions that one machine can't answer.
- [figures-of-the-parts](figures-of-the-parts.md): The figures of pset's parts.
- [figures-of-0.3](figures-of-0.3.md): The figures of 0.3.
- [figures-before-0.5](figures-before-0.5.md): The performance page until 0.5.0.
- [figures-before-0.7](figures-before-0.7.md): The parts of the performance page that were last measured before 0.7.0.

## Testing

- [drill](drill.md): The design of the drill.
- [quorum-in-the-checker](quorum-in-the-checker.md): When the drill's checker demands a quorum.
- [fault-campaigns](fault-campaigns.md): Fault campaigns on real daemons.
- [simulator-findings](simulator-findings.md): What the simulator found.
- [verdicts-found-wrong](verdicts-found-wrong.md): Five bugs that no checker had seen.
- [independent-check](independent-check.md): A check written from the promises alone.
- [record-check-0.7](record-check-0.7.md): What clients saw of 0.7.0 while nodes failed, against its promises.
- [record-check-0.7-again](record-check-0.7-again.md): A second such check, with flushes and many worlds, and why `OUT_OF_TOUCH` concerns a whole attachment.
- [release-checks-0.7](release-checks-0.7.md): Seeds, fuzzers and sanitizers before 0.7.0.
- [newcomer-ensemble](newcomer-ensemble.md): An ensemble run from the manual alone, and what misled.
- [promises-that-were-weakened](promises-that-were-weakened.md): The manual's contradictions, and what 0.5.0 weakened.
- [quick-build-and-isolated-tests](quick-build-and-isolated-tests.md): A quicker build, and isolated tests.
- [chain-test](chain-test.md): A test for chains of jobs.
- [cases-in-ci](cases-in-ci.md): Playing the testers' own scripts in CI.
- [what-keeps-ci-from-passing](what-keeps-ci-from-passing.md): Two tests that fail now and then.
