# erasure-4: the change data feed stored a partition time without a zone as UTC

**Found by** the model that fixed erasure-1, in a search for the same mistake.

**Symptom.** A `DELETE` or an upsert removed a row of another engine's file, whose partition time had no zone. The log entry of the change file had that time in UTC, which is another instant if the writer used another zone.

**Cause.** Only the copies of the remaining rows kept the text of the partition values.

**Fix.** The removed rows of such a file get change files of their own, with that text.

**Test.** `DeltaFeatureTest.changeDataKeepsPartitionTimeWithoutZone`.
