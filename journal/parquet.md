# Parquet: an own reader, writer and Snappy decoder

## Reader

trino-parquet brings 41 MB of jars or more, and its blocks would be copied into Keelson's columns. The own reader decodes
into those columns and holds one page per column. trino-parquet was not timed against it. Each of 39 files from
apache/parquet-testing was copied through the reader and the writer, and DuckDB or pyarrow found the copy equal.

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
