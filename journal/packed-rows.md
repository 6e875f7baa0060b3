# Packed rows in exchanges, windows and deduplication

## The problem

Exchange writes and reads, deduplication and the window took 414 of the nightly job's 1,220 ns per scan. Their largest frames in
the profile moved one column at a time into a new array: the window's gathers and scatters, the writer's scatters, the reader's
allocation, and deduplication's copy of the rows that it keeps. A scan has about 120 bits of information but was moved as
seven to eleven 64-bit columns, and a new array is never in the cache.

## The design

**Ownership.** A consumer declares whether it reads a batch after the call. If it does not, the producer reuses the arrays of
64-bit values. The default is the safe answer, so operators were converted one at a time. Reference counts were not built:
every operator would have had to change at once, and one forgotten increment gives a wrong result. Tests overwrite released arrays.

**Packing.** Each batch is packed on arrival, while it is in the cache, with a layout that covers all values of the run so far.
If the layout has changed by the end of the run, the earlier batches are packed once more, so sorted input costs at most two
packings. Windows and top ranks use the same packer as the exchange, and therefore do not retain their input.

| Column | Storage |
|---|---|
| Integers, timestamps, decimals, doubles | A field of the row; NULL is its largest code |
| Strings with at most 15 distinct values | A field, and the dictionary in each block |
| At least 97% NULL | Row indexes and values beside the rows |
| Other strings; NULLs that would waste over 3 bits per row of a block | A column beside the rows, in the columnar encoding |

## The whole job

An idle 32-core AMD EPYC without AVX-512 ran 100M scans on 8 workers with 2 slots, three times per side, alternately. Every
result was verified. The start was 4f221326. The candidate added only the five commits of this design from "Pack rows through the
exchange" to "Reuse batch arrays across operators and tasks", so joins and aggregations did not yet permit reuse. The five were
not timed separately on this machine.

| Seconds | Before | After | Ratio of medians |
|---|---|---|---|
| Cold | 17.2, 16.3, 15.5 | 13.7, 15.2, 15.8 | 1.07 |
| Warm | 12.8, 12.1, 11.7 | 10.0, 9.7, 11.0 | 1.22 |
| Warm, task time | 162, 155, 145 | 124, 119, 138 | 1.24 |
| 2,000 partitions | 23.5, 22.8, 24.9 | 21.0, 20.1, 22.2 | 1.12 |

With 2,000 partitions the job gains the same two seconds, so it still takes twice the adaptive time. In a profile of 20M scans with
that many partitions, these operators and the merging of small blocks were 21% of the samples. Most of the rest is per task: output
files, thread handoffs and fetch messages.

## Each phase

The remaining figures are thread CPU time on a Zen 5 at load averages of 25 to 80, with both versions running at the same time.
Differences under 20% are ties. This table has nanoseconds per row, before and after, for 400,000 rows like the job's and 250
partitions, as the tenth percentile of 20 to 80 rounds. The AVX-512 column was measured with 512 rows per block, the others with 1,024.

| Phase | AVX-512 | AVX2 | C1 only | Estimated roofline |
|---|---|---|---|---|
| Write 11 columns | 54; 31 | 59; 38 | 99; 70 | 15 |
| Read them, deduplicate, write 7 | 82; 57 | 91; 69 | 159; 168 | 25 |
| Read 7, compute the window | 67; 44 | 67; 49 | 116; 115 | 22 |
| Read a stored view | 8.9; 5.7 | 13.3; 6.9 | 28; 17 | 3.5 |

The roofline assumes 0.4 ns per byte written to the page cache, 0.15 per byte read and verified, 0.15 per field packed or unpacked,
1.2 per word scattered, 1.5 per radix pass or filter probe, and 1 per window function. The phases are about twice that, and their
profiles are flat. The kernel's write is now a third of the writer's time in the job. Small workers run only C1, which does
not vectorize, so there the extra passes of deduplication and the window cancel the gain.

| Step | Its own effect |
|---|---|
| Packed rows in the exchange, contiguous and rounded up to bytes | `ShuffleBenchmark` writes at 64, 2,000 and 16,000 partitions: from 38, 55 and 89 ns to 24, 33 and 37 |
| Packed rows in deduplication; in the window | Without the read, from 42 to 33 ns; from 63 to 42 |
| Remove candidates in place; count the next digit during a radix pass | From 33 to 26 ns; from 42 to 36. The old code also ran 10 to 20% faster in that pair, so this is near a tie. |
| Scatter the bytes of strings instead of gathering them per block | Two strings of 18 bytes: from 118 to 50 ns at 250 partitions, and from 374 to 88 at 16,000 |
| 256, 512 and 2,048 rows per block | Reading 11 columns: 15.1, 12.4 and 9.1 ns; writing ties. The choice is 1,024, whose runs fit the array pool. |
| One scalar pass for ranges under C1 | Writing 11 columns: from 88 to 70 ns, though the medians tie |

## Bytes

A byte costs 12 ns between separate machines, so the first format lost: rounding rows up to bytes made the second shuffle 5% larger
and narrow outputs up to 23%. "Store packed rows by word, without rounding them to bytes" replaced it. Whole words are copied, and
only a row's last word is bit-packed.

| MiB written at 20M scans | Columnar | Rows of whole bytes | Words |
|---|---|---|---|
| Scans | 355.0 | 351.7 | 347.0 |
| Unique scans | 269.7 | 284.4 | 268.0 |
| The window's stage, mostly a view that is read locally | 323.8 | 334.8 | 331.7 |
| Shipment facts | 130.7 | 131.2 | 134.0 |
| Lane revenue | 53.6 | 61.9 | 58.1 |

The total is 0.5% larger than before. Partial aggregates grow the most, probably because a field now covers the range of a run and
not of one block.

## What lost, and what remains

- A row of 200 columns is written in half the time, but in blocks of two or three rows it is read in 1.8 times the time.
- With one partition, columns that stay beside the rows are copied once more: 14.5 against 10.4 ns for three that are half NULL.
- The reader unpacks rows that deduplication and the window then pack again. Passing them packed needs equal layouts in all maps,
  and by the profile it would save about 20 ns per scan. It was not built.
- `ORDER BY` reuses arrays but still buffers columns, and spill files are still columnar.

## On separate machines

The same two builds ran the nightly job on 8 one-core workers and 2 storage nodes, with 48M scans and adaptive partitions. Each run was
the first job of a new cluster, and the builds alternated. The outputs of these runs were not verified.

| | Columnar | Packed rows |
|---|---|---|
| Deduplication stage, s | 7.6, 7.9, 8.2 | 7.1, 7.3, 7.3 |
| Window stage, s | 9.1, 9.1, 9.6 | 7.2, 7.8, 7.4 |
| Their outputs, MiB | 660; 783 | 656; 802 |
| Job, s | 76.6, 75.9, 79.7 | 72.3, 75.7, 77.0 |

The bytes are equal, so packed rows also win where bytes are expensive: by 1.15x in the two stages. The job is a tie within the variation of
the scan, which the store limits. `correlated-columns.md` then removes a third of the bytes.
