# Exact conversions and the function registry

## Problem
`SUM(x) > 0.999` was false for a sum of 1.00. Calcite's common type for DECIMAL(38, 2) and DECIMAL(4, 3) dropped a fractional digit,
and the cast rounded the literal. The same happened in join keys, `CASE` and `UNION`. Calcite added casts in the validator, in the
array and map constructors, in `LAG` and in the converter, each by its own rule, and none differed from a user's `CAST`.

## Options
| Option | Outcome |
|---|---|
| Correct Calcite's common DECIMAL type only | Leaves BIGINT against DOUBLE, text against DATE, and `INSERT`. A comparison can overflow. |
| Refuse every pair of types that can lose a value | Refuses `INSERT` of `FLOOR(d)` into a BIGINT, and `COUNT(*) > AVG(x)`. |
| Check each converted value, and compare without a common type | Chosen. |

The first two were not built. A lossless conversion is still a plain `cast`, and any other is `exact_cast`. Two DECIMALs that need
over 38 digits compare after a saturating cast. An exact and a floating-point number compare by a 64-bit key: twice the ordered bits
of the nearest DOUBLE, plus the sign of the rounding error. It fits because exact numbers span few exponents. Both are ordinary join keys.

The counts of each function and cast in `EXPLAIN` are unchanged for the four outputs of the nightly job and for 21 TPC-H queries.
Query 11 differs: it had rounded its threshold to two digits. Run times were therefore not measured again.

## Registry
`BuiltInScalar` and `BuiltInAggregate` hold names, aliases, signatures and properties. Plans are stored, so a function whose meaning
changed got a new name in plans, and the old name keeps its kernel. Plainly wrong values, such as `POWER(1, NaN)`, were corrected
under the old name. Calcite still types the standard's own syntax, and functions that others define remain SQL macros.

## Differential test
Runs of 4,000, 12,000, 100,000 and 30,000 generated expressions against PostgreSQL 15 found:

- New faults: `x IN (subquery)` applied the comparison key twice, so a DECIMAL never matched a REAL. Only 2 of 100,000 samples
  showed it, because two random edge values are rarely equal; a template now derives one operand from the other. `OVERLAPS` was true
  for equal starts and an unknown end. `NULLIF` of a DATE and a TIMESTAMP changed its type. A comparison of rows overflowed.
- Old faults: `LAG` with a text default gave text; `ARRAY_POSITION` and `ARRAY_REMOVE` of NULL; `array[-1]`; `WIDTH_BUCKET` of
  DECIMALs computed in DOUBLE; fractions of a month were rounded; an interval's quotient was truncated; a TIME passed for 1970-01-01;
  internal errors for `CEIL` of an interval, an array of intervals, and `~` on arrays.

In the run of 100,000, the engines gave the same rows for 59,504 samples and both failed for 23,640. The test missed `IF`, which
PostgreSQL lacks and which still rounded; a direct probe found it.

## Large expressions
`NULLIF` has a kernel, so 30 nested calls plan in under 50 ms. Making `CASE x`, `IN` and `BETWEEN` linear would need shared
subexpressions in plans, so their expansion is counted on the syntax tree and refused instead. The planner folds a constant only if
it grows by at most 1 KiB. Kernels reserve memory beyond 16 MiB per operator before they allocate it. `ARRAY_DISTINCT` of ten arrays
of 6 million numbers now fails on 1 GB workers after 5.5 s, and no longer stalls them.

## The scale of a quotient
With six fractional digits, as in Spark and Flink, `2 / 3.0 * 3000000` was 2000001, `SUM(x) / 100000000` of 3.35 was 0, and TPC-DS query 58
gave 11.150000 for 11.149957. PostgreSQL keeps 16 significant digits.

| Option | Outcome |
|---|---|
| More digits only inside one expression | No type changes, but a share that a view computes stays wrong, and a subquery changes the value. Not built. |
| At least 16 fractional digits | Chosen. It leaves 22 integer digits. A `CAST` around the division sets its type, which restores the range and the first release's plan. |

## Declared constraints on reads
`NOT NULL` and lengths on a source, and the precision of a timestamp column, remain unchecked. No plan relies on them, and each value is returned as it is
stored. Rounding would change values implicitly. Failing would end a stream whose `TIMESTAMP(3)`, which Flink requires for a watermark, meets microseconds.
`NUMERIC` without a precision did change values, to integers, and is refused in a text source.
