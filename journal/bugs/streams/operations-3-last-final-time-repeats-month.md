# The upgrade step appended a month again

**Found by.** An independent model tester of the stream fixes, before their release.

**Symptom.** A resume with the end of April as `stream.resume.last-final-time` repeated April's rows.

**Cause.** The option was compared with the internal final time, which gives every month 31 days. Sessions and interval joins also add to it.

**Fix.** If the value lies between a suspect row's own time and its final time, the job fails and names the two exact values. Stored plans do not record the true end.

**Test.** `FinalRowRepairTest.failsIfRowBecameFinalAfterEndOfItsWindow`.
