# functions-24: An output was matched with another expression in grouping sets

- **Found by:** an independent model tester of functions, casts and name binding.
- **Symptom:** `paid < billed` was NULL in the set of its columns, beside the key `billed > paid`. Of two equal constants,
  both were NULL in a total.
- **Cause:** Expressions were compared after Calcite had expanded and normalized them.
- **Fix:** If an output can be computed from other keys, it matches a key only with the same written operands. A constant
  output has a tag that only its alias and ordinal share. Two keys with different written operands are two keys.
- **Test:** `QueryStructureTest`, the GROUPING SETS queries.
