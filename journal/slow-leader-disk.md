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

## What is left

Confirming the leadership for a read still appends an entry. Heartbeats would suffice (ReadIndex).
