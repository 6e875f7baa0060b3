# Warnings from readers

## Problem

Readers rounded decimals, dropped nanoseconds and took some titles for headers, all without a message. Documented programs rely on the rounding, and a title
above words is byte for byte a plain table, so neither can be refused. Workers had no way to tell the user anything but an error.

## Options

| Option | Why not |
|---|---|
| A callback in every reader's signature | It would pass through the SPI, every connector and the column parsers, for a rare event |
| Counts of rounded values | Retried and speculative tasks would make them wrong, and each count would be a new log record |
| A warning from the schema alone | pandas and Spark store whole microseconds as nanoseconds, so nearly every job would warn |

A task binds a `ReaderWarnings` collector to its thread. A message names a column and no row, so the leader logs it once for any number of tasks, before it
decides the commit. The text parsers' fast paths already reject values with surplus digits, so only their slow path checks.

Durations of different units are found without reading every footer on the leader: the splits carry the units of three sampled files, and each task compares its own.

The scripts of readers-9 and texts-8 accept only the clean file's rows or a refusal, and those of readers-4, texts-4 and retest-7 accept no refusal.
`TextReaderWarningsTest` replaces them: a file with a generated title, or with sorted lines, gives the clean file's rows or a message.
Their JSON cases are in `TextVariantsTest.readsFileOfOtherEventsOrNamesTheDeclarationThatDoes`.
