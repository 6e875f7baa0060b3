# An output path that was a symbolic link left a job half published

Found by an independent model tester of file and Delta tables. The rename was retried without end with "Not a directory".

**Cause.** The verification followed the link, and the rename did not.

**Fix.** A symbolic link, dangling or not, and a mount point are refused at submission and before the decision. The verification
also tries the links that the publication needs.

**Test.** `DirectoryTest.refusesASymbolicLinkBeforeTheDecision`. The mount point has no test.
