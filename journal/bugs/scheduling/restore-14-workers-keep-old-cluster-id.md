# No worker started after the loss of all masters' disks

**Found by** an independent model tester of backups and restores.

**How it showed.** With new credentials, each worker exited because its directory had another cluster id.

**Cause.** The procedure omitted the workers' directories and the stream jobs.

**Fix.** The procedure covers both, and the error names the directory to delete. The worker does not delete it by itself, because wrong
credentials would then erase its stored epoch.

**Test.** `WorkerNodeTest.namesTheRemedyForTheDirectoryOfAnotherCluster`.
