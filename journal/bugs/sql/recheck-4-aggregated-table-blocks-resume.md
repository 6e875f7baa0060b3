# A changed file blocked the resume of an aggregation over its join

**Found by.** An independent model tester of the first fix of resume-4.

**Symptom.** `totals JOIN depots ... GROUP BY name` failed or was refused with every value of `stream.resume.reload-tables`, after the file had gained a row.

**Cause.** The aggregation needs the earlier rows for its retractions, and nothing had kept them.

**Fix.** Checkpoints [include a copy of the rows](../streams/resume-4-changed-file-blocks-resume.md).

**Test.** `StreamCorrectionTest.restoresRowsOfJoinedFileThatHasChanged`.
