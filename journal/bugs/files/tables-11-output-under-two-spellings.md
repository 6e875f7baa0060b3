# One output under two spellings lost an INSERT

Found by an independent model tester of file and Delta tables. A job succeeded with the rows of only one of its two statements.

**Cause.** Paths had no canonical identity, so the second sink took the first one's marker for its own.

**Fix.** A path's canonical identity has its symbolic links resolved, and such a script is refused. So is one with a table inside
its own output directory. `MountTable` translates a path below a bind mount of the leader's machine to the widest mount of its
file system.

**Test.** `SinkProfilesTest.refusesOverlappingSinks` and `MountTableTest`.
