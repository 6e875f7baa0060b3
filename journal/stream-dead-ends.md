# Output expressions after the buffer, and reads during a sink's outage

Both faults were found by following the manual on a local cluster with Kafka, PostgreSQL and MinIO.

## A failing output expression could not be corrected

A job appended `10 / SUM(x)` per window, and one sum was 0. The job failed before the window was complete, and a resume with
`NULLIF` was refused. So was a resume that widened a declared `VARCHAR(3)`. The buffer of rows that are not yet final stored
projected rows, so its id covered every output expression.

| Option | Result |
|---|---|
| Omit the expressions from the id | Wrong: the retraction of a row would no longer match the stored row |
| Move only the column constraints after the buffer | Leaves every other failing expression a dead end |
| Buffer the rows before all trailing projections and filters | Chosen. The buffer also holds the rows that `HAVING` drops; that cost was not measured |

A checkpoint of f316c2a keeps the earlier form, because its rows cannot be converted. Expressions below a `UNION ALL` still precede the buffer.

## One sink's outage made the job's other tables unreadable

With PostgreSQL down, a query of the same stream job's Delta table waited 20 s and was refused, for as long as the outage lasted.
A reader of one table cannot see a part of a commit, so it need not wait. The planner does not know at its first read whether a second
table follows, though, and a session that reads two during a publication is planned again. Never waiting would make that the
common case beside a busy stream. The first read therefore still waits, but only until the publication is 5 s old.
