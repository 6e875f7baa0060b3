# A malformed or misplaced variable stayed in its string

**Found by** an independent model tester of clients and guards, as a lead.

**Symptom.** `WHERE day = '${day:-2024-01-01}'` and `WHERE depot = '${env:DEPOT}'` matched no row, without an error. In `E'${path}'`, the value `C:\new` got a line break.

**Cause.** Only a well-formed `${key}` was recognized, and its value was inserted before the escapes were decoded.

**Fix.** A `${` before a name either gives exactly its value or is refused. Text such as `[${}]` names nothing and stays. A script that needs the refused text passes it with `-D` or
concatenates it. An unchanged stream script still resumes with its old meaning.

**Harmless leads.** The shell splits escape strings, `N'...'` and nested comments as the planner does, which a comparison of 50,000 random texts confirms. They differed only for a
`--` comment that ends with a carriage return alone. The JSON output prints a nested value as the documented text of its cast; `TO_JSON` is unambiguous, and the manual now says so.

**Test.** `ScriptPlannerTest.refusesVariableThatWouldNotGiveItsValue` and `keepsTextThatIsNoVariable`, `EnvironmentVariableTest`, `ShellScriptTest.splitsRandomTextAsThePlannerDoes`.
