# Recovery latency: what each fault of the night run costs

## Problem and method

At 600 workers the fault schedule added 43 s, of which the loss of 60 workers was 28 s. The runs below use 40 one-core workers in racks of three,
three one-core masters, four MinIO nodes, 300M scans and 120 partitions, so that tasks have about the size that they have at 600 workers.
The scan alone varies between 26 and 40 s, which is more than a fault costs. The time of each fault is therefore read from the job's status, polled
every 0.2 s. "Before" is 10b6628. The builds marked "after" also have faster operators, and the runs are too few to separate small effects.

| Seconds | Before | After | Roofline |
|---|---|---|---|
| A rack pauses: the deduplication takes longer by | 8.6; 6.2 | 3.9; 3.8 | 1 for detection, 2.1 for the store, 0.6 for one task |
| Four workers are lost: the job stalls for | 11.0; 14.0 | 5.4; 7.3; 5.9 | 2.8 for the store, 1.9 for four tasks in sequence |
| The leader is cut off: until its successor assigns tasks | 3.3; 2.4 | 3.4; 1.9; 1.4 | 1.3 for the election timeout |
| The job, without and with all faults | 73.4, 86.5; 74.0, 87.4 | 59.9, 70.0; 51.4, 59.5; 65.3, 69.3 | |
| Recomputed task-seconds in those jobs | 128; 112 | 114; 86; 73 | |
| Stream lag p99 in those jobs, where reported | 4.1 | 3.7; 2.0 | |
| Small jobs' p95, likewise (0.3 without faults) | 1.4 | 3.8; 0.4 | |

The first "after" build had no AOT caches, and its two failovers took 4.3 and 3.9 s. The third "after" pair overstates the gain, because its
first job was only the JVMs' second. The first "before" pair and that third pair were stopped before their tables were compared; the others were verified.

## The changes

| Change | Its own effect |
|---|---|
| Correlated silence is suspect after 1 s | The scan starts again 2 s sooner. In the simulator at 600 workers, a pause adds 4.2 s instead of 5.2 s. |
| Tasks run where a partly lost broadcast is cached | Three of seven stages no longer run again, and the joins' rerun takes 0.8 s instead of 2.2 s. In the simulator, which charges nothing for fetching, it saves 0.6 s. |
| All rerun stages prefetch at once, and later rounds ask only the sources with new outputs | The two shuffles' reruns take 1.3 s together instead of 2.1 s, with faster operators too. The saved requests matter at 600 workers, where this is not measured. |
| Reruns overtake the job's queued tasks | In a pause, all 28 lost scan tasks start at once instead of 19 of 27. The simulator shows no gain on this job, whose stages are too short. |
| Workers stay connected to every master | All 40 registered within 0.4 s of the election, which is no faster than before. It is meant for clusters in which hundreds of handshakes on idle paths delay the election; that is not measured. |

The short timeout caused one false suspicion that was seen in about 20 jobs: two freshly restarted workers of one rack, for 0.05 and 0.35 s.

The first version let the reruns for any suspect worker overtake. A system test showed the flaw: a worker that restarts brings its outputs back, and
they had been recomputed by then. Overtaking now needs two suspect workers.

## Splitting a rerun

The guess was that serial reruns on a third of the cluster were the largest part. With three times the partitions, the lost tasks cover the whole cluster,
which is a split without any of its costs. In one run, the stages after the scan then took 1.7 s instead of 2.3 s, and the whole stall 5.6 s.
A real split would fetch and decode each input once per part, and give every output several parts in the shuffle, the lineage and the checkpoints.
It was not built for at most 0.6 s. Writing only the partitions that lost readers need was not built either, because the store bounds the repeated scan, not its writes.

## Earlier checkpoints

With a checkpoint of every stage, the job took 70.6 and 68.1 s without faults instead of about 60 s. When the workers were lost, 16 s after the scan,
no large checkpoint was complete, and the stall was 9.5 s. A copy on a peer is faster, but a random tenth of the workers holds both copies of some output;
[lineage-checkpoints.md](lineage-checkpoints.md) has those figures. A late loss therefore still recomputes nearly all of the lost workers' work:
0.9/N of the task-seconds for one worker in the simulator.

The policy now uses the measured upload rate. Its first uploads are single outputs, and it pauses once they show that the cut is too expensive.
On this store that moves the checkpoint from the joins' output, which took 9 s to upload and competed with the repeated scan, to the next and smaller cut.
A measured rate above 30 MB/s counts as 30 MB/s, because a fast upload still takes CPU time from the job.

## Planning past a stalled shuffle

While the last tasks of the deduplication wait for the repeated scan, the window's tasks could prefetch, but they are not yet planned.
The commit "Plan the readers of a shuffle whose last tasks wait for a recovery" planned them from extrapolated sizes. The window then took 2.9 to 3.9 s
instead of 4.3 to 5.2 s, but the scan 3.0 to 4.6 s instead of about 3 s, because fetching costs CPU time on these machines. Over both stages a pause added 5.1, 3.9 and 1.7 s,
against 4.9 and 1.7 s without it. "Remove the planning of a stalled shuffle's readers" removes it. The second and third "after" jobs above ran with it.

## What remains of a failover

The followers campaign after 1.3 s. With AOT caches the election takes 0.2 s, and without them 0.5 to 1 s on one core. A master that leads for the first time
then needs up to 1.4 s from the last registration to its first assignment, and one that has led before about 0.4 s from its election. Cold planning code is the likely cause; it was not profiled.
A small job that is running when the leader is cut off waits for all of this. The 28 s stall of the [packed cluster](packed-cluster.md) remains untraced.
