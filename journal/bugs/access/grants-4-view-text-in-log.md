# The master log had the text of a view once a client had read it

**Found by.** An independent model tester of named users and grants.

**Symptom.** After `SHOW CREATE VIEW`, the log's segment had the view's literals.

**Cause.** Results were stored without encryption.

**Fix.** Computed results, batch commits and scheduler decisions are encrypted, in the form that e39a200f already reads. Cost: a result is unreadable once its key is lost.

Stream checkpoints, which can hold cell values, are encrypted once protocol version 7 is active: e39a200f drops a blob's flags when it archives one. A resume must work without the old `encryption.key`, so they have a derived key, of which the storage has a copy.
The storage holds the state files in plain text anyway. Keeping all checkpoints there instead would cost a write per checkpoint, and stall small jobs during its outage.

**Test.** `EndpointAccessTest.storesNoViewTextThatAClientHasRead`, `NamedUserTest.storesNoCellValueOfAStreamJobInTheMastersLog` and `StoredFormatTest`.
