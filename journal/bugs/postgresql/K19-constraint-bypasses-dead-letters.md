# A declared constraint bypassed the dead-letter table

**Found by.** It was a documented limit. An independent model tester of the billing job reproduced it.

**Symptom.** A value above a declared length for Delta or Kafka, or NULL for a Kafka `NOT NULL` column, failed the job.

**Cause.** The plan checked these constraints before the sink.

**Fix.** The writers mark violations and the committers reject those rows, so the dead-letter table and `stream.rejected-rows` apply. A
running job gets the fix at its next resume.

**Test.** `StreamSqlTest.deadLettersRowsThatViolateDeclaredConstraints`.
