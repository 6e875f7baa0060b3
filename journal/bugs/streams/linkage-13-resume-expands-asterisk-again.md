# linkage-13: a resume expands `*` to other columns

**Found by** an independent model tester of schema changes.

**Symptom.** After a column of a joined table had moved, the resume of an unchanged script exchanged the origin and the destination of `r.*`. An added column refused the resume.

**Cause.** A table without declared columns got its current ones, and an output expression may change in a resume.

**Fix.** `ResumedColumns.bindInput` declares the columns of the resumed plan, by name and with their current types. The new plan records them for the next resume. A read of a [fixed version](resumes-6-resume-takes-columns-of-older-version.md) has the columns of that version. Without a readable plan, the current columns apply.

**Test.** `ResumedColumnsTest.expandsAsteriskToFormerColumnsOfInput`.
