# `INSERT OVERWRITE` deleted all partitions of a PostgreSQL table

Found by an independent model tester of the Kafka and PostgreSQL connectors. Overwriting one day removed the rows of another.

**Cause.** The committer treated an overwrite as a replacement.

**Fix.** The statement is refused for a partitioned table, and the error names the two explicit forms. Replacing only the written
partitions would have silently changed the result of scripts that rely on the full replacement, and is meaningless for hash
partitions.

**Test.** `PostgresCommitTest.refusesToOverwriteAllPartitions`.
