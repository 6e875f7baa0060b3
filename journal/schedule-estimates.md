# Scheduling from estimates: holders, stage order and recovery

## Problem

With the fault schedule, the [pushed](push-shuffle.md) nightly job took 936 s on 120 separate one-core workers. Its attempt logs and host samples show where the scheduler lost time.

| Seconds | What happened |
|---|---|
| 425 to 460 | Idle workers took about 40 tasks from one slow owner. Each had 55 MB of input and ran for 0.35 s, but sending that input takes 0.7 s. The transfers shared the owner's rate, so some waited for 43 s. Their backups fetched the same bytes again. The owner was then excluded, and its lineage recomputed. |
| 590 to 640 | The same happened with stored rows, on four workers. |
| 333 to 341 | The scan's last tasks left the cluster idle. The independent scan of the shipments, which could have filled that time, had run first, because cheap stages went first. |
| 670 to 764 | Twelve workers were lost. The cores were idle for about 15 s of the recovery, at the ends of its levels. Owners for all levels were already chosen at the loss. |

[gray-failures.md](gray-failures.md#shuffle-traffic-and-stolen-time) has the changes to the exclusions.

## Method

The simulator charged nothing for a transfer, so it showed none of this. In `DeepRun`, a byte takes 7 ns of CPU time on both sides, ahead of the tasks. The job has the deep run's stages and sizes, and the workers' speeds differ by up to 1.56 times.
It models no disk and no contention for the store.

## Design

**A moved task is charged to its holder**, which is the worker with its input. `FinishEstimator` lets another worker take it only if the holder's tasks then finish sooner, and only one transfer per slot at a time.
The cost of a byte is measured from the fetch times of such tasks. Each job starts with 10 ns and measures again, because a high cost prevents the transfers that would correct it. Until the first measurement, that value only spaces the transfers.

**The longest sequence of stages goes first.** A stage's priority is the number of stages that must follow it. The planner supplies that number for the stages that it has yet to plan.
A stage with a shorter sequence gets only the slots that are idle after the queues have been rebalanced. It thus fills the end of each large stage, and of each level of a recovery.

## Results

These are simulated seconds on 60 workers, from before push became the only design, as the mean of three seeds. A loss destroys a tenth of the workers, and the pause stops a rack for 20 s.

| | No fault | Idle in that run | Pause at 75% | Loss at 75% | Loss at 87% |
|---|---|---|---|---|---|
| Before | 557.0 | 22.2 | 573.4 | 629.8 | 626.7 |
| Holders are charged | 548.9 | 17.9 | 565.1 | 620.0 | 619.8 |
| The order alone, with ordinary queues | 559.6 | 22.6 | 577.6 | 633.7 | 636.0 |
| The order alone, filling only idle slots | 580.2 | 33.5 | 593.9 | 652.6 | 652.5 |
| **Both** | **543.7** | **12.7** | **560.0** | **613.9** | **619.6** |

The order gains only if holders are charged. Why it loses without that was not traced. The simulator has no exclusions of busy sources and no backups of slow fetches, so it understates the first change.

A loss costs 60 to 72 s wherever it falls, because the survivors do a tenth of the whole job's work, either again or for the first time. On 30 workers, they are idle for 0 to 9 s of a recovery of 43 to 92 s, so it takes at most 1.16 times their busy time.
**The target of 1.2 times the rerun task time is missed**: the recovery at 81% takes 63 s for 33 s of reruns. The rest is mostly the transfer of the lost partitions, and first runs that fill the gaps. Ordering cannot remove the transfers.

### On 32 separate machines

This is a **single run** of the base with the fault schedule, without a baseline beside it. The build also has early uploads and faster partial aggregates. **Its rows were not verified**: all tasks finished, but the commit failed
because a staged file was missing, which also happened in a run without these changes.

| | Earlier runs | This run |
|---|---|---|
| The job, s | 768, on other machines | 672 |
| Exclusions | Some in five of seven jobs without faults; seven for the CPU on 120 workers | None |
| Longest wait for input in the deduplication and the window, s | 43, on 120 workers | 3.7 |
| Recovery, s | 63 | 78 |
| Recomputed task time per survivor, s | 49 | 57 |

The shipments' scan filled the ends of the scan, the deduplication, the window and the lane days, so the cores were at most 12% idle in any 8 s of those stages, until the lane days' last tasks.
The recovery took 1.4 times its task time, as before. Its scans kept the cores busy, but the reruns of the deduplication and the window took 30 s for 10 s of tasks, and waited 1.6 and 2.7 s each for input.

The TPC-H queries at scale 2, on four workers of one slot, had geometric means of 0.78, 0.61 and 0.61 s, against 0.73, 0.53 and 0.61 s before. The machine was overloaded, so a small loss is not ruled out.

### Checkpoints

`DeepRunBenchmark 30 "200 s" "60 s"` compares the default with forced checkpoints, at the deep run's upload rate of 4 MB/s per worker. The loss falls at eight evenly spread points.

| `batch.max-lost-time` | No fault, s | Mean with a loss, s | Reruns per survivor after a loss at 94%, s |
|---|---|---|---|
| None | 531 | 597 | 41 |
| 200 s | 548 | 620 | 27 |
| 60 s | 570 | 651 | 22 |

A forced checkpoint loses **even if the loss is certain**, because downloading an output from this store is slower than recomputing it. The option therefore has no default, and the cost limit of the other checkpoints is unchanged.
It is for the loss of all workers, which otherwise repeats the whole job.

Two replicas of the priced shipments on peers were not built. By calculation they cost 10 to 14 s in every run, and save about 55 s if the loss falls into the last sixth of the job. That is 9 s for a certain loss.

## The recovery budget

`SharedClusterTest` once saw four workers recompute against a budget of two. The healthy job's only map had been on the lost worker, so all its reducers were blocked. It had no runnable task, the budget did not apply, and the other job's reruns took every idle slot.
Holding that map's rerun at a barrier reproduces it on real processes, with five workers, and the simulator assigned 17 reruns instead of 3.

`RecoveryBudget` now also counts a job that waits for fewer reruns than the throttled one, and for no more than the budget. If every job that waits for reruns counted, two large recoveries would hold each other to a quarter of the slots.

## What failed

The commit "Try waiting for suspect workers, and early moves from late holders" has the first two. These are single seeds.

| Idea | Outcome |
|---|---|
| Recompute nothing for suspect workers while other tasks can fill the slots | A pause then reran nothing instead of 6 s per worker, but the job was no shorter: 562 and 564 s against 562 and 561 s. The stage waits for the paused workers' own tasks in either case, and the reruns only used that idle time. A silent loss took 4 to 8 s longer. |
| Take tasks from a late holder before one's own | 553 s instead of 547 s without a fault, and no gain after a pause. Sending costs half as much as running or more, and errors in the speeds caused 30% more transfers. |
| Order stages by the work that follows them | Not built. Idle time arises once per stage, whatever its size, so a chain of small joins must precede one large scan. |
| Order by depth also while workers are lost every second | The churn test's job took up to 114 s instead of 83 s. The former order applies while a further loss is expected during the job. |
| Let every sink go first | A sink that reads single outputs then overtook its producer, and left nothing for the producer's end. It goes first only once its inputs have finished. |

## What is left

1. A pause of 20 s costs about 16 s, where the lost capacity is 1.3 s. The paused workers return with a backlog that only they can run cheaply. Only a later stage that starts on the other workers' outputs can fill that time.
2. The shards of a recovered partition make half of its bytes or more cross the network twice. On 32 machines, the cores were 25 to 40% idle in those two levels, and the workers ran between 1 and 29 of their tasks.
   Owners of disjoint sub-partitions would make every rerun local. That is worth up to 15 s, and is the first thing to try.
3. Workers do not report the start of an attempt yet. `MovePolicy` and `AttemptEvacuator` still guess it, and a task that waits for a holder can get a backup that fetches from the same holder.
4. The thresholds of `MovePolicy`, the stragglers, `isWorthDividing` and the three copy policies remain. `FinishEstimator` decides only about tasks with a holder.
5. Planning from extrapolated sizes, and running a chain of tiny stages as one task, are not built.
6. Repeat the TPC-H comparison on a quiet machine.
7. The failover on 120 machines stopped the job for 12 s. The first successor lost its leadership after 2 s, for a reason that was not examined.
