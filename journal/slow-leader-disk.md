# A leader with a slow disk hands over

## Problem

Every append waits for the leader's disk. With 0.5 s per `fsync` on the leader, an `INSERT` took 5 s instead of 0.1 to 0.4 s, and with 3 s it took 29 s. A slow follower had no effect. The leader resigned only after one append of 15 s.

## Options

| Option | Assessment |
|---|---|
| A lower limit on an append | A slow network, slow followers or an overloaded leader would cause elections that help nothing. |
| Compare the leader's append time with the followers' write times | It includes the leader's CPU load, which moves with the leadership. |
| Each master syncs a small file once a second, and reports the time | Chosen. It measures only the disk, in the same way on all masters. |

The leader resigns after five checks, a second apart, in which its sync takes at least 200 ms and five times as long as on a majority of the group. A pending sync counts with its age.
It stops its heartbeats instead of stepping down, because a step-down writes to the disk.

## Result

One run on a loaded machine, with a delay injected into the leader's `fsync`. The totals were exact.

| Delay | Before | Now |
|---|---|---|
| 3 s on the leader, for 40 s | An `INSERT` took 29 s, and the lag p99 was 12 s | Another master led; the median `INSERT` took 0.28 s, and the lag p99 was 7.2 s |
| 0.5 s on the leader, for 12 s | An `INSERT` took 5 s for as long as the delay lasted | Another master led by the end. Both `INSERT`s began before that; the slower took 5.7 s. |
| 3 s on a follower | No effect | No effect, and no election |

## What is left

Confirming the leadership for a read still appends an entry. Heartbeats would suffice (ReadIndex).
Only `SlowDiskPolicyTest` covers the decision; no test delays the `fsync` of a real leader. The other gaps in availability are periodic savepoints against damaged state files,
a witness that lets an intact majority of masters elect a leader, and the resume of a failed batch job.
