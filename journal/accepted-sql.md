# Whatever SQL is accepted takes effect

## Problem

Five function bugs and a dropped `ORDER BY` were found by hand in a release whose 366 written function results and 2,000 generated expressions passed.
Both sets were lists that their authors had chosen, and nothing failed for a function, a type or an option that no list named.

## Functions

| Option | Outcome |
|---|---|
| More written results | Rejected: they repeat the implementer's belief. |
| Signatures from the registry's declarations | Rejected: operators and standard constructs declare none, and Calcite coerces more than it shows, such as `DATE LIKE BOOLEAN`. |
| Every tuple of the 26 types | Not built: 17,576 plans for each call of three arguments. |
| Each type in each position, all pairs for the binary operators, and the planner says what it accepts | Chosen. 66 s on four shared cores, Spark's start included. |

The first run had 957 mismatches. Most came from the test: the reference engine lacked an implicit conversion. Each conversion is now a property of a parameter,
and most intended differences are a reference expression that still computes the expected value. The rest are patterns, each under a quotation of the docs.

Beyond the known bugs, it found `FORMAT_STRING` printing a byte array's identity hash, silent replacement characters in `ENCODE`, `DECODE` and the text functions,
and differences in `HEX`, `SLICE`, `MONTHS_BETWEEN` and `PARSE_URL`. One sample per signature missed the known `ARRAY_SLICE` bug, and six found it. So each fix also has a written case,
and a release should run `-Dreference.samples=8` with a new seed (6 minutes). That run found two more small faults and about 15 more quirks of the references.

Date patterns: Spark refuses the week letters, but accepts `yyyy-mm-dd` and `HH:MM`. Keelson refuses those too, since a resemblance may cause an error.
Translating foreign patterns was rejected, because `DD` and `mm` are valid Java, and the choice would be a guess.

## ORDER BY in a write

Refusing the clause would break scripts that the docs allowed, so batch sinks obey it. Only a stream job and a Delta upsert that omits columns refuse it.
Keeping the sort was not enough:

- `part-s1-t10` sorts before `part-s1-t2`, so the numbers are padded.
- The shuffle by partition destroyed the order. The partition columns now lead the sort, which also keeps the file count at tasks plus partitions.
- A commit applies all inline writes before all manifests. Ordered tasks therefore always write manifests.
- Several `INSERT` statements become a union, which is sorted by the statement's index and then by each one's keys.

## Clauses and options

The tests take their lists from the product: the generated parser's tokens, the statement parser's keywords, the option registry, and the keys in each connector's
error for an unknown option. They found five constructs that were ignored or misread, such as `RLIKE ... ESCAPE 'i'`, whose escape became a flag.
A keyword needs only one case, so a new use of an old keyword is not detected. An option whose effect needs a fault names the test that sets it, and only that reference is checked.
