# markers-3: the advised resume is refused after another engine adds a CHECK constraint

**Found by** an independent model tester of recent fixes.

**Symptom.** A stream job failed with "run or resume the job again" after its Delta sink had got a constraint. The resume was refused because the job had unpublished rows. e39a200f has the same fault.

**Cause.** `StreamAdmission.checkSinkColumns` compared `TableDefinition.row_checks`.

**Fix.** The comparison omits them. `RowConstraints` reads a staged file again if its `row_checks_hash` differs from that of the resumed job, and checks every row of an upsert. So a violating row is rejected as any other.

**Test.** `ResumedColumnsTest.checksUnpublishedRowsAgainstAddedConstraint`.
