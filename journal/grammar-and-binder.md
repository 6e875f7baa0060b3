# A generated grammar, and name resolution outside Calcite

## The problem

The first front end rewrote tokens for Calcite's Babel parser, and used Calcite's validator and `SqlToRelConverter` for whole
queries. Comparisons with PostgreSQL showed wrong rows from both layers.

| Layer | Examples |
|---|---|
| Tokens and parser | `1 / 2::DOUBLE PRECISION` was 0. The string `'$div'` acted as an operator. `//` started a comment. |
| Validator and converter | A second `FULL JOIN ... USING` compared only the first table's key. A frame added to a named window was dropped. `ROLLUP (x, x)` lost a set. A subquery in `ON` that read both inputs matched nothing. |

## The parser

| Option | Result |
|---|---|
| Only the hooks of Calcite's template | They add keywords, types and binary operators. They cannot change precedence, `GROUP BY`, frames or `FROM`. |
| An edited copy of the grammar | Every Calcite upgrade would be a merge of a 266 KB file. Not built. |
| Replace productions by name at build time | Chosen. A replaced production that Calcite lacks fails the build. Unreachable productions and their keywords are dropped. |

The parser is a module of its own, so a change to the planner does not recompile its 37,000 generated lines. Generating and compiling
it takes 7 s on four cores, and is skipped while its inputs are unchanged.

One wrong guess: `SELECT id regexp FROM t` failed under a lookahead of two tokens, and JavaCC 7 was suspected. JavaCC 5 failed in the
same way. The cause was an empty alternative, `( <NOT> | {} )`, inside the lookahead; `[ <NOT> ]` works.

## The binder

| Option | Result |
|---|---|
| Rewrite the syntax tree around each Calcite fault | `USING` alone needs the columns of every input, and so a second name resolver beside Calcite's. The faults in correlation are in private methods. Not built. |
| Resolve names and build the algebra ourselves | Chosen. Calcite sees only scalar expressions whose leaves are typed placeholders. |

Two choices keep the binder small:

- A subquery's outer references are parameters, and their arguments are ordinary operands of the subquery's call. Grouping, merged
  `USING` columns and aggregates of an outer query then need no special case for subqueries.
- Every clause is bound over the input row first, and `Grouping` then replaces keys and aggregates in the bound expressions. `t.k` and
  `k` match without any comparison of syntax.

The binder switches over node kinds and refuses every other, so it is also the allowlist of the language.

## Checks

`StructureGenerator` found three faults in the first version of the binder, within 3,000 queries: an alias in `HAVING` hid a column
of the outer query; `ON` saw the tables before a comma; and an aggregate in an unused `WINDOW` did not make its query an aggregation.

After those fixes, 8 of the seeds from 0 to 22,999 differ. PostgreSQL refuses one query. In the other seven, two keys of grouping sets
are the same column of a subquery, or are equal by a join condition, and PostgreSQL then confuses them: a row whose key is NULL passes
`HAVING key <= 1`. DuckDB confirms Keelson's rows for all seven, four of them after rewriting or isolating the part that it cannot run, and for the two
of 12,000 further seeds that differ. Check a differing seed for this before changing the binder.

Planning 863 queries with the released front end and with this one compared output names, types, stream operator ids, and each keyword
as a column name. It found that outputs had lost the letter case of their declarations, that constant expressions were refused as frame
offsets, and that `cube` had become reserved. Operator ids differ for `FILTER`, `USING`, `PIVOT` and `UNPIVOT`, because the plans no longer
contain Calcite's `IS TRUE` and `COALESCE`.

## A bounded table in a stream job

The script must say that it means the rows at submission. A clause on the table reference, `FOR SYSTEM_TIME AS OF SUBMISSION`, was written
first. The job option `stream.snapshot-tables` replaced it, because the query then stays valid in other engines and `-D` can supply it.
