# Batch scheduler: soft state, lineage and queues

## Problem

The leader must schedule 300,000 tasks per stage on 1,000 workers, survive its own failover without logging tasks, and
recompute only what is lost and still needed, with memory and traffic that are never maps x reducers or maps x workers.

## Design

- **Readers get a list of workers, not of maps.** A reader asks each source for all that it has, and takes each map once
  from any source. That is safe because a task's output depends only on its input multisets. A reader that lacks maps
  says so, and the leader decides.
- **One lineage pass derives everything.** After a plan step, the end of a stage or any loss, a backward pass over the job
  marks the outputs that are needed and rebuilds the ready queues. Between passes a waiting task watches one missing
  input, so a finished task costs constant time. Incremental reference counts were the alternative; they were not built,
  because each fault would have needed its own update rule, and the pass is cheap (table below).
- **SUSPECT and LOST differ little.** An output on a silent worker counts as unavailable, so its recomputation starts in
  idle slots after 3 s, but it stays registered and wins if the worker returns. The 35 s timeout then delays nothing.
- **Deep queues with stealing.** A slot has up to 4 s of tasks queued, so that a worker sends one request per peer for
  several reducers. An idle worker takes the last queued task of the longest queue. A job below its fair share, or a tiny
  stage, goes to the front of a queue.
- **A new leader waits for as many workers as the first registrations remember**, or 3 s. No roster is logged.

## What the simulator found

Method: `SchedulerBenchmark` and `FaultScenarioSimulationTest`, 600 simulated one-slot workers, a DAG shaped like the
nightly job, 47.3 simulated seconds without faults. The simulator has no network or disk cost.

| Change | Before | After |
|---|---|---|
| A worker takes no more tasks of a stage once a slot's worth of them is blocked, and formerly blocked tasks can be stolen (changed together) | Rack paused 20 s: 143.3 s. Fault schedule: 156.7 s | 49.5 s; 55.5 s |
| The wait for registrations extends while they keep arriving, and simulated workers notice a deposed leader within three heartbeats instead of after a random number (changed together) | Leader cut off: 54.7 s, 595 task-seconds rerun | Under 53.3 s, nothing rerun |

The first was a wrong guess in the design. "A blocked task frees its slot" prevents deadlock, but in the 3 s before a
pause is detected the leader still thinks that the inputs exist, so it refilled every freed slot. The workers that blocked
first collected hundreds of reducers, and the rule "never move a task that was blocked" then kept them there. All 300
random-fault seeds had passed: the bug cost time only, and only a bound on time showed it.

The test of a loss "during a recovery" first waited for 300 task-seconds of reruns, which a recovery never reaches, so its
second fault never happened. It now strikes at the first rerun. This and the model change above preceded the tests' first
commit.

## Scale

Real time inside the state machines on one thread, without message encoding. The first figure is from a lightly loaded
host, the second from the same host at a load average above 60.

| Case | Task events per CPU-second | Messages/s | Heap, with the simulated workers | Failover CPU |
|---|---|---|---|---|
| 1,000 workers, 300,000 maps, 2,000 reducers | 446,000; 181,000 to 200,000 | 1,858 | 148 MB | 0.3 to 0.6 s |
| 10,000 workers, the same stage | 161,000 | 13,450 | 175 MB | 0.3 s |
| 1,000 workers, 100 jobs | 82,000 | 6,137 | | |

What breaks first at 10,000 workers is outside the state machines: 10,000 heartbeats per second or more, and the lists that
are quadratic in workers (the directory, and one source list per worker and stage). With many jobs the cost is the
dispatcher's sort of the ready jobs for each assignment.

## Known cost

Recomputation is serial across stages, and a lost task is rerun whole. Losing one worker of 600 at 75% reruns 0.14% of the
task time but adds 8 s, because each of five stages reruns three tasks while 597 workers idle. Splitting a rerun across
workers would remove most of that.

## Detailed rules of sharing and placement

[Resource groups](../docs/configuration.md#resource-groups) share slots by their percentages, and the jobs of a group in proportion to `job.weight`; workers [suspend long tasks](../docs/workers.md#tasks) to enforce it. While another job has tasks waiting, reruns and backup attempts together use
at most a quarter of the slots. That limit also applies to a job's reruns while another job waits for a smaller number of its own. The log lists the finished tasks after each eighth of a stage, in jobs of over 3 s. A new leader estimates which later tasks are reruns from the gaps among the finished ones.
A task that has run for 3 s and four times its stage's mean, adjusted for its input size,
gets one backup attempt. While slots are idle, 1 s and 1.5 times the mean suffice, for up to half of those slots. That does not apply while over 2% of the workers, and over two, wait for remote storage in that stage, because backups would slow the storage further. In a job of under 0.2 CPU-seconds, a task gets it 200 ms after its assignment.

Of a job's runnable stages, the one with the longest sequence of stages after it goes first, and the others fill the slots that its last tasks leave idle. A stage that only writes a sink goes ahead of both.
While [workers are often lost](../docs/scheduling.md#reclaimed-workers), the cheapest stage goes first instead.

| Condition | Action |
|---|---|
| A shuffle's requests cost more than sending its bytes twice | Its readers fetch it through [proxies](../docs/workers.md#the-shuffle). Reruns of fewer than half of the tasks fetch directly, and so do the last tasks of a stage whose sources have changed. |
| A further worker would cost a stage more in requests than it saves | The stage runs on only the fastest workers, but on at least 16. This does not apply to a stage that reads a table or a stored view. |
| A stage takes under 0.75 s per slot and has 16 or more sources, or takes under 4 s and has 32 or more tasks per slot | All tasks are assigned at once, in consecutive ranges and by the workers' speeds, so that they share their reads. |
