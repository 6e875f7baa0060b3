# CPU time and state size per event

## Problem

Against a handwritten Flink DataStream job, the billing totals ran at 2.5 times the events per CPU-second and the deduplicated totals at 3.1 times,
with 2.3 times the state. Flink's job stores only `scan_id`, about 13 bytes per event. The SQL asks for `DISTINCT` over four columns, which took 30.

| Share of the workers' CPU time, warm | Totals | Deduplicated |
|---|---|---|
| JSON | 32% | 14% |
| LZ4, in native code | 19% | 8% |
| Kafka's network client | 16% | 6% |
| The memory table and key encoding | | 18% |
| Writing, merging and uploading state files | | 22% |

LZ4 and the socket read are about 110 ns of the totals' 470, and bound any decoder of this input.

## JSON

One member of 96 records is now scanned at a time, so that iterations do not depend on each other. The guess was a gain of more than half. These are the
fastest of 150 passes over 3,000 cached events with three converted fields, with the worker's compiler options, on a shared machine. Each figure is one
JVM, in which both decoders alternated.

| Version | ns per event | Record by record, in the same JVM |
|---|---|---|
| One loop for all kinds of values | 106 | 132 |
| Separate loops for integers and strings, without calls. Kept | 85 | 99 |
| One 64-byte vector comparison for a member's name and value | 56 | 100 |

The guess was wrong because the loop is bound by its instruction count, not by latency. The vector version was a prototype and was not committed:
the Vector API is far slower than scalar code until it is compiled, and its module slows the start of every worker.

The test against the record-by-record decoder found a wrong result at once. NULLs were set after the strings of later rows, which moved those rows' starts.

## State files

An entry was an 8-byte hash, two lengths and a key of 17 bytes, plus 3.5 bytes of filter. A bucket whose entries are only integer keys is now stored
column by column, bit-packed, and the hashes are computed again on reading. The writer decides per bucket by checking that it could restore every entry
exactly, so it needs no types, and version 2 is the same format without such buckets. 15M keys take 176 MiB instead of 433.

Keeping only 32 bits of each hash would have served string keys too. It was rejected by calculation: with 100M keys, 2% of all absent keys would pass every filter.

Packing costs more CPU time than the smaller writes save. Runs whose key ranges are disjoint are therefore merged at 16 times their size instead of 6. That gain is
larger in a short backlog run than in a long-running job, which still merges at every level.

## Beside Flink

Thousands of events per worker CPU-second in three rounds, on an otherwise idle 32-core virtual machine that ran four such benchmarks at once. Each had
4 worker cores, a fresh cluster and no AOT cache. Flink 2.2.1 read the same topic, and all totals were verified.

| View | Engine | Second job | Third job | State, MiB |
|---|---|---|---|---|
| Totals, 30M events | Before | 1,789; 1,853; 1,620 | 2,235; 1,813; 1,811 | |
| | After | 2,073; 2,593; 1,961 | 2,406; 2,830; 2,377 | |
| | Flink DataStream | 1,014; 674; 704 | 1,237; 1,195; 1,047 | |
| Deduplicated, 15M events | Before | 641; 780; 706 | 682; 1,003; 742 | 434 |
| | After | 1,072; 958; 686 | 1,097; 943; 836 | 177 |
| | Flink DataStream | 333; 281; 257 | 448; 339; 390 | 189 to 196 |

The ratios of the medians are 2.9 and 3.4 for the second job, and 2.0 and 2.4 for the third, because Flink is still warming up. The targets of 3 and 4
are missed, and that of the state's size is met.

| Change by itself, third job | Before | After |
|---|---|---|
| JSON by member; totals | 1,949; 1,829; 1,991 | 2,251; 2,023; 1,846 |
| Packed buckets; deduplicated | 881; 874; 747 | 795; 772; 714 |
| Rarer merges | 795; 772; 714 | 1,047; 1,053; 733 |
| Shorter loops for encoding, probing and flushing | 1,047; 1,053; 733 | 991; 948; the third run could not bind a port |

Packing costs about 10%, more than its profile suggested, and the shorter loops show no gain. Hashing by column and the varint change were not measured by themselves.

## After the changes to the fetch path

6661d097 and 46c08d08 alternated three times on a 32-core EPYC machine that ran six benchmarks at once, each engine on 4 cores and without an AOT cache. Flink 2.2.1 DataStream ran at the same time on other cores,
on its own generator's events. A timeout of 100 s ended some runs early, which leaves Flink's totals one third job. All finished totals were correct. The host delayed the first and third run of 6661d097.
Rates are thousands of events per CPU-second, including the JIT.

| View | Engine | Second job | Third job | Fifth job; Flink's fourth |
|---|---|---|---|---|
| Totals, 30M events | 6661d097 | 1,879; 2,227; 2,437 | 2,113; 2,573; 2,613 | 2,679; 2,703 |
| | 46c08d08 | 2,730; 2,796; 2,907 | 3,148; 2,944; 3,315 | 3,597; 3,667; 3,509 |
| | Flink | 968; 1,139; 1,053 | 1,347 | |
| Deduplicated, 15M events | 6661d097 | 806; 1,124; 705 | 731; 1,132; 1,144 | 839; 1,001; 1,135 |
| | 46c08d08 | 1,157; 1,218; 1,456 | 1,288; 1,256; 1,550 | 1,226; 1,465; 1,502 |
| | Flink | 358; 337; 367; 347; 379 | 448; 444; 496; 480; 485 | 482; 513; 489 |

Both views have 2.3 to 3.4 times Flink's rate, and miss the target of 4. For the totals it lies below the [sum of the measured parts](kafka-source.md#from-the-socket-to-the-decoder); Flink's job does not validate its JSON.
Deduplication adds 400 ns, against an estimated 150, and no method of it has over 3% of the samples. These options were estimated from profiles, and not built:

| Option | Estimated gain |
|---|---|
| A memory table of fixed-width words, partitioned by hash, without encoding, sorting and gathering | 7% of the deduplicated view |
| Barriers a whole interval apart during a backlog | 4 to 7%, but only while a job catches up |
| One message for several credits | 1.5% of the deduplicated view |
| Verifying a state file's checksums while it is uploaded, instead of reading it again | 1% |
