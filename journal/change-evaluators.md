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

### Alternating runs

Against that earlier Flink run, the ratios above are about 3.7, so they established neither target (4 nested, 5 flat). Commit b2e3a6c4 therefore alternated with Flink, query by query, on the same
4 cores and after the same warm-up. Two such benchmarks per layout, with different query orders, ran at once beside the join benchmark below. A timeout of 450 s left eight
queries with one pair; two Keelson runs without a Flink run are omitted (nested q14, 1,150; flat q22, 1,578). Keelson's results equalled DuckDB's. Flink used heap state only.

| Query | Nested: Keelson | Flink | Ratio | Flat: Keelson | Flink | Ratio |
|---|---|---|---|---|---|---|
| q0 | 2,485; 1,672 | 7,895; 7,968 | 3.9 | 1,810; 1,510 | 6,155; 5,315 | 3.5 |
| q1 | 1,680; 2,383 | 7,438; 7,670 | 3.8 | 1,538; 1,775 | 5,880; 6,445 | 3.7 |
| q2 | 725; 718 | 4,730; 4,495 | 6.4 | 468; 418 | 2,418; 2,517 | 5.6 |
| q3 | 707; 795 | 4,350; 4,995 | 6.2 | 192; 202 | 647; 778 | 3.6 |
| q4 | 1,223; 1,165 | 10,220; 8,865 | 8.0 | 1,000; 935 | 7,877; 6,707 | 7.5 |
| q5 | 1,157; 1,178 | 6,328; 6,170 | 5.4 | 780; 960 | 4,770; 5,305 | 5.8 |
| q7 | 2,528; 1,867 | 10,360; 9,115 | 4.5 | 2,033; 1,592 | 7,862; 7,030 | 4.1 |
| q8 | 870; 732 | 4,050; 5,535 | 5.9 | 250; 340 | 697; 900 | 2.7 |
| q9 | 2,918; 2,367 | 16,310; 13,808 | 5.7 | 3,785; 2,790 | 16,522; 11,343 | 4.2 |
| q10 | 1,890; 2,230 | 6,782; 8,885 | 3.8 | 1,547; 1,630 | 5,690; 7,070 | 4.0 |
| q11 | 1,205; 932 | 7,843; 6,035 | 6.5 | 968; 627 | 5,845; 3,955 | 6.2 |
| q13 | 1,308; 1,405 | 6,588; 8,955 | 5.7 | 1,282; 1,345 | 4,673; 5,105 | 3.7 |
| q14 | 1,285 | 6,195 | 4.8 | 1,125; 930 | 4,288; 3,623 | 3.9 |
| q15 | 903; 898 | 5,680; 6,228 | 6.6 | 610; 763 | 3,375; 3,745 | 5.2 |
| q16 | 2,242 | 9,695 | 4.3 | 2,385; 1,782 | 8,758; 7,537 | 3.9 |
| q17 | 978; 1,182 | 6,395; 8,215 | 6.7 | 795; 892 | 3,928; 5,477 | 5.5 |
| q18 | 2,808 | 11,265 | 4.0 | 1,922; 1,700 | 8,312; 6,735 | 4.1 |
| q19 | 4,005 | 15,475 | 3.9 | 2,587; 4,560 | 9,865; 13,145 | 3.3 |
| q20 | 3,433 | 12,317 | 3.6 | 1,995; 2,310 | 10,440; 12,085 | 5.2 |
| q21 | 2,528 | 8,012 | 3.2 | 1,747 | 5,610 | 3.2 |
| q22 | 1,703 | 8,287 | 4.9 | 1,652 | 6,002 | 3.6 |
| Geometric mean (worse pairs; better pairs) | | | 4.97 (4.72; 5.23) | | | 4.28 (4.08; 4.48) |

The nested target is met, and the flat one is missed. Flink still took 1.18 to 1.19 times as long as in the earlier run, which chose the faster of heap and RocksDB state.
Against that run the ratios are 4.20 and 3.59.

### After the changes to the Kafka paths

