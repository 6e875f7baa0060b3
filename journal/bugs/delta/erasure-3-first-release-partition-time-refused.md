# erasure-3: a table of f316c2a needed the option for partition times

**Found by** an independent model tester of recent Delta fixes.

**Symptom.** Release f316c2a had partitioned a table by an instant and by a string with the same time in ISO 8601. A query without `partition.on-missing-time-zone` was refused.

**Cause.** `ZonelessPartitionTimes` searched the whole path for the ISO form of the time, which marks a copy by a later release, and found the string's directory.

**Fix.** A file is of f316c2a if its directories and its log entry have the same texts, each equally often.

**Test.** `DeltaPartitionTimeTest.recognizesFileOfFirstReleaseBesideOtherPartitionText`.
