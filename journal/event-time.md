# Event time: watermarks per partition

## Problem

Final windows missed punctual events. Each reader had one watermark, and counted as idle after one barrier period without
records. Four ordinary situations broke that:

| Situation | Why the watermark passed punctual events | Rule now |
|---|---|---|
| A producer's transaction stays open | The backlog ended at the last stable offset, so the partition looked empty | The backlog ends at the high watermark |
| Producers reconnect at different times after a broker outage | The slower one's partition was idle after one barrier | Idle takes 60 s of being reachable and empty; nothing advances for 10 s after an outage |
| A partition is added | Discovery took up to 5 s, and possibly longer in the reader that owns it | A watermark counts only after a later metadata request, and only while all known partitions are reported |
| One event is dated 2099 | Nothing checked it | An event ahead of the worker's clock does not count |

## Future timestamps

The options were compared by reasoning about their failure cases; none but the last was built.

| Option | Failure |
|---|---|
| Clamp the time to the clock | One bad event during a replay of last year's data moves the watermark to today |
| Ignore times beyond a tolerance, such as a day | A scanner that is one hour ahead, the usual time zone error, makes an hour of events late |
| Ignore all times ahead of the clock | A table of local times east of UTC never closes a window |
| Follow the majority of a partition | At night one wrong scanner is the majority |
| Defer a time until the clock reaches it, and drop it if a plausible event follows | Local times close their windows late until the skew option is set. Nothing is lost, and the wait cause names the option |

The last is the choice. It needs no tolerance, because a producer that is 200 ms ahead is merely deferred by 200 ms.

A wrong time that is already in the past when it is read cannot be recognized by the worker's clock. The effective watermark is
therefore also limited by the time up to which every reader has read all appended records, which during a backlog comes from
Kafka's record timestamps. The same limit covers a race: one reader reports an idle partition at the barrier, and a paused
reader reports 20 s of later events for the same checkpoint.

## Advancing during a backlog

The old watermark advanced only when a reader had no backlog. With checkpoints of bounded size, a job behind a slow sink may
never get there, and its windows would never close. Per-partition watermarks make it safe to advance. The price is that an event
that is further out of order than the declared delay can now be late in a replay too.

## Cost

The first version ended a batch at each change of partition. That was dropped before it ran, because a reader with hundreds of quiet
partitions would have sent tiny batches through all operators. Batches now mix partitions, and the tracker finds the runs.

A plain loop over batches of 4,096 rows from four partitions took 1.7 to 2.5 ns per event in four passes on a loaded host, beside
about 350 ns for fetching and decoding an event. The effect on a whole job was not measured.
