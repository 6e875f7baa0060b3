# An independent check of the promises

A model that wrote none of the product listed what the project's brief and its documents promise, and checked recorded histories against that list.
All runs shared a 32-core machine with a load average of about 100, and each history check had 4 of its cores. They say nothing about speed.

## What a record covers

The design makes four promises, which are P1 to P8 of [the promises](../docs/promises.md). The documents add the others.

| Promise | Record | Not in any record |
|---|---|---|
| P1, the output of a failure-free run | Default scenario; soak | |
| P2, atomic output, and none of a failed job | Default scenario, `STATEMENTS` | |
| P3, exactly once and never backward | Default scenario; soak | Monitored directories, joined tables that change, a restored PostgreSQL sink |
| P4, visible within one interval | None | The record has the lag, but no bound is checked |
| P5, acknowledged submissions survive | Default scenario | Loss of power |
| P6, stale epochs are rejected | Default scenario: Delta, PostgreSQL, Kafka | Output directories; workers and the log only through their effects |
| P7, jobs complete | All | Racks and 600 workers |
| P8, recovery is throttled | None | |
| P9, upgrades | None | |
| P10, catalog changes | `STATEMENTS`, default scenario | The export |
| P11, a drain causes no recomputation | None | Workers are reclaimed, but only results are checked |
| P12, work leaves a slow worker | None | Workers are throttled, but only results are checked |
| P13, resource groups | None | |
| P14, load keys | Default scenario | Keys whose job has left the history |
| P15, `VACUUM` erases | None | `STATEMENTS` shows only that it deletes no needed file |
| P16, Trino statements apply once | `VIEWS` | Real clients under random faults |
| P17, edits | `VIEWS` | Added, dropped and changed aggregates |
| P18, Delta streams | `VIEWS` | A history that is united with a stream |
| P19, materialized views | `VIEWS` | Views of topics |
| P20, changelogs, and P21, temporal joins | None | |
| Serializable Delta commits | Default scenario | |
| Tokens and TLS | Default scenario | Named users and grants |
| Bounded memory, files and threads | Soak | |

The promises without a record have only the tests that their page names.

## Runs

| Run | Commit | Seed | Faults | Checked | Result |
|---|---|---|---|---|---|
| `VIEWS`, 240 s | 377e8b3a | 94101 | 50 | 627 reads, 88 Trino inserts, 45 refreshes | No violation |
| Default with TLS, 240 s | b5cc978e | 94103 | 43 | 294 acknowledged submissions, 358 stale writes | No violation |
| `STATEMENTS`, 240 s | b5cc978e | 94104 | 44 | 1,998 jobs, 1,197 reads | No violation |
| Default, 120 s | ecbd55a9 | 94105 | 24 | 128 acknowledged submissions | No violation |
| `VIEWS`, 120 s | ecbd55a9 | 94106 | 22 | 404 reads, 46 Trino inserts, 28 refreshes | No violation |
| `STATEMENTS`, 60 s | ecbd55a9 | 94107 | 13 | 615 acknowledged submissions, 376 reads | No violation |
| Soak, 60 minutes | 377e8b3a | Default | 301 | 852 batch runs, 182M events, 7,306 small jobs | Exact results, but **failed**: [the masters' heap and disk grew](soak.md#an-hour-at-377e8b3a) |

All of these commits precede named users.

## Changed tests

| Change | Verdict, by reading |
|---|---|
| `BlockedJob` waits until every worker runs a task of the second stage | As strict. It adds a precondition, so that a fault loses an output, and changes no assertion. |
| `TestCluster.waitUntil` has a timeout of 5 minutes instead of 90 s | The same conditions, but a weaker bound: a stall of 90 to 300 s now passes. The bound is that of the history check's P7. |
| `assignsTheRangesOfAPartitionTogether` was replaced | Weaker. The old order of assignments no longer applies, but the new test also stopped at 60% of the job. It now checks the open partitions until the job has succeeded. |
| `RackPauseTest` accepts `UNKNOWN` workers in an epoch after the leader's pause | Slightly weaker: a worker that exited while `UNKNOWN` was restarted unnoticed. All workers must now register without a restart. `SUSPECT`, `LOST` and reruns fail as before. Neither version limits the number of new epochs. |
| `ReplicatedLogTest` waits until its members are ready | As strict |
| Undecodable Debezium tombstones and late versions of a temporal join | Stricter: the tests now require an error where they accepted a skipped record. |

## Races in the system tests

These were found by reading. None was seen to fail.

- `HistoryCheckTest` required an abandoned job and a successful rewrite, and both depend on races. Two rounds of 120 s under load had only two abandoned jobs each. A round now continues until it has both; one of 1 s did.
- `RollingRestartTest` assumed that a refused node outlives the poll of its ready file.
- `WebUiTest` assumed that the leader never changes, and that no node is `SUSPECT` at one instant.
- `TrinoClientTest` sent requests without retries to a master that had just restarted.
- `StreamLifecycleTest` expected each version in the sink, but waited only until its rows were read.

Two more failed on an idle machine, where jobs are faster than the tests assumed. Their changes have not been checked independently.

- `HelmChartTest` read a terminated worker's state after a job, but the worker is `SUSPECT` for 5 s. It now waits for that state to end, and makes the same assertion.
- `RollingRestartTest` waits until the job list shows a running query. Once warm, its query took 130 to 250 ms, and the leader defers a short query's submission for 250 ms.
  A delay of 15 s reproduced the stall. The query now reads five times as many rows, with the same assertions.

## Grants

About 90 requests of a user with few grants ran against a local cluster. Every direct read, write and DDL statement without a grant was refused, as were
environment variables, a cached plan, a resume after `REVOKE`, and other users' results and Trino tickets. The faults were in what outlasts a check:

| Finding | State |
|---|---|
| A stream job kept reading or writing a table that was renamed into a closed schema | Fixed, and tried again |
| A JWT with `"exp": null` never expired | Fixed, and tried again |
| A `REFRESH` made its user the owner of a view's job, so a later `REVOKE` stopped the view | Fixed, and tried again |
| A user renamed a view that the user could not read into the input of an operator's materialized view, and read that | Fixed, and tried again |
| A stream job kept reading an external table that was dropped and declared again in a closed schema | Fixed, and tried again |
| Viewers see cell values in error messages; a user can take another's load key or request id | Documented limits |
