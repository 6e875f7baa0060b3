# Making the test suite quick and repeatable

## Problem

Run one module and one class after another, the suite had not finished after 22 minutes on a shared 32-core machine. Runs
beside other work also failed tests that pass on an idle machine.

## Parallelism

All times are single runs on that machine at a load average of 60 to 120, so they compare only roughly.

| Change | Result |
|---|---|
| Modules in parallel | Little gain: `execution`, `planner`, `master` and `system-tests` form a chain. |
| Four test JVMs | The system tests take 507 s; their classes add up to 1,468 s. |
| A fixed class order | Not measured alone. In file system order, `StreamFaultTest` (287 s) started among the last and ended alone. |
| C2 and the parallel collector for Maven | Not measured alone. |

Concurrent JVMs could choose the same free TCP port before a server bound it, or while it restarted. This was not observed.
A port range per JVM would need an option in the cluster launcher, so whoever chooses a port binds the UDP port of the same number instead.

## One queue

The suite then grew to 35 minutes on 32 idle cores. Maven tested each module before it compiled the next, with four JVMs, and the known issues' scripts ran after another build.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The runner | A queue of processes, each JUnit's console launcher for one class, with the linters and scripts as further jobs | Surefire in one aggregating module. It merges the class paths and working directories, and gives a cluster test the same share as a unit test. |
| Tiers | Derived from the fixtures that a class refers to | Annotations on 480 classes, which a test that gains a server would not update |
| Servers | Each class still starts its own. | Sharing them. Many tests kill or pause their servers, and the starts now overlap other tests. The gain was not measured. |

The first full run had 510 jobs and took 34.7 minutes, at a load average of 80 to 120 from other work. It used 583 CPU-minutes, so 32 idle cores need at least 18 minutes.
A JVM per class repeats the compilers' work, which is the price of the queue. The longest jobs were the Java linters with 1,402 s, because they still follow the order of the modules, and `UpgradeTest` with 867 s.
The next steps are to lint each module as a job of its own against the compiled classes, and to divide `UpgradeTest` by release.

The higher concurrency exposed two faults of the system. The migration of a monitored directory from 0.1.0 confused files that were written within one tick of the clock, and a submission that filled the leader's heap beside garbage was not recorded for the next leader.

## Failures under load

Two of the three were faults of the system, although each looked like a timing problem of its test.

| Symptom | Cause | Fix |
|---|---|---|
| Replacing a master fails with `NOPROGRESS` | Ratis's staging timeout falls back to the election timeout, 1.3 s, and Ratis backdates a new member's last response by the same time. The first progress check raced with the first reply. | A staging timeout of 20 s |
| A task that halts its JVM ends four workers instead of three | A crash appears as a disconnection before the exit probe confirms it, and an idle slot started the next attempt in between. The simulator delivered both events at once. | Attempts on suspect workers count towards isolation. With a probe of 50 ms and idle slots, the simulator shows four crashes before the fix and three after it. |
| A connection is writable after a 48 MiB send | Netty counts no bytes while it moves a write between two queues. | The test observes the states before and after that. |

A delayed probe alone did not reproduce the second: on a busy simulated cluster, no slot is idle for a backup attempt.

Reading the code showed another gap: if the leader moves a queued task that its worker has just started, that worker's
crash was not attributed to the task. A simulated task that crashes at its start, over 300 seeds, found two more:

| Cause | Crashes | Fix |
|---|---|---|
| The next isolated attempt started before the exit probe had confirmed the previous crash | All 8 workers, at the first seed | Wait up to 3 s for the probe |
| A moved task crashed both workers, and a backup started between their disconnections | 4, at seed 146 | A task moves at most once, and is isolated after its first possible crash |

## An oracle that is sometimes wrong

With a fixed seed, `WindowOperatorTest` failed now and then on a `MIN` over a `RANGE` frame that ends at `0 PRECEDING`. A query without a window gave Keelson's value.

| Attempt | Failed runs |
|---|---|
| DuckDB on one thread | 2 of 12, then 2 of 16 |
| DuckDB's quadratic window algorithm, on the guess that its segment trees were wrong | 4 of 27 |
| DuckDB gets the equal bound `CURRENT ROW` (chosen) | 0 of 20; on an overloaded host 7 of 19 runs failed without a row mismatch, probably by a timeout |

`WebUiTest` and `FullDiskTest.batchJobAvoidsAFullWorker` each failed once because they saw no effect of their fault. The causes are not known.

## The linters as separate jobs

Maven linted the modules in the order of their dependencies, which took 18 minutes of a full run of 25 to 30. `scripts/check-java` now lints one source set against the compiled classes, so the 35 source sets need no order.
On an overloaded machine, the longest took 196 s, and all of them 462 s on six cores.
