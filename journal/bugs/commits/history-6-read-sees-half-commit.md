# A query saw half of a commit through a parent directory or a link

Found by an independent model tester who checked client histories against the promises. Debits and credits summed to -100 instead
of 0.

**Cause.** `ReadIsolation` matched only URIs that were textually at or below a sink's path.

**Fix.** It and the commit queue use canonical identities and `TableIdentities.haveOverlap`, which also matches parents. Each
lookup during planning resolves its path. A listing also reads the targets of the links and mount points below it,
which costs the planner a second traversal of each local input directory.

**Test.** `SinkProfilesTest.isolatesReadsThroughAParentDirectoryOrALink` and `ObservedObjectStoreTest`.
