# Exact sums

## Problem

A recomputed task must give the same bits, although rows and partial states arrive in any order. A floating-point sum
depends on that order, and so does whether an integer sum overflows on the way.

## Integers and decimals

| Option | Outcome |
|---|---|
| Fail at the first overflow | Rejected: `MAX + MAX - MAX` fails in one order only. |
| 128 bits per group | Not built: twice the cache misses, and a row that skips partial aggregation needs a converted column. |
| A wrapping sum and a count of wraps | Chosen. The counts take no memory until a sum wraps, and a skipped row's state is its own column and shared zeros. |

The test for a wrap is skipped while the magnitudes seen so far add up to less than 2^62. That alone saves about
1 of 7 ns per row at 100,000 groups (`hash-tables.md`).

## Floating point

| Option | Outcome |
|---|---|
| Compensated (Kahan) summation | Rejected: more accurate, but still dependent on the order. |
| A 2,176-bit fixed-point number per group | Rejected alone: 600 bytes per group. |
| Two doubles, and that number only for what they cannot absorb exactly | Chosen: 16 bytes per group unless its values are more than about 2^53 apart. |

The state depends on the order, but its exact value does not, and the result is that value rounded once. A property test
compares it with `BigDecimal` over the whole exponent range. Removing a row is exact too, which sliding frames and streams use.

Variance, covariance and regression use the same sums, with each product split into its rounded value and its error. The
textbook formula is then exact: 1e15 + {4, 7, 13, 16} has the sample variance 30.0. Welford's method was rejected because its
rounding depends on the order.
