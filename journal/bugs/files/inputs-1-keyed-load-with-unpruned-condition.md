# inputs-1: a keyed load takes its key without rows if its condition prunes no file

**Found by** an independent model tester of clients and connectors.

**Symptom.** A daily load with `WHERE file_name LIKE 'scans-2027-01-04%'` ran before that file's upload. It succeeded without rows or a warning, and its repetition did not run. The same happened if a cast or a subquery selected the partition.

**Cause.** `FileTableSource` counts the files that remain after pruning, which evaluates only comparisons of a column with literals.

**Fix.** Open.

**Test.** `system-tests/known-issues/files/keyed_load_with_unpruned_condition.py`.
