# Monitored directories: identifying files by text, and then by inode

## Problem

Positions were keyed by name, so renaming, moving or compressing a file counted its rows twice.

## Options

The options were compared by their failure cases; only the last was built.

| Identity | Failure |
|---|---|
| Inode | S3 has none, `gzip` and `cp` change it, and file systems reuse it |
| The first 1 KiB | A corrected export that differs only in the middle is silently skipped |
| The first 1 KiB, confirmed by a checksum of all text read | A moved file is read once more to verify it |

Readers used to divide the files by the hash of the name. They now use the checksum of the first line, which no rename changes.
The cost is that every reader reads the first 1 KiB of every new file, and of the other readers' files after a restore.

`CRC32C` cannot be restored from a value. Four computed input bytes bring a new instance to any state, which avoids reading
a growing file again after each restore.

## Cases that cannot be decided

A copy whose original is about to be deleted looks like a new file with equal text. Skipping it could lose rows, and a batch
query would count both. The copy therefore waits, and is new input if the original outlasts the wait.

The first version made every equal file under 1 KiB wait for 10 s. That was wrong: a producer that wrote `{"id": 1}` to a new
file twice a second saw its count stall for 11 s and then lag by 10 s, and deleting its old files would have made new ones look
moved. A short file now needs more evidence: the same modification time, a related name, or a text that has never repeated.

## The second design: identity, or ask

The evidence rules grew to about 900 lines, and each had a counterexample. "Copy A to B, delete A" and "a producer repeats A as B, retention
deletes A" leave equal listings and bytes, so no rule can be right for both. A file now continues only with its inode and creation time, or as its
compressed successor. Everything else that repeats a known head stops the job until the user decides.

| Question | Choice | Rejected |
|---|---|---|
| What is a head? | 64-bit hashes of the first 16 records | The first KiB: it missed short files and a separator between two files. 32 bits: 200,000 files of one record would collide with one line in 21,000 |
| Do files with one header record repeat each other? | No, if they differ within the head | Stopping at every equal first record. It would also catch a short copy that has diverged, but would stop every producer with a header |
| How many readers? | One | Sixteen: a reader that never listed `b.json` cannot find it in a concatenation, so back pressure would decide a count. See the cost below |
| Where are the positions? | Sorted files in the storage, merged by size, and 16 KiB of changes in the checkpoint | All in the checkpoint: an idle job with 200,000 files wrote 57 MB/s, and now writes 2.1 MB/s |
| When is a file forgotten? | Never, up to a limit that follows the heap, or after a retention that the user sets | A default retention, which counts a returning file twice |
| Is a file with another inode, but the same path, length, modification time and text, new? | No | Yes: under `read`, restoring a backup would bill the whole directory again. S3's entity tag cannot even show the difference |

The model test found two faults in the first version. A successor was compared only with its predecessor, so lines that a mirror had already
delivered counted twice. And a file that was compressed while only a part of its first line was known was reported as lost.

One reader is 3.1 times slower on a backlog. A billing aggregation of 80 million events in 320 files took 5.01, 4.73 and 4.39 s with the four readers that 6661d097 chose, and
14.99, 14.66 and 14.88 s with one, which is 5.4 million events/s. The runs alternated on an idle machine of 32 cores, with two workers of 2g, and gave equal sums.

Other threads of the reader's worker now hash and decode its chunks, which keeps the rule. On 6 cores of an EPYC machine, with one worker of 4 slots, the third job over 24 million events took 4.72, 4.19 and 4.68 s at 46c08d08,
and 2.83, 2.59 and 2.71 s at 6661d097, with equal sums. That is still 1.7 times slower. The guess that decoding was the limit was wrong: the scanner's thread had half of the CPU time, and reading each chunk again to verify it had a fifth,
because two buffers of nearly equal size made it read twice the chunk. 46c08d08 has the fix for that. At 5fb4ea7e the other threads verify too. On an otherwise idle machine, that took 2.67, 2.72 and 2.69 s against 2.22, 2.20 and 2.21 s, or 1.2 times as long.
One worker still bounds the rate, whereas 6661d097 could use up to 16 readers.

### Two attempts that did not close the gap

`benchmarks/monitored-directory.py` repeats that measurement. A job's time ends at a checkpoint, so it is 2.2 or 2.7 s and hides smaller differences. Each figure is the median of three warm jobs, and the commits alternated.

