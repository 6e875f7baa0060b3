# The identity of stream state

## Problem
Three things identified state, and all were implicit:
- An operator id was a digest of serialized logical nodes.
- `StateDescriber` digested serialized physical nodes. A planner hint such as `sql_version`, or `a > b` in place of `b < a`, changed the digest. An unchanged script
  then ran its stored plan, and every edit was refused.
- Stores were numbered in opening order, and no checkpoint recorded a type. A wrong match read other columns without an error.

## Options
| Option | Result |
|---|---|
| Ids that the user assigns | SQL has no place for them, and they would not detect a changed aggregate. |
| Store the script, and plan both versions with the current planner | Shows what the user edited, but not whether the stored columns fit the new plan. |
| Match by position if the schemas are equal | `SUM(cents)` and `SUM(grams)` have equal schemas. Rejected. |
| Describe what each stored column means, from listed fields | Chosen. |

## Design
`StateDescriber` is the one implementation. It describes both plans at the resume, so its rules can change between releases.

- `CanonicalText` lists the fields that count. A list of ignored fields would break edits at each new hint. A list of counted fields could miss a new field that matters, so
  `CanonicalTextTest` fails until each new field is classified.
- `ExpressionNormalizer` applies the current `Simplifier` to both plans, and then gives comparisons, `NOT` and `IN` one form. Commutative operands are sorted by digest.
- The digests of conjuncts are added, so a rule may split or merge filters.
- A partial aggregation is described by its calls, not by the positions of its input columns.

New operators are named `aggregate`, `aggregate-2` and so on. `OperatorDigests` remains for chains of jobs that an earlier release started, because a digest id is the only evidence
about a job whose plan is lost. A plain name is never such evidence.

`StateSchema` is a second, independent check on the worker. It detects other types, stores and aggregate functions, but not other arguments of the same type.

## Limits
A rule that changes the stored columns or their order, or that replaces an operator, still changes the identity. The job then keeps its stored plan. Continuing it with the new plan
needs a projection of stored rows, for which the schema has the columns of each call.

The descriptions that 6661d097 stored have other digests. They were only needed without the plan's encryption key, and such a job is now matched by its operator ids.
