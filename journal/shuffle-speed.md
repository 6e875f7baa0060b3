# The cost of a shuffled row

All figures are from one virtual machine (AMD Zen 5, 32 cores, ext4 without a journal) that other builds loaded throughout:
the load average was 15 to 80, and equal runs differed by up to 30%. CPU times are therefore more reliable than wall
times, and differences under 20% are ties. Nightly runs use 100M scans, 8 workers with 2 slots and 4 GB on 16 cores, and
async-profiler at 2 ms. Each is a single run. "Benchmark" is `ShuffleBenchmark` in `worker`'s tests: thread CPU time,
median of 51 iterations of 1M rows with 8 columns.

## The first profile

The first version spent about 100 of 465 CPU-seconds in the shuffle and wrote 12 GiB. I had expected the codec to be the
limit. The kernel cost as much:

| Part | CPU-seconds |
|---|---|
| Writing files; 10.1 s of it is zeroing new page-cache pages | 14.2 |
| Socket threads: send, receive, two copies | 12.5 |
| Packing | about 15 |
| Unpacking | about 12 |
| Allocating decoded columns | 8.9 |
| Scattering | 5.4 |

A byte cost about 2.3 ns in the kernel and in copies, and a value had 2 to 3 bytes. So fewer bytes came before faster
packing, and byte-aligned widths, which the JIT compiler could vectorize by itself, were not tried.

## Fewer bytes

A block now stores only the values that are not NULL, and divides differences by 1,000 or 1,000,000 when that is exact,
which removes 10 or 20 bits from timestamps. The test is one multiplication by a modular inverse per value. A general
GCD was not built, because its fixed cost would fall on every small block.

| Benchmark, scalar code | Bytes per row | Write, ns | Read, ns |
|---|---|---|---|
| 1 partition, before | 25.4 | 35.5 | 26.4 |
| 1 partition, after | 14.9 | 27.1 | 19.1 |
| 250 partitions, before | 23.4 | 63.0 | 31.9 |
| 250 partitions, after | 15.0 | 63.8 | 22.6 |

The nightly job's first stage fell from 5.3 to 1.8 GiB. That includes a planner change that sets unread columns to NULL;
the two were not measured apart. The decoder also allocates a whole number of blocks per batch instead of 4,096 rows.

## Vector packing, and its warm-up

Eight values of w bits take exactly w bytes, so a 512-bit byte permutation converts them and the format stays the same.

| Benchmark | Scalar write / read, ns | Vector write / read, ns |
|---|---|---|
| 1 partition | 27.1 / 19.1 | 14.0 / 10.8 |
| 16 partitions | 45.3 / 18.7 | 33.0 / 11.6 |
| 250 partitions | 63.8 / 22.6 | 46.8 / 11.9 |
| 2,000 partitions | 64.0 / 19.2 | 75.0 / 18.7 |

On a cold cluster it lost: packing took 22.4 CPU-seconds with vectors and 18.1 without, and the C2 compiler 81 against 67.
Until C2 has compiled it, the Vector API allocates an object per operation, and the compile queue is seconds long during
a first job. Now a background thread calls the loops on 16 values until they stop allocating, and only then does the codec
use them. In a second job, 9.5 CPU-seconds were in the vector loops and 0.4 in scalar packing, so the switch does happen. The
warm-up itself took 0.9 CPU-seconds per worker, 6% of a cold job at 5M scans, so it starts only after 250M values.

## Scalar packing

On the idle machine, a second job still spent 11% of its samples in the scalar loops, of which the search for a block's range was 2.4%. That
search is ten times faster where C2 has AVX-512, so that machine's processor probably lacks it. Nanoseconds per value in blocks of 512, on the shared machine with
`-XX:UseAVX=2`, the best of ten rounds:

| Loop | Before | After | Change |
|---|---|---|---|
| Range | 1.17 | 0.29 | Compare 32-bit differences from the first value. Four accumulators gave 0.98, and a predicted branch 0.40. With AVX-512 it costs 0.21 instead of 0.13. |
| Pack 11 bits | 1.17 | 0.58 | Join four values per store |
| Pack 27 bits | 1.20 | 0.99 | Join two values per store |
| Unpack 11; 27 bits | 0.74; 0.80 | 0.71; 0.84 | Four or two values per load: no gain, removed |

## Run size

The writer sorts a run of rows by partition, one column at a time. A small run stays in the cache, but a block costs about
500 ns to write and as much to read whatever its size.

