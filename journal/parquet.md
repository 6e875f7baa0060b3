# Parquet: an own reader, writer and Snappy decoder

## Reader

trino-parquet brings 41 MB of jars or more, and its blocks would be copied into Keelson's columns. The own reader decodes
into those columns and holds one page per column. Each of 39 files from
apache/parquet-testing was copied through the reader and the writer, and DuckDB or pyarrow found the copy equal.

All columns of three tables were decoded by each reader, with a worker's JVM options, in concurrent processes on a host with a load average above 100.
The figures are CPU nanoseconds per row: the median of the warm passes of each of three runs, and the range of the first pass. Trino's blocks were not
converted to Keelson's columns, which favors it.

| Table | Own reader | trino-parquet 483 | First pass, own | First pass, Trino |
|---|---|---|---|---|
| Galvor `scans`, Snappy, by DuckDB | 201, 223, 213 | 276, 272, 256 | 513 to 759 | 1,216 to 1,620 |
| Galvor `scans`, Zstandard, by Keelson | 190, 158, 166 | 205, 170, 189 | 547 to 810 | 1,024 to 1,134 |
| TPC-H `lineitem`, Snappy | 197, 182, 178 | 254, 224, 230 | 360 to 1,053 | 1,270 to 2,084 |

The own reader stays: it is 10 to 25% faster warm and about twice as fast cold.

## Snappy

A profile of a Galvor scan had about 60% of its samples in native Snappy. The first guess was that little could be gained
over native code. But a column of numbers compresses to a regular alternation of a short literal and a short copy, which
suits predicted branches and single 8-byte stores.

The figures are nanoseconds per row for the data pages of one row group, the median of 21 passes, in two runs. The host
(AMD EPYC, 32 virtual cores) had a load average of 20 to 35 in all measurements here.

| Decoder | Galvor `scans` | Five columns of text and numbers |
|---|---|---|
| aircompressor, native | 170, 211 | 339, 370 |
| snappy-java, native | 135, 142 | 291, 292 |
| aircompressor, Java | 133, 153 | 263, 265 |
| `SnappyDecoder` | 85, 115 | 227, 250 |

On the column of source code it only ties the other Java decoder. The whole scan (`ConnectorBenchmark scan`, 5 million
rows, alternating builds) went from 232, 244 and 282 to 198, 182 and 150 CPU nanoseconds per row. In the nightly job at
100 million scans, reading is now 14% of the workers' Java samples, half of it Snappy, and writing is 3%.

### A loop without a branch on the element type

Snappy was still 47% of TPC-H and 11% of the nightly job. In text, the type of the next element is unpredictable. The decoder
now copies each 4 KiB of input behind the output, so that a literal and a copy are the same move. The figures are thread CPU
nanoseconds per value of one page, the median of 31 alternating passes, under a load average of about 40.

| Decoder | `l_partkey` | `scan_time` | `barcode` | `l_comment` |
|---|---|---|---|---|
| With branches, as above | 10.5 | 10.4 | 40.8 | 63.1 |
| One 16-byte move per element, fields packed in one table entry | 10.9 | 11.3 | 26.9 | 30.1 |
| Also element sizes computed ahead, and one table section per field | 9.4 | 9.6 | 25.7 | 27.7 |
| **The same, moving a second word only in segments that need it** | 8.5 | 7.1 (against 8.1) | 27.0 | 29.8 |
| With a 16-byte move of the Vector API instead | 7.9 | 8.3 | 22.1 | 23.0 |

The rows come from three runs, in which the first decoder varied by up to 20%. The Vector API was left out, because it is very slow
until C2 has compiled it and small workers do not load it. Parsing a segment first and moving its bytes in a second loop was 10 to
25% slower than the chosen loop. A second loop for pairs of a literal and a copy gained a tenth on numbers, but text lost a fifth,
and `scans` as a whole 4%; the commit "Remove the Snappy loop over pairs" removed it.

The roofline is the dependent load that finds the next tag: about 6 cycles per element, or an estimated 3 ns for a value of two
elements. The loop is 2.5 times as slow, and Snappy remains over 40% of TPC-H.

### Parsing with vectors

That roofline assumed that tags are found one at a time. `VectorSnappyDecoder` treats each of 62 bytes as a tag, and pointer jumping
finds those that are. A prefix sum over 16 elements gives their sources and targets, and a last loop only moves bytes.

The figures are nanoseconds per value of one page, the lower quartile of 31 alternating passes, at a load average of 10.

| Decoder | `l_partkey` | `l_orderkey` | `scan_time` | `barcode` | `l_comment` |
|---|---|---|---|---|---|
| Scalar | 5.9 | 6.0 | 6.1 | 18.6 | 20.7 |
| **Vectors** | 3.3 | 2.8 | 3.5 | 9.5 | 9.0 |
| Only their two parsing passes | 1.6 | 0.5 | 1.9 | 5.0 | 4.2 |
| With 8-byte moves (wrong for longer elements) | 3.3 | 2.8 | 3.4 | 9.2 | 8.7 |
| Clearing the output first, to have it in the cache | 3.5 | 3.0 | 4.0 | 10.1 | 9.9 |

Snappy fell from over 40% of TPC-H's samples to 31%. One load and one store per element would take an estimated 0.6 ns per value, so
the moves are three times as slow as that. Cache misses are not the cause: touching the output ahead gained nothing with cold buffers either.

Ascending keys were slower with vectors, at 9 to 15 ns, because each copy loads the word that two stores have just written. Three
move loops that kept this word in a register gained nothing. A scalar loop for exactly that pair of elements takes 2 ns instead of 8.

