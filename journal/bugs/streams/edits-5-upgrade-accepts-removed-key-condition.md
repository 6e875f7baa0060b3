# The removal of a HAVING on a computed key was accepted

**Found by.** An independent model tester of stream edits, resumes and watermarks.

**Symptom.** A job of 272d3c3b had a total of 1 instead of 1,001 after its first resume.

**Cause.** A key that is computed from a joined column did not equal the same expression in the table's filter.

**Fix.** A call now also stands for that call on its arguments' sources, up to 256 combinations.

**Test.** `ResumedStreamTest.refusesEditedConditionOnKeys`.
