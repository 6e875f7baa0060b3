# An update left a stale row in a keyed sink

**Found by.** An independent model tester of stream state.

**Symptom.** A contract moved to another customer between two runs. A corrected parcel was then on both invoices.

**Cause.** A bounded table was retained only for operators with stores, although a keyed sink is state too.

**Fix.** A table is also retained if it decides the key or the existence of updated rows in a sink. A changed key expression is refused for
the same reason. Plain files are retained through [a copy](resume-4-changed-file-blocks-resume.md).

An edited `HAVING` had the same effect: the deletion of a sink row failed the new condition, so the row stayed. A new or changed condition after the last
stateful operator is now refused. Sending every deletion past the condition was rejected by reasoning: the condition may be what makes the key unique, and
another group's deletion would then remove a valid row. A condition that fails the job must remain correctable, so `stream.resume.allow-stale-rows` leaves that decision to the user.

An earlier release's checkpoint has no copy of a file. Its resume keeps the earlier files, and is refused if one has changed. 272d3c3b deleted its copy of such a PostgreSQL table when the job ended, and f316c2a
its plan. Nothing stored then differs between a changed table and an unchanged one, so the job reads the table again and the client warns. A refusal would stop every such job, and could only offer the same reload.

**Test.** `ResumedStreamTest.keyedSinkRetainsTableThatDecidesItsRows`, `refusesChangedFileOfCheckpointWithoutCopy`, `refusesConditionThatWouldLeaveStaleSinkRows` and `refusesChangedSourceOperatorSinkKeyOrEventTime`.

The reload of such a table has since come to need the acceptance `unrecorded-table-rows`: `PlannedResumeTest.readsTableWhoseEarlierRowsAreUnknownOnlyAfterAcceptance`.
