# The shell committed a repeated INSERT twice

**Found by** an independent model tester of the operator's tools and clients.

**Symptom.** After an unknown outcome, the user defined a view and entered the INSERT again, as advised.

**Cause.** The shell recognized a retry by its whole request, which includes all definitions and options.

**Fix.** While a write is unresolved, the shell runs only queries and that same statement, for which it sends the stored request. Only a terminal status or a planning error resolves it.
Resolving it automatically was rejected, because a later equal statement could then be a retry or a new write. The cost: a user who abandons the write needs a new shell.

**Test.** `SqlShellTest`.
