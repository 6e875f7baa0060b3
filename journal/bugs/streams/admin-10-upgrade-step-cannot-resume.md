# Two upgrade steps could not be applied to a stream job

**Found by.** An independent model tester of the operator's procedures.

**Symptom.** A job that read a `double precision` as FLOAT, or a time of day as DATE, was refused with its unchanged script and with the documented declaration.

**Cause.** Readers no longer round such values. The state's description covered the column's declared type, so the declaration with a cast counted as another expression.

**Fix.** If a column's type differs from that in the previous plan, its cast to the former type counts as the former column. Any other use of it is still a change. The cast must be to REAL,
because a cast to FLOAT gives a DOUBLE.

**Test.** `ResumedStreamTest.retypedColumnContinuesStateOnceCastToFormerType`.
