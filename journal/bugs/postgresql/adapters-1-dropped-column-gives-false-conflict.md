# An edit that stopped writing a column got a false conflict

**Found by** an independent model tester of the fixes of connectors.

**Symptom.** The resume failed with `SINK_CONFLICT` if the job had declared the column as DATE for a `timestamp`, or as DOUBLE for a `numeric`.

**Cause.** The fix of handover-7 hashed that column with its inferred type.

**Fix.** The marker records which text each column has (linkage-10). For a marker of e39a200f, the commit tries both texts.

A renamed column is found by its number, which needs no further privilege. After `DROP COLUMN`, a role with only column privileges needs `SELECT (xmin)` or `sink.last-applied-commit`. Otherwise it can compute neither the checksum nor the age of the rows, so nothing shows that they are unchanged.

**Test.** `PostgresColumnChangeTest.verifiesDroppedColumnsThatHadNarrowerDeclaredTypes` and `verifiesAlteredTableWithColumnPrivileges`.
