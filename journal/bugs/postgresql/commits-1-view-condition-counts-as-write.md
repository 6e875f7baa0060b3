# An insert through a view counted as a write to the tables of its condition

Found by an independent model tester of the commit fixes, which had introduced it. No release has it. A script that appended
through a view, and replaced or then read a table that only the view's `WHERE` names, was refused.

**Cause.** A view's identities were those of all tables that it reads.

**Fix.** These two checks use the table that `EXPLAIN INSERT` names. A replacement through the view, and a view with an
`INSTEAD OF` trigger, still count for all tables. A check option counts like a foreign key.

**Test.** `PostgresCommitTest.insertThroughAViewDoesNotWriteTheTablesOfItsCondition`.
