# Expressions: precompiled kernels against generated code

All figures are from one shared 32-core virtual machine (Zen 5, Temurin 25) at load averages of 30 to 100. Identical runs
differed by up to 2x there, so whole-job comparisons use a package's share of JFR samples, not wall time.

## Problem

A kernel computes one call for a batch and allocates a 32 KB column for the result. `CAST(FLOOR(CAST(a AS DOUBLE) / b) AS
BIGINT)` makes five such columns. In the first profile of the nightly job at 100M scans, the expression package had 8.8% of
the workers' samples, spread over some twenty loops. The guess was that the intermediate columns caused most of that, and
that one generated loop per expression would save about half.

## Options

1. **Kernels.** Each loop computes every row, NULL or not, and accumulates overflow in a flag. Only a flagged batch is
   checked row by row. A conditional evaluates a branch on gathered rows, unless the branch cannot fail.
2. **Generated loops** (`java.lang.classfile`; commit 8121556, removed by "Remove the generated loops"). A subtree of 64-bit
   operations became one branch-free loop. Each value carried a NULL flag and an error flag, which a conditional discarded
   with the value. A batch with an error fell back to the kernels for the message. A loop was generated after a JVM had
   evaluated the expression for 1M rows, per combination of nullable inputs, and was shared by all tasks. It agreed with
   the kernels and with a row-at-a-time model on 1,500 random expressions.

`ExpressionBenchmark`, 4M rows from memory, ns per row, warm median, one JVM each:

| Expression | Kernels | Generated |
|---|---|---|
| `a + b` (one call, so never generated; the memory floor) | 2.4 | |
| `CASE WHEN 2 * a * b > 3 * c THEN 1 ELSE 0 END` | 6.4 | 4.7 |
| `CAST(FLOOR(CAST(a AS DOUBLE) / CAST(b AS DOUBLE)) AS BIGINT)` | 6.9 | 5.0 |

The nightly job, 100M scans, 8 workers of 2 slots on 16 cores, a new cluster per cell; samples of four workers:

| | Kernels | Generated |
|---|---|---|
| Expression share, one cold and one warm job (about 11,000 samples) | 9.5% | 10.2% |
| Expression share, one cold and three warm jobs (about 23,000 samples) | 9.6% | 9.5% |
| Wall time in seconds, first pair | 25.2, 15.6 | 23.9, 15.8 |
| Wall time in seconds, second pair | 26.8, 17.8, 18.0, 17.5 | 33.6, 18.8, 18.3, 16.7 |

The night run, with the stream at 100,000 events/s and small jobs: 25M scans, 4 one-slot workers. The generated loops were restored by reverting
29f2b5b and switched by their row threshold. The two runs of each pair ran at the same time on the shared machine, and all six were verified.

| Three pairs | Kernels | Generated |
|---|---|---|
| Wall time without faults, s | 21.8, 16.9, 19.3 | 20.5, 16.3, 19.6 |
| Wall time with faults, s | 36.1, 21.8, 23.8 | 35.9, 21.7, 22.6 |
| Task-seconds without faults | 62.0, 50.1, 50.6 | 58.3, 45.9, 52.2 |
| Task-seconds with faults | 65.1, 44.0, 44.6 | 69.0, 41.7, 42.2 |
| Stream lag p99 without faults, s | 0.77, 0.73, 0.67 | 0.63, 0.70, 0.77 |

Generated code was ahead in five of the six wall times, by 2% on average. The pairs differ from each other by far more.

## Decision

Kernels. Generated code was 27% faster in isolation and gained about 2% of the night run, which is within its noise, for 700 more lines, a
class per expression, and a second implementation of the error and NULL rules.

The guess was wrong about where the time went. With generated loops on, gathers for filters and branches, single calls
and string conditions, which no loop covered, were still most of the package's samples, and the loops themselves had 2.7%.
Each loop also starts in the interpreter, whereas all expressions warm the same kernels. Generation would be worth another
look for jobs that run for minutes per worker and are dominated by long arithmetic.

## Other choices

