# Stopping a copy of a local cluster stopped the original

**Found by.** An independent model tester of backup and restore.

**Symptom.** `cluster start` for the copy started nothing, and `cluster stop` ended the nodes of the original.

**Cause.** A pid file identified a process, but not its cluster.

**Fix.** A process must also have its working directory in the cluster's directory. Starts and client commands refuse a copy of a running
cluster, and a start checks the masters' ports before it launches a worker. The first version took any other working directory for another cluster's. A JVM briefly
changes its directory while it starts, so one full test run reported a live master as exited. The other directory must now have the node's pid file.

**Test.** `CommandLineTest.commandsForCopyOfClusterLeaveOriginalRunning`; `NodeProcessTest`.
