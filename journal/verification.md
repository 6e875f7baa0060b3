# Verifying the night run

## Problem

The nightly output must be verified at three sizes: in the demo, which has no DuckDB; locally, where DuckDB can compute the
whole answer; and at 6 billion scans on S3, where it cannot.

## Options

| Check | Detects | Misses | Cost |
|---|---|---|---|
| DuckDB computes all four tables | Any wrong row | Nothing | Local files, and memory in proportion to the input |
| `EXCEPT ALL` both ways between the runs with and without faults | Any effect of a fault | An error that both runs share | Shuffles every output row, from both runs |
| Row count and sum of 64-bit row hashes of both runs | The same, up to a hash collision | The same | One scan, and one row per task |
| Totals against the input (`check-nightly.sql`) | Lost or duplicated shipments, lines and cents | A wrong price that is carried through consistently | One scan |
| DuckDB recomputes the invoices of sampled customers | Errors that both runs share, in the per-shipment steps | Errors in the three global intermediates, which it takes from Keelson; the largest customers | About one more run of the job |

The first version compared runs with `EXCEPT ALL` and counted distinct shipments in the scans. Both shuffle as much as a large
stage of the job, so digests and a key digest against the `shipments` table replaced them before they were tried at scale.
`NightRunTest` shows that the digest and the sample each detect one cent added to one of 125,000 lines.

The sample is by customer because the volume discount and the line numbers depend on all of a customer's shipments. Customer
sizes are Zipf-like, so the first customers are excluded: one of them can have more shipments than the rest of the sample.

## Mistakes

- The first demo reported that its faults *saved* 1.4 s (5.70 s without, 4.27 s with): the failure-free run came first and paid
  for JIT compilation (21.3 task-seconds against 7.5). The demo and the benchmark now do an unmeasured run first. That
  narrows the bias and does not remove it, because the compilers are still busy in the second job (see `jvm-settings.md`).
- The generator wrote Parquet directories, which S3 cannot publish atomically, so it failed there. On S3 it writes Delta tables.
- The client waited 60 s for a paused master to answer a submission, because planning may be slow and a timeout cannot tell
  the two apart. It now probes `/health` while it waits, and moves on after 3 s of silence.

## Stream lag

The producer records the time and the cumulative event count after each acknowledged append, and a reader polls the sink's
sum of `scan_count`. An append's lag is the time until the sum reaches its count. This needs no timestamp in the result and
also checks that the view never goes backward. It assumes that partitions advance evenly, and includes up to one poll
interval (25 ms for PostgreSQL).
