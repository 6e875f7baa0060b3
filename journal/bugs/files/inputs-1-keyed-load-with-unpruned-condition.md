# inputs-1: a keyed load takes its key without rows if its condition prunes no file

**Found by** an independent model tester of clients and connectors.

**Symptom.** A daily load with `WHERE file_name LIKE 'scans-2027-01-04%'` ran before that file's upload. It succeeded without rows or a warning, and its repetition did not run. The same happened if a cast or a subquery selected the partition.

**Cause.** `FileTableSource` counts the files that remain after pruning, which evaluates only comparisons of a column with literals.

**Fix.** For each use of a scan, `FileSelection` puts a file's partition and metadata values into the filters and projections above it, and folds them with the kernels. The load is refused if a condition is false or NULL for every file. A pattern also reports `.part` and `.download` files of the names that it selects as unfinished copies.

The value of a subquery or a join key exists only while the job runs. `RuntimeSelection` therefore applies each path's conditions on those columns to a relation of the files' values, and joins it with the same subqueries. A sink reads an assertion that one file of the table remains, so the job fails before its commit is decided. Conditions on data columns are omitted, so they can still give an empty result. The assertion uses only operators that e39a200f has.

Two simpler rules were rejected. Failing a load without rows refuses a legitimately empty result. Releasing the key of such a load misses aggregates and overwrites, and leaves a new directory or table that refuses the repetition.

A file of 0 bytes no longer counts as uploaded, like a directory without files. A JSON record that is not UTF-8 fails the job as a CSV record does.

**Open.** A partial upload under its final name looks like a complete file. The job does not check a value that depends on an inner join of further tables, because a second consumer would fix that join's order, possibly as a cross product. Nor does it check a join or an anti join, whose check refused ordinary loads and was withdrawn (selections-1 to selections-3), the optional side of an outer join, a recursive script, or more than 10,000 values.

**Cost.** A keyed load passes over its listing once more, and evaluates its conditions until a file matches. With an assertion, it also aggregates the values of the subquery, which gets a second consumer. A load whose empty file or lack of new files is expected needs `scan.on-missing-files`.

**Test.** `FileLoadTest.refusesKeyedLoadUntilAFileSatisfiesItsCondition`, `runsKeyedLoadWhoseConditionDependsOnRows`, `refusesKeyedLoadOfPatternBesideUnfinishedDownload`, `failsKeyedLoadUntilAFileSatisfiesAConditionAboveAnotherOperator`, `runsKeyedLoadWhoseJoinMissesNoUpload`, `refusesKeyedLoadWhoseFilesAreAllEmpty` and `failsInsteadOfDeadLetteringJsonThatMayHaveAnotherEncoding`. `runsKeyedLoadBeforeUploadOfPartitionThatTwoJoinsSelect` and `runsKeyedLoadBeforeUploadOfPartitionThatAJoinOfRowsSelects` show open parts.
