# Inferred filters and quadratic subqueries

Five plan shapes did far more work than their results need. The rewrites apply to batch jobs only, because the form of a stream
job's operators determines its stored state.

| Shape | Before | Now |
|---|---|---|
| A view with several readers, each with its own filter | Only the conjuncts common to all readers entered the view | Per column that all readers restrict, the disjunction of their restrictions enters too |
| `x > ALL (...)` and the other inequalities | Each distinct `x` met every candidate | `x` meets the least and the greatest candidate |
| `(a, b) NOT IN (...)` | The same | A hash join, and nested loops only for rows with a NULL |
| A filter above `EXCEPT` or `INTERSECT` | Reached the first input only, so a join condition in it left a cross join in the second | Reaches both |
| A scalar subquery that is no aggregate | Its check for a second row fixed the join above all others | The check comes first, and the join can be reordered |

The disjunction of the readers' whole filters would drop more rows, but it reads several columns and so stops at the first join or aggregation.

A wrong guess: the first two `EXCEPT` queries that were tried, and a filter on a scalar aggregate above three joins, already had good plans.
Rows with NULLs still make a `NOT IN` of several columns quadratic. One hash join per pattern of NULLs would remove that, at up to 3^n joins for n columns.
