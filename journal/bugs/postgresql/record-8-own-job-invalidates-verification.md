# Another job invalidated a verified commit through a foreign key

Found by an independent model tester who checked recorded requests against the promises. The first job stayed `COMMITTING` with
one of two tables changed.

**Cause.** The commit queue reserved only the tables that a job writes.

**Fix.** A submission stores the tables that its sinks reference. A batch commit to several tables excludes the commits at the
other end of those foreign keys, in both directions. A key that is added after the submission, or a table that only a trigger
reads, is not known.

The keys include those of partitions and of the tables under a view (`PostgresCommitTest.viewReferencesTheTablesOfItsBaseTablesForeignKeys`).

**Test.** `PartialCommitTest.verifiedCommitBlocksTheWritersAtTheOtherEndOfAForeignKey`.