Commit 5fb4ea7e has the faster [source](kafka-source.md#from-the-socket-to-the-decoder) and [sink](sink-throughput.md#compression-and-encoding). It alternated with Flink in the same way, in two pairs per query
of the flat layout, with five such benchmarks at once. Keelson's results equalled DuckDB's. The rates are thousands of events per CPU-second, and the target of 5 is still missed.

| Query | Keelson | Flink | Ratio |
|---|---|---|---|
| q0 | 794; 868 | 164; 178 | 4.9 |
| q1 | 791; 760 | 207; 175 | 4.1 |
| q2 | 3,008; 3,306 | 488; 471 | 6.6 |
| q3 | 7,143; 4,819 | 1,320; 1,961 | 3.6 |
| q4 | 1,198; 1,120 | 128; 156 | 8.2 |
| q5 | 1,140; 1,356 | 232; 220 | 5.5 |
| q7 | 664; 396 | 151; 144 | 3.5 |
| q8 | 4,082; 3,604 | 748; 1,120 | 4.2 |
| q9 | 348; 344 | 66; 80 | 4.7 |
| q10 | 691; 821 | 156; 180 | 4.5 |
| q11 | 1,465; 1,493 | 224; 200 | 7.0 |
| q13 | 935; 1,105 | 220; 223 | 4.6 |
| q14 | 1,044; 1,220 | 306; 287 | 3.8 |
| q15 | 2,174; 1,444 | 338; 292 | 5.6 |
| q16 | 516; 412 | 137; 138 | 3.4 |
| q17 | 1,307; 1,290 | 249; 225 | 5.5 |
| q18 | 464; 624 | 121; 134 | 4.2 |
| q19 | 311; 414 | 97; 75 | 4.2 |
| q20 | 330; 552 | 99; 105 | 4.2 |
| q21 | 774; 791 | 164; 176 | 4.6 |
| q22 | 762; 705 | 169; 182 | 4.2 |
| Geometric mean (worse pairs; better pairs) | | | 4.68 (4.13; 5.31) |

## Billing queries

The target of four times Flink DataStream was missed. Millions of events per CPU-second in the third job of a JVM, on 4 cores of a loaded machine:

| Query | 6661d097 | This version | Flink DataStream, one run |
|---|---|---|---|
| Totals | 2.60; 2.41; 2.37 | 2.19; 2.30; 2.22 | 1.14 |
| Deduplicated totals | 0.98; 1.01 | 0.89; 0.91 | 0.36 |

Both were 8 to 10% below 6661d097, and the decoder seemed to have the same share of the profile. LZ4 and the socket read alone take about 115 ns of the 220 ns that the target allows for the totals.

The comparison was repeated in three alternating runs on a 32-core EPYC machine that ran only five benchmarks, each on 6 cores of its own, with the workers on 4.
These are thousands of events per CPU-second in the four jobs of each cluster. All totals were correct.

| Query | 6661d097 | b2e3a6c4 | Change of the mean, jobs 2 to 4 |
|---|---|---|---|
| Totals, 30M events | 1636/2634/2809/2941; 1639/2618/3077/3058; 1335/2331/2473/2967 | 1592/2479/2459/2825; 1396/2280/2634/2783; 1484/2735/2825/2947 | -4% |
| With a profiler | 1383/2935/2938/2838; 1518/2747/2755/2796; 1371/2335/2437/2712 | 1476/2377/2918/2609; 1421/2094/2203/2408; 1553/2588/2650/2667 | -8% |
| Deduplicated, 15M events | 479/942/958/1227; 565/903/1081/1147; 476/858/904/1110 | 593/1105/1031/1118; 552/886/943/947; 584/1124/1142/1176 | +4% |
| With a profiler | 485/882/1049/1206; 510/916/988/1248; 536/945/899/1033 | 551/1049/1128/1329; 501/887/953/989; 611/1018/1154/1376 | +8% |

The timings alone do not decide it, because the third pair of the totals favors the new version. The profiles do: the totals lost about 6% [in the decoder](json-decoder.md#regression-on-the-billing-records).
The deduplicated totals did not regress, since their other work became cheaper by more than that.

## Joins beside 6661d097

Single cold runs of `benchmarks/stream-operators` on a loaded machine were up to 20% slower. That was noise. These are worker CPU-seconds for 2M orders, in five jobs on each of three alternating
clusters on the EPYC machine. The first inner join includes the JVM's warm-up.

| Join | 6661d097 | b2e3a6c4 |
|---|---|---|
| Inner | 14.4/6.2/5.3/5.6/4.8; 9.5/5.1/4.8/4.8/4.7; 12.9/5.4/5.3/5.0/4.9 | 11.6/5.5/5.2/4.8/4.3; 11.6/5.4/4.3/4.4/4.3; 9.6/4.6/4.3/4.1/3.5 |
| Interval | 8.2/8.9/9.2/7.5/8.0; 8.2/7.8/9.8/9.0/8.7; 10.5/9.2/8.4/7.3/7.6 | 7.4/6.4/6.7/8.5/8.3; 9.0/7.1/7.3/6.9/6.3; 6.0/6.5/7.0/6.3/5.3 |
| Left | 5.2/5.7/6.3/6.6/5.9; 4.8/4.7/5.0/5.2/5.2; 4.6/4.2/3.6/5.4/5.4 | 4.7/4.0/4.3/4.3/3.9; 4.7/4.6/4.4/4.3/4.3; 5.1/4.0/4.3/3.4/4.2 |

## What did not work, and what remains

- Upserts beyond memory first went to the general operator. The state takes most of a task's share, so that was the usual case for wide rows, and cost 19% of q9. They now spill by key.
- `MaxTenuringThreshold=1` did not reduce the collector's 5 to 19% in q9 and q18 to q20, which is the copying of state pages and buffered upserts.
- Prefetching a batch before its rows are encoded, smaller exchange batches of wide rows, and one `DATE_FORMAT` text per batch were not measured by themselves.
- `RANK`, `DENSE_RANK`, limits above 1,024, top-N of updated rows, sessions and window functions still use the general path. A running sum still reads its key's whole history.
- A `HOP` whose slide does not divide its size, or that has a `DISTINCT` call, still copies rows. Closing a window scans all slices, and those of `CUMULATE` are not merged.
