# followup-2: an apostrophe after an inner comment hid SQL

**Found by** an independent model tester of the fixes to SQL.

**Symptom.** A `WHERE` between a nested comment with an apostrophe and a later comment was silently dropped.

**Cause.** The text after an inner comment was read as SQL, so that scripts of the releases, which do not nest comments, keep their meaning.

**Fix.** A comment whose end differs between that reading and standard nesting is refused. A glob such as `/*.csv` opens no inner comment.

**Test.** `QueryStructureTest.refusesNestedCommentWithAmbiguousEnd`, which fails without the fix.
