# An outdated marker copy makes a resumed job repeat a commit

**Found by** an independent model tester of client histories.

**Symptom.** After a resume with an expired marker, the topic had the ids 1, 2, 3, 3, 4.

**Cause.** A predecessor's sweep copied the marker of the running job. The resume restored that copy without a look at the intents.

**Fix.** A copy counts only if no intent is higher, and a verification never writes the stream's marker.

**Test.** `KafkaCommitFaultTest.ignoresMarkerCopyThatPrecedesTheLastCommit`.
