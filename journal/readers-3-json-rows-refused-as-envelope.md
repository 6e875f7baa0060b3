# JSON rows with the declared columns were refused as an envelope

**Found by** an independent model tester of file readers.

**Symptom.** A table was refused if its columns first appeared after 1 MiB or in an unsampled file, and other values nested their names.

**Cause.** The check took the first MiB of 32 files for proof.

**Fix.** Before a refusal, it searches 256 MiB in up to 1,024 files. The bug remains beyond that, because an unbounded search would
read a whole table during planning. Removing the check would return NULLs for envelopes again.

**Test.** `TextVariantsTest.readsJsonColumnAfterFirstMebibyteOfNestedNames` and `readsJsonColumnOfFileOutsideFirstSample`.
`ordinary_text_file_is_refused.py` shows the remainder.
