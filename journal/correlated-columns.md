# Fewer shuffle bytes: correlated columns and runs

## The problem

A shuffled byte costs 12 ns on each of two separate machines, and about 6 ns in the writer's page cache. Outputs also stay on disk
as lineage, so the nightly job peaked at 70 to 99 bytes per scan, against a target of 45. Each field of a packed row already had only the bits of its
range, and a general compressor has little to find in such rows. The remaining redundancy is between the columns of a row, and between the rows of a sorted view.

## Options

| Option | Assessment |
|---|---|
| Delete each shuffle once it is read | Not built. The peak would fall to two stages, but one lost worker would repeat the whole job. |
| Delete a stored view once its local reader has finished | Not built. It is nearly free for recovery, but the view shares its file with partial aggregates that other workers may need again. It would save about 8 bytes per scan at the peak. |
| Store a column as its difference from an integer multiple of another | Chosen. |
| Encode runs of equal values in outputs of one partition | Chosen. |

## The design

The writer samples 64 rows of a batch, at most once per 256K rows. For each pair of up to 16 integer columns it takes the slope between two rows,
and keeps the pair if the residuals are at least 6 bits narrower than the values. Nothing depends on names or types.

A few outliers would widen the field of every row, so their remainders are a sparse column. If more than one row in 16 is an outlier, the field
is widened instead, so a wrong guess costs bytes but little time. The arithmetic is modulo 2^64, and so is exact for every input.

## Results

| MiB at 20M scans | Before | Residuals | And runs |
|---|---|---|---|
| Scans | 347 | 232 | 232 |
| Unique scans | 268 | 190 | 190 |
| The window's stage | 332 | 306 | 261 |
| Shipment facts | 134 | 134 | 90 |

**The gain depends on the data.** Galvor's scans have three such pairs. By their ranges, the two timestamps save about 17 bits, the device and its depot 11, and the scan and its
shipment 22. The last exists because the generator numbers a shipment's scans consecutively; with opaque ids, about half of the gain would remain.

The disks peak at 48 bytes per scan with 100M scans on one machine, and at 49 with 300M scans on each of 12 workers, so the target is **missed**.
**Neither change was timed alone.** Computing residuals was under 1% of the samples in two profiles, and runs should cost about as much CPU time as their bytes save.
