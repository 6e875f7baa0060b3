# Stream operators whose cost follows the change

## Problem

The [general operator](stream-operators.md) runs a batch fragment before and after each change, and hashes whole rows to find the difference. An upsert sink hashed them
again. A `HOP` copied each row into every window, and each filter of a `COUNT(DISTINCT)` had its own shuffle and store. On flat Nexmark events, 6661d097 had 2.9 times
the events per CPU-second of Flink SQL, and q5, q15 and q16 had 1.3 to 1.6 times.

**Roofline.** Reading a flat bid costs 400 to 500 ns, which is q2. An aggregate adds one hash probe, about 20 ns. Writing a row to Kafka adds about 1,000 ns, nearly half of it LZ4.
A join stores each row: about five copies of 200 bytes from the exchange to the uploaded file. So aggregations should approach q2, and the other queries q0.

## Options

| Option | Result |
|---|---|
| New plan nodes with their own state formats | Rejected. Stored jobs would not gain, and each node would need its own spilling and deferral of errors |
| Evaluators inside the general operator, chosen from its body, with the same stored rows | Chosen. An evaluator declines an overflow, a key beyond memory or too many candidate pairs, and the general path applies that change |
| Keep accumulators in memory between barriers | Not built. Partial aggregation already limits a key to about one update per task and checkpoint, and the merge is 11% of q17 |
| Only aggregate by slide before the copies | Kept for sinks with a primary key, where each window's update is output anyway |
| Store slices, and merge them when a window is final | Chosen for appended rows. Later joins and top-N then see each row once |

- **Aggregates** merge the stored and the new states by key index, and compare results by that index.
- **Top-N** inserts new rows among the stored ones. A cache of each busy key's last sort value drops losing rows on arrival, without a read.
- **Joins** pair rows by key index. Without a residual condition, the row counts in the list headers decide which rows are unmatched.
- **Upserts** hash only the primary key, and compare whole rows only to cancel a change.
- **`DISTINCT` calls** of one argument share a store with one bit per filter, after a local deduplication. Each branch aggregates before the union.

A slice stores how many of its windows have been emitted. One stored watermark per task would avoid those writes, but a reset can lower the watermark, and the expired
ranges also cover times without a window. Windows are not deferred if another group key becomes final earlier, because later operators expire their state by that key.

Slices and shared stores change the plan, so only jobs without operator digests get them.

## Each change by itself

Nanoseconds of CPU time per nested event, with the [new decoder](json-decoder.md) and the earlier store and sink. These are single runs with a profiler on a machine with a load of 30 to 50,
so differences below 20% are noise. The second column also has the faster field extraction, whose earlier share is given.

| Query | Main change | Before | After | Field extraction before |
|---|---|---|---|---|
| q5 | Slices | 5,305 | 1,280 | Not recorded |
| q15; q16 | Shared `DISTINCT` stores | 3,050; 8,425 | 1,210; 3,357 | 8% of q15 |
| q17 | Aggregates and upserts | 1,928 | 1,295 | 8% |
| q18; q19 | Top-N and upserts | 6,602; 8,742 | 3,497; 5,255 | 18%; 14% |
| q9 | Join, top-N and upserts | 8,212 | 4,093 | 14% |
| q4; q7 | Join, and fewer copies when lists are written | 2,413; 4,562 | 1,468; 2,682 | 20%; 14% |

## Beside Flink SQL

Nanoseconds of CPU time per event, without the JIT threads, for a Kafka backlog of 4M events. Commit 61d43b8f also has the new state store and Kafka sink. An otherwise idle
32-core EPYC machine ran seven engines at once, each on 4 cores with 7 GB, with three warm-up queries and three measured ones per layout. Keelson ran three times, and
each result equalled DuckDB's. Flink 2.2.1 ran once per layout, between those runs, with heap state, mini-batches and two-phase aggregation. It refuses q6, and Keelson q12.

