# An edit that added a column accepted every outside change

**Found by** an independent model tester of resumes and edits.

**Symptom.** After another client had deleted a row, the edited job continued without it, and without a warning.

**Cause.** With other columns, the checksum started again from the rows that it found.

**Fix.** The commit first verifies the former checksum. The marker has only a digest of the former names, so they are found among the subsets of the current columns, which keeps the marker's format.
A column that only the job has dropped is found among the table's other columns, and hashed with its inferred type.
The marker also stores the numbers of up to 64 columns, which find a renamed one. If the table itself has lost the column, the checksum cannot be computed. The commit then requires the same row count, and no row version that is newer than the last commit.

**Cost.** With such a table, an update of a column that the job does not write also needs `sink.last-applied-commit`. An outside update that precedes the last commit, and that the background scan has not found yet, stays undetected.
Only a checksum per column would show it, which multiplies the hashing of every commit, and was not built.

**Test.** `PostgresColumnChangeTest`. `findsUpdateBeforeTheLastCommitUnlessAColumnIsDropped` shows what remains.