- **DECIMAL(38) in 64 bits.** Sums and products of DECIMAL(15, 2) are declared wider than 18 digits but seldom are. A batch
  whose high words are all sign extensions is computed in 64 bits, and any other with `BigDecimal`. A DECIMAL(30, 4) product
  costs 2.6 ns per row. There is no 128-bit multiplication or division, so data that really needs 19 digits or more is slow.
- **Results per dictionary entry.** A call with one variable string operand is evaluated on the dictionary once as many rows
  as it has entries have arrived. An entry that no row refers to can fail, as `CAST('seven' AS INTEGER)` does, so a failure
  there only turns the cache off.
- **`StrictMath`.** `Math.pow` and others may differ between the interpreter and compiled code, and then a rerun of a task
  would not reproduce its output.
- **`java.util.regex` with a read limit**, not RE2/J. Users bring patterns from Spark and Flink, which have Java's syntax.
  The limit turns `(.*a){25}b` into an error. RE2/J was not measured.
- **String results and memory.** `REPEAT(x, 250000)` over one batch exhausted a 330 MB worker. A projection that makes strings
  now starts with 16 rows and sizes each piece from the previous one's results. One huge row among small ones is not foreseen.

## Wrong results that Calcite's types caused

Each was found by running SQL through the planner, after the kernels had passed their own tests.

| Query | Result | Cause |
|---|---|---|
| `DATE '2027-01-10' + INTERVAL '5' HOUR` | 2027-01-10 | The sum was typed DATE. |
| `STDDEV_SAMP(price)` of a DECIMAL | 4634813855744.207617 | Typed DECIMAL, computed as DOUBLE. |
| `COUNT(b)` over `UNNEST(ARRAY[1, 2], ARRAY['a'])` | 2 | The element was NOT NULL, so the call became `COUNT(*)`. |
| `LAG(x, 1.0)` | The row 10 back | The offset was not cast to an integer. |
| `(1, NULL) < (1, 0)` | false | A cast hid the row constructors. |
| `INTERVAL '1 02:03:04.567891' DAY TO SECOND` | Cut to milliseconds | Now refused. |

## A branch-free loop that was slow

`UPPER` first converted ASCII with an arithmetic mask. Over one column of hexadecimal text that took about 7 ns per byte, which
suggests that C2 compiled the mask to a branch; the assembly was not inspected. `UPPER(s) || '-x'` on 20-byte strings cost 73 ns
per row with a loop per row, 206 to 247 ns with the mask over the whole column, and 59 ns with a 256-byte table.

## Short strings and wide tables

Single runs on 4 shared cores, third job of one worker. Splitting 7.5M comments into words spent a third of its time in `System.arraycopy`, `Arrays.equals` and a
search per word.

| Task-seconds | `UNNEST(SPLIT(...))` | A Java table function |
|---|---|---|
| Before | 6.3 | 10.1 |
| Copies of up to 16 bytes as two words; no comparison after a hit of a short separator (under a higher load) | 6.6 | 9.1 |
| Also a bit mask of the separators in 64 bytes, and one loop that decodes string elements | 4.4 | 6.9 |

On an idle 8-core machine, in three alternating pairs of warm runs, `unnest` took 0.95, 0.94 and 0.95 s against 1.31, 1.27 and 1.18 s, and `java-table` 1.30, 1.44 and 1.55 s against
1.35, 1.57 and 1.63 s. About 40% of the latter is the function's own `String.split` and the encoding of its strings.

The calls were the wrong guess; the gain came with the loops that have no branch per word. `MD5` spends 45% of its time in the JDK's intrinsic, and was left alone.

For 200M cells, `SUM(c + 1)` of 2,000 columns took 4.4 task-seconds against 2.4 for 100 columns, and a window over all columns 12.7 against 7.0. The same
loops dominate both profiles, and each is slower. Batches of 512 or 256 rows, meant to fit the cache, gained nothing visible on a heavily loaded machine. Half of the planning time of the
sums was linear searches; with `IndexedList` their submission takes 320 to 450 ms against 785 ms. Selection vectors were not tried.