| Query | Nested: Keelson | Flink | Ratio to the median | Flat: Keelson | Flink | Ratio to the median |
|---|---|---|---|---|---|---|
| q0 | 2,253; 2,168; 2,027 | 9,855 | 4.5 | 1,747; 1,677; 1,610 | 6,935 | 4.1 |
| q1 | 2,222; 2,200; 1,977 | 8,028 | 3.6 | 1,457; 1,445; 1,295 | 6,670 | 4.6 |
| q2 | 765; 818; 722 | 5,385 | 7.0 | 375; 492; 515 | 3,303 | 6.7 |
| q3 | 860; 790; 728 | 5,793 | 7.3 | 207; 203; 190 | 680 | 3.3 |
| q4 | 1,702; 1,650; 1,460 | 12,680 | 7.7 | 1,040; 938; 1,088 | 8,782 | 8.4 |
| q5 | 1,225; 1,325; 1,195 | 8,165 | 6.7 | 955; 947; 930 | 5,543 | 5.9 |
| q7 | 2,815; 3,208; 2,695 | 12,498 | 4.4 | 1,832; 1,913; 1,853 | 8,763 | 4.7 |
| q8 | 1,002; 887; 907 | 5,737 | 6.3 | 233; 203; 190 | 1,085 | 5.3 |
| q9 | 3,570; 3,990; 3,640 | 20,268 | 5.6 | 3,635; 3,220; 3,150 | 17,117 | 5.3 |
| q10 | 2,383; 2,365; 2,090 | 8,288 | 3.5 | 1,768; 1,657; 1,593 | 5,540 | 3.3 |
| q11 | 1,053; 1,268; 1,057 | 8,505 | 8.0 | 870; 717; 652 | 6,355 | 8.9 |
| q13 | 1,510; 1,588; 1,468 | 8,907 | 5.9 | 1,133; 1,122; 1,065 | 6,140 | 5.5 |
| q14 | 1,353; 1,490; 1,428 | 7,103 | 5.0 | 1,135; 1,077; 938 | 4,818 | 4.5 |
| q15 | 1,152; 1,142; 1,053 | 6,620 | 5.8 | 777; 622; 650 | 4,667 | 7.2 |
| q16 | 3,123; 3,665; 3,118 | 14,075 | 4.5 | 2,208; 2,273; 1,925 | 9,935 | 4.5 |
| q17 | 1,197; 1,215; 1,217 | 8,370 | 6.9 | 995; 900; 860 | 5,975 | 6.6 |
| q18 | 3,335; 3,547; 3,125 | 13,685 | 4.1 | 2,310; 2,247; 2,133 | 9,400 | 4.2 |
| q19 | 4,652; 4,722; 4,748 | 19,317 | 4.1 | 2,933; 3,285; 3,330 | 13,890 | 4.2 |
| q20 | 3,785; 4,015; 3,460 | 19,038 | 5.0 | 2,957; 2,878; 2,763 | 13,342 | 4.6 |
| q21 | 2,633; 2,392; 2,567 | 7,972 | 3.1 | 1,528; 1,345; 1,438 | 7,405 | 5.1 |
| q22 | 2,268; 2,207; 1,840 | 9,325 | 4.2 | 1,553; 1,535; 1,412 | 7,150 | 4.7 |
| Geometric mean, by run | | | 5.15; 5.01; 5.48 | | | 4.99; 5.18; 5.37 |

The flat ratio favors Keelson a little: its JVMs had already run the nested queries, and Flink's had not. Flink took about 1.35 times as long here as in an earlier run of one
engine at a time; Keelson was not measured that way.

## Billing queries

The target of four times Flink DataStream was missed. Millions of events per CPU-second in the third job of a JVM, on 4 cores of a loaded machine:

| Query | 6661d097 | This version | Flink DataStream, one run |
|---|---|---|---|
| Totals | 2.60; 2.41; 2.37 | 2.19; 2.30; 2.22 | 1.14 |
| Deduplicated totals | 0.98; 1.01 | 0.89; 0.91 | 0.36 |

Both are 8 to 10% below 6661d097, and the cause is not known. The second jobs of the totals had 2.16, 2.36 and 1.87 before, and 2.26, 2.16 and 1.76 after, and the decoder has
the same share of the profile. The comparison needs an idle machine. LZ4 and the socket read alone take about 115 ns of the 220 ns that the target allows for the totals.

## What did not work, and what remains

- Upserts beyond memory first went to the general operator. The state takes most of a task's share, so that was the usual case for wide rows, and cost 19% of q9. They now spill by key.
- `MaxTenuringThreshold=1` did not reduce the collector's 5 to 19% in q9 and q18 to q20, which is the copying of state pages and buffered upserts.
- Prefetching a batch before its rows are encoded, smaller exchange batches of wide rows, and one `DATE_FORMAT` text per batch were not measured by themselves.
- `RANK`, `DENSE_RANK`, limits above 1,024, top-N of updated rows, sessions and window functions still use the general path. A running sum still reads its key's whole history.
- A `HOP` whose slide does not divide its size, or that has a `DISTINCT` call, still copies rows. Closing a window scans all slices, and those of `CUMULATE` are not merged.
