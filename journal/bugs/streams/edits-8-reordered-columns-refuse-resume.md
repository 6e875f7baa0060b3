# Reordered columns refused an unchanged script

**Found by.** An independent model tester of stream edits, resumes and watermarks.

**Symptom.** The resume was refused after a joined table without a column list had been rewritten in another column order.

**Cause.** A scan's digest covers that order.

**Fix.** The job keeps its plan for a retained table, and reads any other table with its former columns.

**Test.** `ResumedStreamTest.unchangedScriptRetainsTableWhoseColumnsAreReordered`.
