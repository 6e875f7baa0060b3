# A worker with replaced certificates logged nothing

**Found by** an independent model tester of backups and restores.

**How it showed.** The worker never registered, and no log named a cause.

**Cause.** It logged only the refusals of Keelson's own handshake.

**Fix.** It logs TLS errors too, and any other connection error once no leader has replied for 10 s.

**Test.** `LeaderFinderTest`.
