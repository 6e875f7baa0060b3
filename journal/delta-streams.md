# Delta tables as streams

**Problem.** A stream job must follow a table that any engine updates, and a sink must never show half of a commit. One commit can be larger than what a checkpoint interval reads.

## Ranges of versions

Readers that each follow the log would be at different versions at a barrier. Instead the checkpoint holds one range of versions for each source. A reader proposes the next end with its snapshot, and the leader adopts it once all sources have finished their ranges (`VersionRanges`). The leader never reads the table, and a replay reads the same range.

| While a range is unfinished | Problem |
|---|---|
| Delay the barrier | No checkpoint during a large first snapshot, so a fault repeats all of it. |
| **Take partial checkpoints, and hold the sink's changes in state** | The changes of a large range are written twice. |

A barrier waits a quarter of the interval, and at most 1 s, for a range, so small commits bypass that state.

A history that is united with a stream is one finite range. It holds back the watermark, so its rows need no order.

## Retention

Each checkpoint moves the job's pin of the table in the replicated log, and `VACUUM` keeps the files that were removed after it. A fixed pin would stop `VACUUM` for the life of the job. Other engines do not know the pin, so a missing file or commit fails the job instead of being skipped.
