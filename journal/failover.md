# Leaving a silent worker, path or leader

All figures are from four cores of a shared machine with a load average of 20 to 70. Nothing here was run on separate machines.

## A paused worker

A stream moved 0.5 s after its worker became `SUSPECT`, and that delay doubled with each move, even if every move had helped. Stream
tasks and publishers now leave after two thirds of the suspect timeout, and the delay grows only while moves bring no checkpoint.
The price is a restart for pauses of about 1.5 to 3.5 s, which used to cause none.

| Greatest lag in consecutive pauses of 20 s; 100,000 events/s, 2 s interval, one run each | Seconds |
|---|---|
| f316c2a | 3.79; 4.26; 5.37 |
| After | 2.69; 2.24; 2.30; 2.18 |

A shorter suspect timeout was rejected, because it also starts the recomputation of batch outputs. A warm standby and a restart
of only the affected tasks would not help here: with this small state, detection is nearly all of the time. [stream-standby.md](stream-standby.md) has later figures from separate machines.

## A partition between racks

A job needed 15 s to detect a broken path, and then left one worker, often for another in the same rack: 48 s in all. It now uses the
shuffle's timeout of 5 s, and leaves the rack. In `BrokenPathTest` the sink caught up after 7.8 s and one restart, in one run.
Collecting all broken pairs first, as for batch jobs, was rejected: a job on four workers says nothing about the rest of their racks.

## A paused leader

The slowest small job of one client, in seconds. Leaders were paused in turn, and every second time one of three workers too.

| Version | The leader | The leader and a worker |
|---|---|---|
| f316c2a | 3.28; 6.16; 3.07 | 4.39; 4.47; 4.15 |
| The client searches for another leader, and small jobs run before all workers have registered | 1.69; 1.52; 4.01; 1.99; 4.24; 1.13; 1.22 | 1.30; 4.12; 1.33; 1.44; 1.22; 1.44; 1.21 |
| And no deadlock in a resumed leader | 1.92; 1.29; 1.26; 1.23 | 1.42; 1.25; 1.25; 1.45 |

The first column shows the client's gain, and the difference between the columns the scheduler's. The guess for the outliers
was a split vote or cold code. The logs of one showed the deadlock that [raft.md](raft.md) describes.

A new leader also reads batch plans in the background, and applies the workers' reports about those jobs in steps of about 250 attempts.
Deferring whole registrations would have been simpler, but small jobs would then have had no worker until the plans were read. In the simulator, with plans
that take 10 s to read, stream lag stays under 3 s and a small job takes under 1 s. The gain on 600 real workers is not measured.
A small job of the old leader still waits for all registrations, because a failover must rerun no finished task.
