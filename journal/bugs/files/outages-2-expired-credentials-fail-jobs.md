# Expired S3 credentials failed jobs after two attempts

**Found by** an independent model tester of the operator's procedures, as a lead from reading.

**How it showed.** `ExpiredToken` was `ACCESS_DENIED`, a data error, so two attempts within milliseconds ended a batch or stream job. For a HEAD request it was `INVALID_ARGUMENT`.

**Cause.** The classification did not distinguish a missing permission from credentials that need a renewal. A node also never read its profile again.

**Fix.** `S3CredentialMonitor` reports an expired token as an outage, and so it does rejected keys that the server has accepted from this node before. A refused HEAD is followed by a
GET, whose response names the error. A profile is read again when its files change. Keys that were never accepted, and `AccessDenied`, still fail at once.

**Test.** `S3ServerFaultsTest.classifiesErrorAfterCredentialsWereAccepted`.
