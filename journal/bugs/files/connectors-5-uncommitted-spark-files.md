# Uncommitted files of a Spark stream were read

**Found by** an independent model tester of clients and connectors.

**Symptom.** Rows counted twice after the Spark query had been killed and restarted.

**Cause.** Listings ignored `_spark_metadata`.

**Fix.** Batch and monitored listings keep only the files that this log names.

**Test.** `TextVariantsTest.readsOnlyFilesThatSparkStreamHasCommitted`.
