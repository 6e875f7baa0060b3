# The leader: what it logs, when, and how many messages it sends

Figures are from one shared 32-core virtual machine, three masters and four two-slot workers on loopback.

## Blocking work

The state machines need one thread that never blocks, but a commit is a sequence of blocking calls with retries. Each job
runs that sequence as straight-line code on its own thread, which the end of the epoch interrupts, and nothing in it has
to be undone: the next leader repeats whatever the log does not mark as done. The admission limits bound the threads.
With 100 concurrent clients, 1,500 one-stage jobs ran at 289 a second, the slowest in 0.69 s (load average 44).

## Small jobs

A count over 100,000 generated rows took 51 ms from the request to the result (median of the last 100 of 200 runs, load 5),
with 2 ms in its task and three log appends of 7 to 9 ms: submission, plan step, commit. The first step now goes into the
submission's record. Afterwards the job took 32 ms (median of the last 50 of 100, load 44), but on a cluster that 1,800
jobs had warmed, so that difference overstates the gain, which is one append.

## Running a plan step before it is logged: rejected

On a warm cluster, the nightly job at 5M scans took 3.5 s. Its 29 later steps took 171 ms to plan and 428 ms to log (load
about 50), most of it on the critical path. A step could run while its record is in flight, if the stage keys included the
planning epoch. But a leader that is cut off would then run a step that never commits, and its successor would plan and
run those stages again. That breaks the rule that a failover reruns no finished task, for at most a tenth of a short job
and far less of a long one. It was later built [for queries only](fixed-costs.md#running-ahead-of-the-log).

## Reads that see all of a job's tables

| Option | Why not |
|---|---|
| One lock for planning and publication | A stuck commit would block every submission. |
| Plan, then plan again if a publication overlapped | A stream that writes two tables five times a second would starve a reader that plans for a second. |
| Exclusion per table path, found by observing the planner's storage calls (chosen) | A publication waits for the planning of jobs that read its tables. It covers only tables in storage. |

## Messages

A request costs a one-core test machine about 0.85 ms, so four behaviors that are free on loopback were changed by
arithmetic for 600 workers, not by measurement:

| Behavior | Before | Now |
|---|---|---|
| Workers look for a leader | A handshake with each master every 125 ms: 4,800 a second per master | One connection; the elected master announces itself on it |
| A small job ends | 600 messages | One per worker that ran it |
| Workers register | The changes go to all workers every 50 ms: 12,000 messages a second | At most 1,000 a second |
| A heartbeat arrives | A scheduler pass | It waits for the next pass, at most 25 ms |

## The start of a client command

`keelson sql -c "SELECT 1"` on a running cluster; medians of nine alternating runs on four cores of the shared machine. A
class-loading log showed picocli starting for 0.2 s of 0.9 s, and Jackson and the HTTP client for as long after it.

| Option | Seconds | Unchanged, in the same series |
|---|---|---|
| An AOT cache without class linking | 0.92 | 0.80 |
| No bytecode verification (deprecated) | 0.73 | 0.80 |
| picocli's Java 5 class files rewritten as Java 8, so that the cache holds them | 0.36 | 0.43 |
| A second thread initializes Jackson and the HTTP client meanwhile (chosen) | 0.32 | 0.43 |

The rewrite would add to the gain, but it ships a modified library. With the changes in [raft.md](raft.md#second-attempt-the-code-is-cold),
the small job there takes 237, 325 and 455 ms through the command, against 307, 480 and 592 ms before.

## A new leader reads the plans

On 600 machines a new leader served nothing for 6.8 s after its election. The guess was the plans of the running batch job: a
follower has never read, decrypted or parsed one. Now each follower does that twice a second, and holds the results by soft references.

Seconds from `SIGKILL` of the leader to the first accepted submission, with six plans of 3.4 MB in file storage; alternating
runs on the shared machine, at a load of 42 to 135, without an AOT cache:

| Followers | Runs |
|---|---|
| Read nothing | 2.02, 2.46, 4.03 |
| Prefetch | 0.69, 0.76, 2.04 |

A new leader logs how long it read and how long the queued messages took. Not built: serving stream jobs and submissions before
the batch jobs are read, which needs the scheduler to keep registrations for jobs that it does not know yet.

## Admission by size

Thirty-two clients submitted jobs of 65,536 splits to masters of 1 GiB. Before any was acknowledged, the leader was in full
collections and lost its epoch: the limits counted only jobs. `PlanBudget` now counts the serialized bytes of plans, and the number of
concurrent plannings follows the heap. In a second run of 1,300 submissions, a tenth of them that large, 46 were accepted and 1,254 refused,
the leader stayed, and its heap held 231 MB. The factor of 24 comes from no other measurement. One plan that is too large by itself can still exhaust the heap.

## Many small queries

A sampling profile under 128 clients showed 45% of the leader's samples in one line: each submission copied the whole job history, mostly finished queries, to look for partly published stream jobs.
It also explained only half of the process's CPU time. The other half was in planner threads, two per query, which ended before their first sample. Jobs that write now have their own index, and planner threads are reused.

Together these took the leader from 7.1 to 3.1 ms per query on a loaded machine; they were not timed separately. On 4 idle cores, three alternating runs gave 463, 393 and 431 queries/s, against 195, 166 and 249 at 6661d097.
The remaining profile is flat: 36% planning, 22% REST handlers, 8% collection. Each worker adds 1 ms, and each follower 0.3 ms. A cache of plans would not help that load, whose queries all differ in a literal.

## Threads, and the size of the history

Every master holds the record of each job in the history. A record's size counts its parsed columns four times. A finished job that cannot be resumed keeps the columns of its sinks only in encrypted form.

| Finished jobs | Beyond 1/32 of the leader's heap | Beyond 1/12 |
|---|---|---|
| Queries | The oldest expire at once, unless a client is reading their results. | |
| Resumable stream jobs | They stay, up to `jobs.max-history`. | A stream job that resumes none gets status 429, until `keelson job delete` has removed some. |
| All others | The oldest expire two minutes after their end. | A job that writes a table gets status 429. |

One event loop calls the failure detector and the batch scheduler, and another the stream and commit coordinators. Neither blocks once the leader has
read the inherited jobs, whose plans every follower keeps prefetched. I/O threads parse frames and answer heartbeats. Planning, appends and storage calls block a thread
per job; the end of the epoch interrupts them.
