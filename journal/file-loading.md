# Patterns, malformed records, load keys and single files

A nightly load failed on one bad value, could not select files by name, and doubled its rows when a scheduler repeated it. Only the chosen options were built.

## Malformed records

A batch scan has one output, and its tasks are retried, speculated, pruned at run time and ended by a `LIMIT`. A table can have several scans with different columns.
A second output of the scan would report a record zero or several times, and `COUNT(*)` would disagree with `SUM(x)` about which rows exist.

Instead every scan parses all columns and drops the malformed records, and one further scan per table emits only those. It is an ordinary input of an ordinary sink, so the scheduler and the commit are unchanged.
Its splits are those that the conditions of any other scan select. The cost is a second parse; see [performance](../docs/performance.md#tables-and-the-catalog).

A misplaced quote still fails the job. Guessing the end of that record could load the lines of a quoted value as rows.

## Load keys

A Delta `txn` action covers one table, and only Delta. The key is in the master log instead, and moves to the archive of request ids when its job leaves the history.

The first design derived request ids from the key, one per attempt. A client's retry after a lost response could then have created a second job, against P5.
A separate index leaves request ids as they are. A repeated load gets an empty job with a warning, so the client needs no new response, also after the first job has expired.

## Patterns

A pattern that reaches into a Delta table would read superseded files, so the listing also visits the metadata directories beside the matches.
Treating a pattern as its whole directory in the check of stale reads would refuse scripts that write beside their input; `Connector.excludesIdentity` narrows it.

## One file

The output stays a directory, because its rename is the fenced commit. One task sorts and writes. Concatenating the parts of a parallel sort would be faster for text, but does not work for Parquet.
