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

Packing costs about as much CPU time as the smaller writes save. Runs whose key ranges are disjoint are therefore merged at 16 times their size instead of 6. That gain is
larger in a short backlog run than in a long-running job, which still merges at every level.
