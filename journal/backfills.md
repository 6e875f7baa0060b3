# Backfills

**Problem.** The fill of a materialized view took 30 to 40 times as long as its query. It sent the table's history through the stream tasks, which take a checkpoint
every second. With uniform keys nearly every row changed another group, so an aggregate emitted a deletion and an insertion per row, and the sink's hold looked all of them up in a store that exceeded memory.
A fill of 4 million groups from 40 million rows wrote 6.5 GiB for a state of 0.3 GiB. It also ran on 4 tasks whatever the cluster's size.

## Options

| Option | Outcome |
|---|---|
| Skip the partial checkpoints | Tried earlier ([materialized-views.md](materialized-views.md#a-wrong-guess)): 33 s against 37 s. The operators still see each key many times. |
| Plan the query as a batch job, and derive each operator's state from batch operators | Not built. It is a second implementation of every store's layout, and it cannot continue from existing state. |
| Let the stream tasks sort their input before they apply it | Not built. It saves the same CPU time, but a failure repeats the whole fill, and the task count stays fixed. |
| **Run the stream plan's own stages as batch stages** | Chosen. No operator has new logic, and the result is an ordinary checkpoint. |

## Design

A backfill computes checkpoint `n + 1` from checkpoint `n`, which may be empty. `BackfillPolicy` decides from the plan and checkpoint `n` alone, so every leader decides alike.

- Each stream stage becomes a batch stage. A hash exchange has 1,024 partitions, which are the key groups, so a task's slice is the range of its state files.
- `BackfillPlanner` plans a stage once its producers have finished, with about a million rows per task. The steps are logged with the stream job, and the checkpoint's decision removes them.
- `BackfillTask` restores its key groups, passes its input to a `StreamFragment`, sends one barrier, and returns its `TaskSnapshot` as the task's result. The scheduler keeps the result of one attempt per task, and the leader assembles these as it does for stream tasks.
- `BackfillInput` divides a task's input into ranges of about 12,000 rows by key hash. An operator sees all changes of a key at once, so it writes the key once and emits no retraction, with tables that fit the cache.
- The stream tasks then restore the checkpoint. They also read whatever the tables have received since, so a fill ends by the same rule as before.

Two properties of batch exchanges needed care.

| Property | Consequence |
|---|---|
| A reader may take each map from any attempt | Attempts differ in their intermediate changes, but each partition has the same sum. Row ids do depend on the order, but they reach the sink in the task that stores them. Random functions, watermarks, changelogs and temporal joins are excluded. |
| An exchange has no order | A deletion could precede the insertion that it cancels, so each range passes its insertions first. |

A failure of a backfill for lack of resources or in an outage hands the range to the stream tasks, which wait without a limit. Any other failure fails the job.

## Results

All runs had 2 workers of 3 slots on 3 cores of an overloaded machine, and every result equals DuckDB's. The former release had its start-up caches, and the new build did not.
The aggregate has a tenth as many groups as rows. The join has a second table of that size, and 13 groups. Each cell has the seconds of every run, and the two builds alternated at 12 and 1.2 million rows.

| View | Rows | Its query as a batch job | Fill before | Fill as a backfill |
|---|---|---|---|---|
| Aggregate | 40 million | 3.1 to 3.7 | 101.7 | 11.1, 11.1 |
| Join | 40 million | 1.4 to 2.0 | 53.3 | 9.5, 9.2 |
| Aggregate, skewed | 12 million | 3.2 to 7.3 | 58.5, 40.2 | 13.3, 12.5, 9.9 |
| Join, skewed | 12 million | 1.2 to 2.7 | 42.3, 24.4 | 9.0, 6.2, 6.1 |
| 97 groups | 12 million | 0.4 to 0.7 | 1.4, 0.8 | 1.4, 1.1, 0.9 |
| Aggregate, skewed | 1.2 million | 0.4 to 1.1 | 1.3, 0.9 | 2.3, 1.1, 1.2 |
| Join, skewed | 1.2 million | 0.3 to 1.8 | 2.4, 1.4 | 2.8, 1.4, 1.5 |
| 97 groups | 1.2 million | 0.3 to 0.4 | 0.5, 0.4 | 1.0, 0.6, 0.8 |

At 12 and 40 million rows, a fill takes 2.0 to 5.5 times as long as the query in the same run. Just above the threshold it gains nothing and costs about 0.2 s, so 8 MiB may be the better default.
The first refresh after a fill, of 10,000 rows, takes as long as before. A catch-up was tested but not timed, and neither was a fill on many workers.

| Seconds of one fill of 40 million rows | Aggregate | Join |
|---|---|---|
| Submission | 0.4 | 0.1 |
| Reading and shuffling | 2.5 | 1.4 |
| The stateful stage | 5.2 | 7.3 |
| Later stages, the restore, and the publication | 3.0 | 0.4 |

The cores were busy for over 80% of that time. No method has more than 7% of the samples. On one of the two workers, the JIT compilers took 9 s and the collector's pauses 2.3 s during the aggregate's fill, so a warm and idle machine should be measured next.

## Wrong guesses

- Operators seemed to need a bulk mode with unlimited pending rows. Ordering the input made that unnecessary: the operators only gained a call that ends a range of keys.
- File bytes seemed to measure a range. A test's 1.9 million rows compressed to less than the threshold of 4 MiB, so a range now counts at least 4 bytes per row.

## What is left

1. Topics and monitored directories are read by the stream tasks. A backfill of a topic needs end offsets in the log, and a reader that stops at them.
2. The bounded history in a union with a stream is not backfilled, because a backfill has one commit and a slow sink may need several. Jobs with a watermark need the batch readers to report their event times.
3. A stream task restores one file per batch task and store, and merges them in the background. A backfill from existing state also lists each old file once per task; the leader could join those ranges again.
4. A running job stops its tasks during a backfill, which also waits for its resource group's admission. Small changes of other inputs wait with it.
5. The shuffle already orders rows by key group, so `BackfillInput` could read partition by partition instead of dividing the rows again (11% of the samples of the aggregate's fill).
6. `BackfillTest` and the history check cover backfills on real processes. The leader's simulations do not enable them yet.
