# The 15-minute log of a stream's table hid a commit of Spark

**Found by** an independent model tester of tables, directories and storage, by reading the code.

**Symptom.** With a shortened retention, an `INSERT` of Spark 4.0 that outlasted it created version 24 while the log started at 1199. Its
row was not in the table. Spark reported a missing log file only afterwards.

**Cause.** Spark commits the version after the one that it has read, and assumes Delta's 30 days.

**Fix.** The default is one day, also for existing tables, whose stored 900 seconds now stand for that default. The log has 96 times as many
files. Thirty days would be 2.6 million files at one commit per second.

**Test.** `DeltaFileRetentionTest.keepsLogOfStreamTableForLongTransactionsOfOtherEngines`.
