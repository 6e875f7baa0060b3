# Late events kept windows open

**Found by.** An independent model tester of the stream fixes, before their release.

**Symptom.** No window closed while a producer with a clock at 1970 alternated with a right one.

**Cause.** Any next event could make a time an outlier.

**Fix.** A late event is ignored. Among the others, the [median](K7-punctual-events-become-late.md) decides, and a tie gives the later time.

**Test.** `WatermarkTrackerTest.followsEventsThatAlternateWithLateOnes`.