| Seconds (CPU-seconds) | 24 cores | 6 cores |
|---|---|---|
| 6661d097 | 2.23, 2.22, 2.21 (12.3, 10.1, 10.4) | 2.72, 2.19, 2.21 (10.6, 8.8, 9.4) |
| ecccecb3, kept | 2.73, 2.72, 2.71 (9.9, 8.4, 9.5) | 2.72, 2.70, 2.71 (9.2, 8.9, 7.9) |
| 6661d097, on another machine | 2.21, 2.20, 2.22 (11.3, 9.7, 10.6) | 2.73, 2.70, 2.23 (10.6, 9.9, 9.4) |
| With 988137f2, removed | 7.29, 2.92, 2.70 (13.1, 10.5, 9.5) | 6.32, 3.13, 2.71 (12.5, 10.3, 9.5) |

In a profile, the scanner's thread spent a quarter of its time in the concatenation check, whose Bloom filter set one bit per head, and a sixth on copying chunks. Of all samples, 12% verified chunks by reading them again, and 11% searched for line ends, twice.
ecccecb3 sets four bits, hands the buffer over, searches once, and reads a chunk again only if the file's version has changed. 988137f2 also read the blocks of an unchanged file on other threads. It gained nothing, and its first run, for which the host withheld CPU time, was far slower.

So the guess that the scanner's CPU time was the limit was wrong. Two causes remain, and neither is measured alone:

- `RecordLimitPolicy` allows each source task 250,000 records in each of a job's first two checkpoints, which take 0.45 s. One reader has then read 0.5M events, and four would have read 2M. That is a cost of the start only.
- Each chunk passes between four threads, in order, and the pipeline drains at the end of each file. In a wall-clock profile of 988137f2 on 4 busy cores, the scanner waited for 75% of its time and the source task for 80%.

### Silent cases

An independent model tester checked the cases that stay silent against the contract:

| Case | Verdict |
|---|---|
| `tail` of a file replaces it | A bug: the kept lines counted twice, although a batch query has them once. A position now has the hash of its last two records, and a replacement that contains them stops the job. One record would stop exports with a common footer. |
| A file is appended to itself | It has its inode and starts with the text that was read, so it continues, and equals the batch result. |
| The output of `split` or `tail`, or an edited copy, under another path | New input. Searching every file for every tail would stop overlapping exports that the query deduplicates, and only after a part of them had been read. |
| A replacement with equal path, text and modification time | It continues, as the table above decides, and equals the batch result. |

### Checks that the contract makes wrong

| Check | It expected | Replacement |
|---|---|---|
| K5, texts-1, texts-5, texts-7, retest-8 | One of two counts, or a running job, under the default | `CopyDetectorTest.stopsAtEqualFileUntilPolicyIsSet` and `stopsAtShorterOrLongerCopyUntilItIsRemoved` |
| tables-8, tables-10 | A move by copy under the default | Both pass with `skip`; `CopyDetectorTest.skipsCopyWhoseOriginalIsDeletedDuringBackPressure` and `skipsCopyWhileItIsWritten` |
| `table_swap_during_commit_undetected.py` (restore-3) | Its second file repeats the first one's only event | It passes with `read`; `PostgresCommitTest.detectsAnOutsideChangeThatIsUncommittedWhenTheCommitStarts` |
| restore-7 | Input that plain `tar` has restored, with new inodes and times, continues under the default | It passes with `skip`, or with `tar --format=posix`; `CopyDetectorTest.continuesRestoredDirectoryAfterOneResumeThatSkipsCopies` |
| `RollingRestartTest`, `PostgresReadTest` | Equal files are input | They set `read`, and are otherwise unchanged |
| The cases of `DirectoryReaderTest` about timers and names | The deleted rules | `DirectoryScannerModelTest`, `CopyDetectorTest`, `ConcatenationDetectorTest`, `FileMatcherTest`, `LegacyPositionsTest` |

### Independent check

A model that wrote neither the change nor its tests ran four of these scripts at ca2e4f41, with and without the option, and read the replacements without running them.
Under the default, each job fails with `INPUT_CHANGED`, which names the file and `source.on-repeated-text`. Its sink keeps the earlier result, so nothing is lost silently.

| Script | With the option | The replacement |
|---|---|---|
| tables-8 | `skip`: 4,000,000 rows, no duplicate | As strict for the cause. It deletes the original during a scan that outlasts the timeout, and compares every id. It has no cluster or sink. |
| tables-10 | `skip`: 1,001 rows, no duplicate | Stricter. It scans many prefixes of the copy instead of one, and compares every id. |
| restore-3 | `read`: `SINK_CONFLICT` and no row added, after the swap and after `pg_restore` | As strict for the swap, for which it requires `SINK_CONFLICT`. It does not run `pg_restore` during the commit. |
| restore-7 | `skip`: 2,000 cents, and the job runs | Narrower. `CopyDetectorTest` covers the restored input, and `DeltaFileRetentionTest.readsPlannedFilesAfterRestoreFromBackup` the original bug, a Delta file with another modification time. Neither restores a running join. |
