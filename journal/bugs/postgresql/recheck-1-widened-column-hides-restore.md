# recheck-1: a changed column type disables the check for a restored upsert table

Found by an independent model tester of the fixes to stream state and commits. A table was reloaded from an older backup, and
`numeric(20, 2)` became `numeric(24, 2)`. The job continued, and a total of 1001 stayed 1.

**Cause.** The row sample hashed the text of the values, and was therefore ignored after any change of a column type.

**Fix.** `RowSampler` hashes a text that is equal for equal numbers, dates and strings of different types. Each of the first 64
columns has its own checksum, so an added column or a conversion to `jsonb` leaves the others checked. A conversion that changes
sampled values, such as a smaller scale, now stops the job until it is resumed with `sink.last-applied-commit`.

**Test.** `PostgresCommitTest.detectsOlderTotalsAcrossATypeChange`.