| Rows per run | 64 partitions, write / read | 250 | 2,000 |
|---|---|---|---|
| 16K | 39 / 14 | 64 / 30 | 126 / 80 |
| 32K | 39 / 13 | 39 / 16 | 108 / 62 |
| 64K | 40 / 12 | 50 / 15 | 95 / 41 |
| 128K | 41 / 12 | 40 / 12 | 64 / 26 |
| 128K, without first clearing the target array | 45 / 11 | 48 / 13 | 73 / 24 |

A run has 512 rows per partition, within 32K and 512K. Clearing the target, which loads it into the cache in order, won in
8 of 12 cells, by 4 to 25%, which is near the noise.

## Reading files on the same host

Spark reads the shuffle files of executors on its own host directly, and now so does Keelson. The request still goes
through the socket, so a paused or partitioned worker still does not answer; the answer holds file ranges. The socket
threads fell from 12.5 to 2.0 CPU-seconds and garbage collection from 20.6 to 7.9, in a run that also had the smaller
blocks. The price: a queued task whose source dies with its disk has not kept those bytes, and fetches again.

## What remains

After these changes the shuffle took about 32 of 167 CPU-seconds. The largest parts are scattering (4.8), allocating
decoded columns (2.6), writing files (2.6) and reading the sorted columns back from outside the L2 cache (2.2). Encoding
one column of all partitions at a time, through one shared array, should save about 3 of them. It was not built.

Pull is compared with push in [pull-against-push.md](pull-against-push.md).

## The shuffle's files and transfers in detail

| Path | Content | At a restart |
|---|---|---|
| `worker.properties` | Cluster id, worker id, incarnation, highest epoch. It is overwritten in place if the disk is full. If that fails too, the name of an empty file `epoch-N` holds the epoch until the next start. | Kept. Another cluster or worker id stops the start. |
| `shuffle/*.shuffle` | The exchanges of one task | Registered again if its checksums pass |
| `shuffle/*.pack` | Outputs of one stage that fit a write buffer (256 KiB to 2 MiB) | The same, for each output |

Outputs are not synced, because a damaged one is recomputed. A restart verifies every footer, and blocks for one second;
readers verify the rest.

- **Blocks** hold [packed rows](../docs/architecture.md#data), describe their own layout and have a CRC32C.
- **Indexes** locate each partition in an output file. They are stored in the file, in pages of 256 entries with a CRC32C, and cached.
- **Threads.** Stream channels share the shuffle's port but have their own I/O threads, so a barrier never waits for a shuffle's disk access.
- **Requests** are per pair of workers: one request carries the reads of all tasks that start to fetch together. An answer
  lists its maps and row counts, so a reader proves that it has each map exactly once. Tasks of consecutive partitions share one read of
  up to 8 MiB.
- **Proxies.** For a small shuffle among n workers, a reader divides the sources into groups of about the square root of n and asks one
  worker of each group. That proxy fetches a range of partitions once for all its readers. It is only a cache: a reader asks the sources for
  whatever a proxy lacks, and does so too if the proxy is suspect, or silent for twice as long as a source may be.
- **Transfers.** A worker reads from 32 sources at a time, in random order. A source that is silent for 1 s does not count. A serving
  worker's frames shrink from 1 MiB to 16 KiB as 8 MiB of them wait for their sockets.
- **Small outputs.** If a worker runs at least 8 tasks of a stage, an output with fewer than 64 rows per partition stores
  ranges of partitions in one block. The worker merges them across its maps when it serves them.
- **Large partitions.** Their owners divide them into [sub-partitions](../docs/sub-partitions.md), of which each task reads a range.
- **Same host.** A worker that can open another worker's directory reads ranges of 8 KiB or more from the files.
- **Broadcasts** are fetched once per worker, in up to 64 pieces of whole maps. With 24 or more workers and readers, each piece
  follows its own tree, whose root alone asks the sources, so a worker sends about as many bytes as it receives. A worker whose
  parent is down, suspect or silent for 5 s asks its grandparent, and then the sources. It skips that parent until it can connect to it again. Excluded workers do not relay. A worker keeps a broadcast for reruns until the stage
  that wrote it is released or disk space is short, and keeps a large one on disk.
- **Strings** are not compressed beyond their dictionaries.
- **Recovery and copies** wait for a connection's other reads, and have at most 4 MiB in flight per serving worker.
