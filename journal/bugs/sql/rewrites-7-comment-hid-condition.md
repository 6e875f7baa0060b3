# rewrites-7: A comment with a glob hid the SQL after it

- **Found by:** an independent model tester of the planner's rewrites.
- **Symptom:** `/* match /*.csv */ WHERE id < 10/* sample */` was one comment.
- **Cause:** Nesting counted every `*/`, but only some `/*`.
- **Fix:** The text after an inner `*/` is read as SQL, so only a `*/` that would be a syntax error without nesting extends a comment.
- **Test:** `QueryStructureTest.givesExpectedRows`.
