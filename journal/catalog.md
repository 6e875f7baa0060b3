# The catalog in the replicated log

## Problem

Every script repeated every table definition, and no client could list tables. A name must appear in the same decision as its rows, survive failovers, and hold no secret in the log, for 100,000 tables.

## Decisions

Only the chosen options were built.

| Question | Choice | Alternative, and why not |
|---|---|---|
| When DDL takes effect | A script is planned against an immutable snapshot. Its submission record validates the versions that it read and locks the names that it changes; the record that makes the job `SUCCEEDED` applies the changes | One record per statement leaves a name behind a failed `CREATE TABLE AS`. Validation at the commit fails a job after hours of work |
| Stream scripts | Applied at the submission | They have no last commit |
| Columns of a Delta table | Only in its log. The entry keeps the clauses that differ, and `ColumnChanges` applies `ALTER TABLE` to them | A copy goes stale when Spark alters the table. The cost is one log read per described table |
| An empty managed table | Written to the storage at its first use | A write per `CREATE` needs a worker or storage requests on the leader, and cleanup after a failure |
| Directory of a managed table | The name and a random id, never reused | With the name alone, a rename moves data and a new table meets the files of a dropped one |
| Memory | Sorted arrays of entries with serialized definitions | Parsed definitions take several times the heap |
| A transaction above the record limit | Logged in parts before its submission | A blob would make followers depend on the storage to apply the log |
| Secrets | The options that a connector does not declare public, and the text of views, are encrypted; the leader encrypts them again after a key rotation | Refusing literal passwords does not cover a literal in a view |
| DDL and small metadata queries | Computed while planning, and logged with their result in one record | A client's metadata calls would wait for slots |
| Export | A base file and a file of the changes since | A full export per change rewrites megabytes each second |

A stored view has its SQL text, dialect and default schema, not a plan, so it follows its tables and needs no migration.

## Evidence

`CatalogModelTest` compares random DDL with DuckDB. `CatalogClusterTest` races `CREATE TABLE AS` through leader kills, and imports the export into a new cluster.
The times at 100,000 tables are in [performance](../docs/performance.md#tables-and-the-catalog).
With masters of 1 GiB, the planning memory limit refused a further script of 10,000 `CREATE TABLE` statements at 80,000 tables.
