# The history check

## Problem

Each fault test injects one fault at one point and asserts what its author expected. The promises concern any mix of
faults, so they need a check that knows nothing of the implementation and sees only what clients see.

## Design

| Choice | Reason |
|---|---|
| Record first, check afterwards with a pure function | The checker can be tested with handmade histories: 23 anomalies, each giving exactly one violation. |
| Inputs that are functions of an index | The checker computes the result of any batch job and any stream prefix itself. Totals per partition reveal the prefix lengths. |
| Every Delta version counts as a read | Polling would miss a wrong state that lasts for one version. |
| One partition per output topic | The last stable offset then ends a transaction, so a read is a committed state. |
| Rounds of three minutes with new tables | Bounds the history's memory, and stays within `jobs.max-history`, so that every request id can be retried at the end. |
| Faults drawn without replacement | A two-minute run has nearly every kind. |
| No bound on lag or latency | The check shares its machine with other work, and would report the machine's load. P4 and P8 are left to the simulator and the night run. |

Two parts exist because reading the code suggested that random faults would not reach the checks in question. Neither
was measured without them.

- **The stale writer.** A deposed leader steps down within 2.6 s and can only repeat decided commits, which the commit
  markers already make harmless. The check therefore sends commits with an old epoch itself, through the connectors.
  This tests the receivers; `CommitFaultTest` tests a real deposed leader.
- **The disk faults** pause one follower, wait for three acknowledged jobs, and then kill the leader and empty or roll
  back the other follower. A disk emptied at a random time is repaired by the leader before it matters.

## Mutations

`system-tests/mutations/check-mutation`, seed 1, three workers, one run each. All three were detected on the first run.

| Disabled | Load | Violations | Examples |
|---|---|---|---|
| The sinks' epoch check | 60 s | 77 of P6 | 45 stale commits applied; the epochs in Delta and Kafka went backward |
| The replay offset (restores from offset 0) | 60 s | 9 of P3 | All four sinks had more events than were appended; repeated dead letters |
| The vote gate | 100 s | 2 of P5, 929 of P2, 12 of P7 | A job was `COMMITTING` again after its end, and its sink refused the second commit (one violation per poll, now one per job); a stream job lost its state files |

## Mistakes in the harness

- The first disk image copied files but no empty directories. Ratis then failed every snapshot, and the masters logged up
  to 17 MB in three minutes. The resource table showed it; no promise was violated.
- The worker-loss tests first ran behind proxies, which turn a refused connection into a closed one. Each loss then took
  the full 35 or 60 s of a silent death.
- With outages of 60 s, `StreamFaultTest` reported a table that was no prefix. Its own producer had dropped an event:
  `send` timed out on metadata, and nothing read the future. A rerun that checked the sends showed that timeout.

## Results

Local clusters of three masters and three or four workers, on a machine that other work overloaded. No run found a violation.

| Seed | Load | Faults from |
|---|---|---|
| 1 | 120 s, twice | The nemesis |
| 2 | 6 rounds of 180 s | The nemesis; 75 epochs |
| 3, 4 | 300 s, 170 s | The nemesis |
| 2, with `--server` and S3 | 70 s | Outside: the leader, S3, PostgreSQL and Kafka were killed |
| 101, 102 | 150 s each | The nemesis |

Over the six rounds, workers stayed at 15 to 20 MB of heap and 175 descriptors. Durable storage grew by about 6 MB per
round; the run ended before the job history was full, so it does not show that this growth stops. The nemesis restarts
every node within a few rounds, so a leak in a long-lived process needs a run with `--no-faults`, which was not made.

## On separate machines

Commit 9595cd9, seed 78, 150 s, on 20 workers, 3 masters and 2 MinIO nodes, each its own machine. The faults came from outside: two power
losses of all masters and one of a worker, which drop unsynced writes; each master partitioned from the other two in turn; a worker destroyed
with its disk; a worker paused for 20 s. The check passed, over 391 acknowledged submissions, 8,154 table reads and 120 rejected stale writes.

An earlier attempt never committed, because the benchmark's single broker had no replication setting for its transaction log. The jobs waited
and named the Kafka timeout as the cause.
