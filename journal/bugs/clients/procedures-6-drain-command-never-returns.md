# `node drain` never returned if the worker died with the leader

**Found by** an independent model tester of the operator's procedures.

**How it showed.** The command printed nothing for 90 s.

**Cause.** A new leader does not list a worker that has not registered, and the command had no case for that.

**Fix.** The command fails once the worker has been unlisted for 35 s.

**Test.** `NodeCommandTest`.
