# lists-1: an upserting job cannot be resumed after a CHECK constraint on a column that it omits

**Found by** an independent model tester of the fix of markers-3.

**Symptom.** Another engine adds a constraint to the keyed sink of a running stream job, which then fails with unpublished rows. If the constraint reads a column that the `INSERT` omits, both the same script and one with that column are refused. The job resumes with exact rows once the constraint is dropped. e39a200f has the same fault.

**Cause.** The planner requires an upsert to write each column that a constraint reads, and `StreamAdmission.checkSinkColumns` requires the column list of the unpublished rows.

**Fix.** Open. The committer would have to evaluate the constraint on each merged row.

**Test.** `system-tests/known-issues/run lists-1`.
