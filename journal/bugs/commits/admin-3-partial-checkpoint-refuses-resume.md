# A stream job that had ended between two sinks could not be resumed

Found by an independent model tester of the operator's procedures. The refusal of record-7 also met the resume that it advises.

**Cause.** Planning reads the log of each Delta sink, and every storage lookup counted as a read of the table.

**Fix.** That refusal counts only the tables that the script scans.

**Test.** `PartialCommitTest.resumeMayReadTheSchemasOfAPartlyPublishedCheckpointsTables`.
