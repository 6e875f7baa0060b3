# Fields with similar names returned each other's values

**Found by** an independent model tester of file formats.

**Symptom.** `T` gave the values of `t`, or was omitted.

**Cause.** The case-insensitive fallback could select a field that belongs to another column, and the first of equal names won.

**Fix.** Schemas keep such names apart, and a nested field never takes a member that another names exactly. A file with equal names, or with
only some of a table's similar columns, is refused.

**Test.** `ParquetSchemaTest.neverReadsColumnFromFieldOfAnother` and `TextVariantsTest.matchesEachNestedMemberToOneField`.