The vector code is very slow until C2 has compiled it, and its warm-up takes 1.5 CPU-seconds. A worker therefore starts it only after 512 MiB of
Snappy input, which a worker of the 600-worker nightly job does not reach in one job. Lower compilation thresholds shorten the warm-up. Applying
them to `VectorBitPacking` too was a mistake: with an immature type profile, one of its loops was never vectorized.

In 6661d097 the decoder's warm-up could run without ever completing: a helper method was inlined without a type profile, and allocated 560 bytes per call.
`VectorSnappyDecoderTest` now waits for the warm-up in a new JVM.

AVX2 permutes bytes only within 128 bits, so there a window has 14 bytes. With `-XX:UseAVX=2` on the loaded machine, one run gave these
nanoseconds per value, scalar and with vectors: `l_partkey` 12.6 and 9.7, `l_orderkey` 9.8 and 7.6, `l_comment` 63 and 26. CPUs with only 128-bit vectors use the scalar decoder.

### Pairs of elements

Nearly every 64-bit number is a literal of its low bytes and a copy of the others. `SnappyPairDecoder` decodes both with one load and one store. The figures are nanoseconds per value of one page, the lower
quartile of 21 alternating passes, on a loaded Xeon whose cores were bound by instruction throughput. AVX2 was forced with `-XX:UseAVX=2`.

| Decoder | `l_partkey` | `l_extendedprice` | `ss_item_sk` | `l_orderkey` |
|---|---|---|---|---|
| Scalar | 11.0 | 10.9 | 10.7 | 10.0 |
| AVX2 | 12.5 | 12.7 | 11.9 | 8.9 |
| **Pairs, scalar** (a prototype of the loop) | 8.1 | 7.9 | 8.6 | 9.1 |
| Pairs, with their sizes from a vector pass (another run) | 8.3 | 7.6 | 8.9 | 10.0 |
| Pairs, parsed with AVX2 and moved in a last loop | 9.6 | 9.6 | 10.1 | 10.5 |
| The same with AVX-512 | 7.5 | 7.1 | 7.7 | 9.4 |
| **AVX-512** | 7.8 | 7.8 | 6.5 | 4.9 |

An instruction count had predicted half the time for pairs parsed with vectors. Pairs are used unless the AVX-512 decoder is, and are retried every 32 KiB of other data, on which they are three times as slow.

The first version failed one benchmark query with `MALFORMED_INPUT`: a page ended in a short literal, and the stale bytes after it looked like a copy. The loop for ascending keys had had
the same fault since 6661d097. The tests had padded valid blocks only with zeros. `ignoresTheBytesAfterAFinalLiteral` fails for both loops without the fix.

## Writer

Integers are bit-packed deltas, and strings use a dictionary until it fills. One run of `ConnectorBenchmark files` on
1 million scans gave:

| Codec | Size | Write, CPU ns per row | Read, CPU ns per row |
|---|---|---|---|
| Zstandard level 1 | 38 MB | 471 | 240 |
| Snappy | 51 MB | 351 | 170 |
| None | 61 MB | 200 | 120 |

Zstandard is the default, because tables usually cross a network.

## Many files on S3

The first version read every footer on the leader and made one request per column chunk. Tables of more than 128 files now
get byte ranges extrapolated from 32 footers, adjacent chunks share a request, and the next row group is fetched during
decoding. These changes follow from request counts; their gain was not measured.

## Request size

A store reads and verifies whole blocks (1 MiB in MinIO), so each request wastes some at both ends, and the store was the limit of the 600-worker scan. A
task now sees all its splits, joins adjacent row groups into requests of about 16 MiB, and keeps two in flight. One core read 20 million scans (40 files,
about 800 MB) from a two-drive MinIO, in one run of each build:

| | Requests | Bytes that the server read | Server CPU | Client CPU per row | Wall time per row with 30 ms and 90 MB/s added per request |
|---|---|---|---|---|---|
| 4 MiB requests, one split ahead | 225 | 1,001 MB | 1.24 s | 164 ns | 460 ns |
| 16 MiB requests | 80 | 849 MB | 0.87 s | 115 ns | 304 ns |

Fewer bytes per row was the other idea. pyarrow rewrote each column with every encoding: the best choice per column, mostly BYTE_STREAM_SPLIT, saves
1.8 of 40.4 bytes, because barcodes, coordinates and timestamps are nearly random. It was not built.

## Decoding under filters

In a scan of 14 `lineitem` columns, about 55% of the samples were Snappy, 20% dictionary decoding and 8% copying plain values. Unpacking, checking and
gathering dictionary indexes in one pass took seven such columns from about 30 to 27 ns per row, which is within the noise.

Late materialization came later; see `scan-filters.md`. Page indexes are not read.

## Column lookup in wide files

`SchemaNode.findChild` searched linearly, for each column of each row group. With 2,000 columns that was 12% of the task threads' CPU
samples and 80% of the planner's. It now looks an exact name up in a map; a name in another letter case, or a missing one, is still a linear search.

The job copies 100M cells in five row groups from Parquet to Delta. Medians of six alternating warm runs on 4 shared cores:

| Columns | Submission before | Submission after | Job before | Job after |
|---|---|---|---|---|
| 100 | 28 ms | 35 ms | 0.9 s | 0.9 s |
| 2,000 | 257 ms | 125 ms | 2.4 s | 2.3 s |

The difference in the job is within the noise. Most of the tasks' other samples are in reading (37%) and writing (39%) column chunks.
