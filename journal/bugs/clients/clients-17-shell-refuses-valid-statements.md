# The shell refused valid statements

**Found by.** An independent model tester of clients and guards.

**Symptom.** It refused statements without its `-D` variable, stream options, a second `SET` of an option, and `CREATE OR REPLACE TABLE`
without `AS`.

**Cause.** Each statement was sent with the whole session, and the planner refuses the parts of a script that have no effect.

**Fix.** The shell keeps options itself, and sends only the variables that a script uses. If the planner refuses an option of the other kind
of job, it submits again without those. `OR REPLACE` is sent only with the first `INSERT`.

**Test.** `ShellScriptTest.sendsOnlyTheVariablesAndOptionsThatThePlannerAccepts` and `replacesDeclaredTableOnlyWithItsFirstInsert`.
