# A starting node of a local cluster was reported as exited

**Found by** a model's run of the soak test, whose master faults ended with that error after 27 minutes and left the leader dead.

**Symptom.** `cluster start` or `cluster restart` failed with "exited", although the node was running. It happened once in 129 faults, and in no release.

**Cause.** The check for a copied cluster followed `/proc/PID/cwd` three times. A starting JVM briefly changes its working directory, so the comparisons could see
different directories, and took the node for one of another cluster. That was inferred from the code; the test reproduces the race.

**Fix.** The link is read once.

**Test.** `NodeProcessTest.findsNodeWhileItsWorkingDirectoryChanges`.
