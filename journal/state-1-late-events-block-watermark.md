# Late events kept windows open

**Found by.** An independent model tester of the stream fixes, before their release.

**Symptom.** No window closed while a producer with a clock at 1970 alternated with a right one.

**Cause.** Any next event could make a time an outlier.

**Fix.** A late event is ignored, and two outliers confirm each other. A fast clock that sends repeatedly is therefore trusted again.

**Test.** `WatermarkTrackerTest.followsEventsThatAlternateWithLateOnes`.
