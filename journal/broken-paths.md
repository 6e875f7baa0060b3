# Broken paths between live workers

## Problem

One of 600 machines lost its paths to about 90 others, and one shuffle took 77 s (`scale.md`). Each blocked attempt was judged
alone, after 8 s plus 30 ms per worker. That timeout cannot simply be shorter: in a congested shuffle many healthy pairs are
silent for seconds, and excluding them made earlier runs worse.

## Options

| Option | Outcome |
|---|---|
| A backup attempt for each blocked reader | Not built: every later stage would block again. |
| Exclude all blocked readers at once | Not built: 90 readers exceed the 10% that may be excluded. |
| Recompute the source's outputs | Kept for a source that most workers cannot reach. Late in a job it reruns every stage in turn. |
| Cover the blocked pairs with few workers, and copy a source's outputs through those that reach it | Chosen |

Congestion blocks many unrelated pairs, while a broken machine is in all of them. The leader therefore covers the blocked pairs
greedily, and acts after 4 s only if 1% of the workers suffice.

## Results

`SchedulerBenchmark`, 600 simulated workers, 48.6 s without faults. The paths break both ways at 40% and stay broken.

| Paths of one worker | Before (d1b0c70) | After |
|---|---|---|
| 1 | 69.8 s | 48.6 s |
| 90 | 74.8 s, 0.07% rerun | 49.2 s, no rerun |

A simulated reader knows at once that a path is broken. A real one needs 5 s, so add up to that to both columns.
`BrokenPathTest` checks the behavior on six real workers; it was not timed, and not run on separate machines.

An exclusion used to end after 60 s, so a lasting fault cost its detection time again every minute. It now doubles when repeated.

## Detailed rules

A reader reports a fetch as blocked after 5 s without an answer. If it stays blocked for another 4 s while both workers are
`ALIVE`, the leader looks for the fewest workers that explain all blocked fetches.

| Blocked fetches | Action |
|---|---|
| One reader, from any number of sources | The reader is excluded and its tasks move. |
| Several readers, from one source | The source is excluded, and workers that reach it copy its needed outputs. |
| Half of the workers or more, from one source | The source is excluded and its outputs are recomputed. |
| More than 1% of the workers (at least two) would be to blame | The leader assumes congestion. It moves each attempt only after 8 s, plus 30 ms per worker in the cluster. |
