# A CSV table could not be read with the declaration that wrote it

**Found by** an independent model tester of the SQL and file fixes.

**Symptom.** A NULL in the only column, or 1.125 with semicolons, gave an error that asked for an option.

**Cause.** The fixes of formats-9 and formats-2 also applied to Keelson's own files.

**Fix.** The name of a task's output file, whose form is the same in all releases, settles both questions, and that of a record of only
delimiters. A renamed file still needs the option.

**Test.** `TextVariantsTest.readsOwnOutputWithoutFurtherOptions`.
