# Resuming a stream job across versions

**Problem.** An operator's id is a digest of its planned expressions, and it also covered the splits of a joined table. An unchanged script was
refused after a PostgreSQL join, whose splits name a new copy each time. Any change to the planning of a cast would have refused it too.

| Option for identity | Outcome |
|---|---|
| Digest normalized expressions | Each planner change needs a new normalization, and equal ids would hide a changed DECIMAL scale. |
| Digest only types and source columns | It accepts a changed window size. |
| Match by position and run the new plan | A corrected comparison would retract rows that the old one never inserted. |
| Keep the plan of an ended job, and run it if the script is unchanged but the ids differ | Chosen. Running jobs already need old plans to stay executable, and nothing has to be proved about the new plan. |

The first release cleared the plan of an ended job. For those checkpoints only, the request digest shows that the script is unchanged, and
operators are matched by kind and position. State files have no types, so `ChangedTypeRules` refuses the match where a numeric type rule has changed. A string
literal beside a number used to make a VARCHAR and is converted before the plan exists, so the planner records it. The check cannot see a change of the stored columns
themselves. Comparing both versions' plans for the fixture's queries found two, `COUNT(1) OVER` and `COUNT` of a non-null value, which are again planned as before.

| Option for a table that is joined with updated rows | Outcome |
|---|---|
| Drop the splits from the id, and read the current rows | A retraction then subtracts another amount than was added. |
| Store the joined values with each row | Exact, and new rates would apply to new events, but the join gets as much state as its input. Not built. |
| Take over the predecessor's splits and keep their files | Chosen. It costs nothing while the job runs. New rates need an explicit option. |

**The fixture.** Plans hold absolute URIs and file versions, and are encrypted, so a local directory cannot be moved. The fixture uses S3, whose URIs name no
server and whose versions are content digests. As a ZIP file it had 922 kB; compressing its many small files together gave 628 kB, and further queries have brought it to 1.1 MB. It has no Kafka source, because
a new broker cannot create a topic with a given id.

**Corrupt local state.** A damaged copy was deleted when a read found it, one file per restart, and the tenth restart failed the job. Now the first one discards all
of the job's copies on that worker. Verifying every copy at each restore would have made recovery read all state. A copy could also be damaged before its upload, so an
upload now completes only after the file's checksums have been verified.

**The fixture hid the match by position.** Its jobs stopped after the last snapshot, so the new version replayed the stops and kept their plans.
That is why the test passed with a wrong layout for `COUNT(1) OVER`. The generator now forces a snapshot. Resuming 29 further queries in that way
found two silently wrong results, both from `COALESCE(n, '0')` (15 distinct values instead of 9), and three `CORRUPT_DATA` failures where the first
release had merged a `COUNT` with `COUNT(*)`. The former are now refused and the latter merged. `COUNT` of other functions of a non-null value,
beside `COUNT(*)`, can still fail in that way.
