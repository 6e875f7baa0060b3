# inputs-1: a keyed load takes its key without rows if its condition prunes no file

**Found by** an independent model tester of clients and connectors.

**Symptom.** A daily load with `WHERE file_name LIKE 'scans-2027-01-04%'` ran before that file's upload. It succeeded without rows or a warning, and its repetition did not run. The same happened if a cast or a subquery selected the partition.

**Cause.** `FileTableSource` counts the files that remain after pruning, which evaluates only comparisons of a column with literals.

**Fix.** For each use of a scan, `FileSelection` puts a file's partition and metadata values into the filters and projections above it, and folds them with the kernels. The load is refused if a condition is false or NULL for every file. A pattern also reports `.part` and `.download` files of the names that it selects as unfinished copies.

**Open.** The value of a subquery or a join key exists only while the job runs, and refusing all such loads would refuse every join on a partition column.
An empty file may be an upload that has just begun, but is also the complete output for a day without rows. A JSON record that is not UTF-8 remains a dead letter, because one such record does not show the file's encoding.

**Cost.** A keyed load passes over its listing once more, and evaluates its conditions until a file matches.

**Test.** `FileLoadTest.refusesKeyedLoadUntilAFileSatisfiesItsCondition`, `runsKeyedLoadWhoseConditionDependsOnRows` and `refusesKeyedLoadOfPatternBesideUnfinishedDownload`. `runsKeyedLoadBeforeUploadOfPartitionThatASubquerySelects` shows the open part.
