# A job that only wrote two Delta tables was refused as their reader

Found by an independent model tester of the operator's procedures, while a stream job that writes them waited for a third sink.

**Cause.** As in admin-3, the planner's lookups in the sinks' logs counted as reads.

**Fix.** Such a lookup still records an overlapping publication, but beside a stalled one the table counts only once the script scans it.

**Test.** `ReadIsolationTest.deltaLogLookupsCountOnlyOnceTheirTablesAreScanned`.
