# NaN inside a JSON array was a syntax error

**Found by** an independent model tester of file formats.

**Symptom.** Output of Python's `json.dumps` failed the job.

**Cause.** Only the top level knew these tokens.

**Fix.** The readers accept them at any depth. The SQL JSON functions stay strict.

**Test.** `TextVariantsTest.readsNestedNonFiniteNumbers`.
