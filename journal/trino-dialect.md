# Trino's dialect

## Problem

Trino's clients generate Trino's SQL. Many names exist in both dialects with other values: `concat` with NULL, `md5`, decimal
division, NaN in comparisons, the precision and the zone of a timestamp. Each expression must have Trino's value or be refused.

## Options

| Option | Result |
|---|---|
| Rewrite the known differences, and pass the rest through | Every difference that nobody has noticed is a wrong answer. |
| A second set of kernels | Duplicates most of the registry, and hides comparisons and arithmetic from the optimizer. |
| An allow-list with its own type rules, which expands to the registry's functions | Chosen. An unknown construct is an error. |

`trino_functions.txt` defines each function by others and by kernels. Queries, joins, aggregation and the optimizer are shared. New kernels
exist only where no composition gives the value: `TRY`, lambdas, time zones, date patterns, JSON casts and IEEE arithmetic.

Trino stores a zone in each `timestamp with time zone`, and Keelson stores an instant. The dialect keeps the zone and the precision in
the expression's type, which costs nothing per row. A zone that varies by row works within one expression, and is refused beyond it.

## The reference

`TrinoReferenceTest` evaluates each function over all combinations of boundary values, in Keelson and in Trino 476's own engine, and
compares types, values and the presence of errors. By default it uses recorded digests of Trino's answers, because the engine takes
minutes.

The engine corrected these guesses, none of which its documentation settles:

- An array concatenated with a NULL element is NULL, and `array_except` with an empty array keeps duplicates.
- `date_parse` without a year uses 2000 if the pattern has a month or a day, and otherwise 1970.
- A repeated local time is the earlier instant in a cast from a string, but depends on the zone's side of UTC in a cast from a timestamp.
- The difference of two instants rounds their fractions of a millisecond separately.

## The sign of zero

Keelson's columns have no negative zero, so `1 / (-1 * 0e0)` was positive infinity. Only division, `power`, `atan2` and text can show the sign.

| Option | Result |
|---|---|
| Store `-0.0` in this dialect | Not built. Hashing, sorting, joins and nested values all compare the stored bits. |
| Fail at each zero that reaches such a call | Not built. It refuses `CAST(0e0 AS varchar)`, and dbt's surrogate keys of a column with a zero. |
| Derive the sign in the logical plan | Constants are already folded there, and lambdas serialized. |
| Derive it in the bound query | Chosen. |

`ZeroSigns` builds a Boolean expression for the sign, and `ZeroSignRewriter` passes it to those calls. A call whose zeros are all positive keeps its kernel.
Only a constant sign crosses an operator or a lambda, because any other would need a hidden column. Where the sign is unknown, the kernel computes both
results and fails if they differ. The first version folded the `-0.0` for a text into a literal, which lost the sign again.

`TrinoReferenceTest` compares the sign that each function gives to a zero with the engine's. That found one wrong rule, for `floor`.

A reader drops the sign of a stored zero. A scan that fails at a `-0.0` was built and [reverted](bugs/clients/trino-1-stored-zero-has-no-sign.md).

## Remaining differences

- A stored `-0.0` is read as `0.0`, so its text has no sign.
- Trino groups no two maps with a NaN key, and refuses a map key that contains NULL.
- Sums, moments and trigonometric functions of floating-point numbers can differ in the last digit. Trino's depend on the order of the rows
  and on the processor, and Keelson's must not.
- `IN` and `ANY` with a subquery follow the standard's rules for NULL, as Trino documents. Its engine departs from them for rows with a NULL field.
- Trino's cast of a timestamp before 1970 to `time` is one second early if it has a fraction. Keelson gives the documented value.
