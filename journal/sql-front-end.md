# The SQL front end: how much of Calcite to use

## Problem

The nightly job has 33 views that read each other. Expanded inline, its four outputs are 9,304 nodes with 785 scans of
the largest table, so views have to be shared nodes of one DAG. Calcite's rules work on trees, its defaults lose digits
and pad strings, and a new leader has to continue planning from logged state without Calcite's objects.

## Options

| Option | Outcome |
|---|---|
| Calcite's `HepPlanner`, field trimmer and decorrelator per view, then our own passes across views | Not built. Pruning and pushdown would exist twice, once per view and once across views, and each enabled rule would need its own test against DuckDB. |
| Calcite for parsing, validation and conversion only | Chosen. The logical plan is the `PlanNode` protobuf that workers execute, so the logged state needs no second encoding and the stream planner reads the same nodes. |

Subqueries are decorrelated during translation. A correlated subquery is evaluated once for the distinct values of the
outer columns, which every node carries as extra columns. That one rule covers aggregates, limits, windows, unions and
nesting. `EXISTS` and `IN` over a plain filter skip it and become a semi or anti join. The distinct values also act as a
filter: in TPC-H query 17 at scale factor 10, the inner aggregation has 2,044 groups instead of one per part.

## Planning time

Nightly script with 100M scans, one JVM on the shared 32-core machine at load 20, in milliseconds:

| | First | Second | Fifteenth |
|---|---|---|---|
| Script, with listing the splits | 5,049 | 736 | 223 |
| First step of the stage planner | 120 | 24 | 11 |

In a JFR profile of the first eight plans, Calcite's conversion took 26% of the samples, validation 22%, parsing 11% and
our optimizer 8%. The cost is class loading and cold code rather than any one pass, so masters plan a sample script when
they start. The job plan is 188 KB, and the state that each step logs at most 40 KB.

## What the differential tests found

The handwritten SQL files and 500 random queries, in five plan configurations each, found no wrong row. A list of 85
queries written to imitate what people type found the real faults, and a test of long expressions the last one:

| Query | Fault | Fix |
|---|---|---|
| `SELECT pi FROM t` | Calcite read the column as the constant. | The lexer quotes the bare word. Turning the conformance flag off instead broke `PI()`. |
| `SELECT * FROM (... ORDER BY x) LIMIT 3` | Legal but useless rows: the inner order was dropped. | The limit inherits the order. |
| `(q > 0 AND 10 / q > 3) OR (q < 0 AND 10 / q > 3)` | Division by zero: the common conjunct moved ahead of its guards. The same happened across the consumers of a view. | A conjunct that can fail moves only with the conjuncts before it. |
| `CAST(t AS TIMESTAMP(3))` | Kept the microseconds. | Rounds. |
| A column named `date` | A syntax error, also in the Babel parser. | Quoted unless it starts a literal, call or type. |
| 150 terms added together | Planned, and then the state could not be parsed: protobuf stops at 100 levels. | Deep calls move into projections below. |

Enabling Calcite's liberal conformance for `LEFT SEMI JOIN` failed: the validator accepts it and the converter then
asserts. The join is rewritten to `EXISTS` before validation.
