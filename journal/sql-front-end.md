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

## What Spark and Flink users type

Of 137 model-written queries that imitate Spark SQL and Flink SQL, 104 were refused, and one ran with a wrong result
(`CONCAT_WS` of an array printed the array). Now 25 are refused; `docs/sql.md` lists them. The 49 expressions that test
Spark's functions in `function_results.txt` were also run on Spark 4.3, which gave the same values.

| Option | Outcome |
|---|---|
| Calcite's Spark and BigQuery operator libraries | Not built. They supply signatures and no kernels, and the parser gives `DATEDIFF`, `FIRST` and `DATE_DIFF` another dialect's syntax: `DATEDIFF(a, b)` read `a` as a time unit. |
| Rewriting Calcite's tree | Too late for those names, and for syntax that does not parse. |
| Rewriting tokens | Chosen. An alias is one line of `function_aliases.txt`, and errors keep the call's position. A name counts as a call only where an expression can start, so `WITH mean(x) AS` is untouched. |

`AT TIME ZONE` and `DIV` are operators, and tokens do not tell where their operands end. They become `a * 'marker' * b`, so that
Calcite finds the operands, and the tree is repaired afterwards.

## Conditions that can fail

`JOIN ... WHERE CAST(code AS INT) > 1` failed on rows that the join removes, because the filter was pushed to the scan. Not
pushing it would shuffle the rows that it drops. The scan now gets `true_or_failing(condition)`, which keeps the rows that
fail, and the condition stays above the join. Keeping a whole batch after a failure would be cheaper than the bisection
that finds those rows, but a task's output would then depend on how its input was batched.

## LIMIT without ORDER BY

The result must not depend on retries or on the cluster's size, so `LIMIT` used to return the least rows, and read everything.
The first rows of each task would depend on the number of tasks. The first rows in split order do not, because tasks read
consecutive splits. Every task still reads its first row group. Dropping splits at planning time would need exact row counts, which
the split lists of large tables do not have.

## WITH RECURSIVE

The stage planner already adds stages as sizes become known, so a recursion is unrolled one iteration per step and ends at an
empty exchange. The step is optimized as part of the DAG and then moved into the operator, so that placement never sees a node
without rows. DuckDB 1.5.6 is no oracle for a recursion that counts the rows of another in a correlated subquery: it counted
0 rows at depth 0, where its own result had 2.

## Random queries with failures

The test runner now shares broadcast tables between tasks, fails each task once at a random batch, and recomputes map
outputs between the tasks that read them. The generator gained frames, `CUBE`, several `DISTINCT` lists and more subqueries.
No wrong row was found by 6,940 seeds in six configurations each, nor by 1,000 more after the rewrites of `MAX_BY` and `DISTINCT`.
On a cluster of four workers, 2,551 generated queries gave DuckDB's rows while a worker was killed six times; ten of the jobs
had a failed or recomputed task.
