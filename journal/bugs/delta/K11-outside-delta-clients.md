# Spark's default S3 log store and slow outside readers

**Found by** the project's own documented limits.

**Symptom.** Spark can overwrite a committed version. An outside reader of a stream's table fails if it takes over 15 minutes.

**Cause.** That log store writes without `If-None-Match`. Delta has no protocol by which a reader announces itself.

**Fix.** None. No client can make S3 refuse another client's unconditional write; only the bucket's policy can. A stream job does notice the
lost version and stops. Any finite retention fails some reader, and Delta's 7 days would keep a copy of an upserted table for every commit.
That reader gets an error, not wrong rows, and `vacuum.retention` raises the limit.

**Test.** `DeltaConflictTest.stopsStreamWhoseCommitFileWasOverwritten` shows the detection.
