# A resume accepted a WATERMARK on another column

**Found by.** An independent model tester of stream state.

**Symptom.** A delayed event replaced an expired total of 1000 by 5.

**Cause.** The resume checked only that the source had some time column.

**Fix.** The state description names the time column of each source, and another one is refused. The column of a job that an earlier release
submitted is unknown if its plan is unavailable.

**Test.** `ResumedStreamTest.refusesChangedSourceOperatorSinkKeyOrEventTime`.
