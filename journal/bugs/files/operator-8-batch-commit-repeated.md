# A recovered master log made a batch job append again

Found by an independent model tester of the operator's procedures. The table had 2,000 rows instead of 1,000.

**Cause.** The sweep deleted a PostgreSQL marker as soon as its job had ended.

**Fix.** The marker stays for 30 days, as in Delta, at the cost of two rows per job and table. A batch marker counts whatever its
digest is, because the second run stages other files. An output directory that a consumer has removed after the job's end has no
marker left, so the sweep first records the publication in the storage, also for 30 days (`PublicationRecords`).

**Test.** `PostgresSinkTest.keepsMarkerOfEndedBatchJobAndFencesEarlierLeader` and
`DirectoryTest.doesNotPublishAgainWhenARestoredLogRepeatsAnEndedJob`.
