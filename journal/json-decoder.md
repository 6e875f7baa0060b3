# One columnar JSON decoder

## Problem

On Nexmark's nested events, 6661d097 had half the events per CPU-second of Flink SQL, and JSON was 93% of q2. There were three decoders: one by member for flat
records of one shape, one by record for the others and for all files, and Jackson for nested values. The last made a `String` and a Java object per value, and
compiled a regular expression per integer.

**Roofline.** A nested event has about 380 bytes and 12 members. LZ4 and the socket read cost 150 to 200 ns, whatever the decoder does. Each value starts where the
previous one ends, which is a chain of about 15 cycles per member, and strings take about 10 instructions per 8 bytes. That estimates the scan at 100 ns.

## Design

Three passes cover a group of 96 records. The first validates the syntax and stores a 64-bit token per requested value; each member's prefix predicts the next.
It scans one member of all objects at a time, also inside a `ROW`, and finishes an object that deviates from the prediction by itself.
The second converts tokens one field at a time. The third copies the well-formed records to the columns. A `ROW`, `ARRAY` or `MAP` is a node whose components have
dense slots of their own, so a row that is mostly null costs nothing in the other records, and mixed event types need no list of shapes.

An unread field of a `ROW` is converted, but stored as NULL. Skipping the conversion would save about 3%, but whether a record is malformed would then depend on the plan.

| Option for unread fields | Result |
|---|---|
| Push field paths into the scan as flat columns | Not built. It changes stored plans and the identity of their state, and saves only the extraction: 3 to 5% of a query |
| A hint that the worker derives from its fragment, and a kernel that extracts one component | Chosen. No plan changes, and a reader may ignore the hint |

## Measurements

Nanoseconds per cached record, as the sixth fastest and the median of 500 passes. The versions alternated in one JVM with the worker's inlining options, on a loaded Xeon.
Rows with different letters are from different JVMs.

| Version | Billing, 3 of 9 members | Bid, 2 of 7 | Bid, all | Nested bid, all |
|---|---|---|---|---|
| a: 6661d097 | 106; 132 | 147; 183 | 278; 355 | About 12,000 in a job |
| a: by record, two masked words per prefix | 105; 127 | 115; 141 | 179; 246 | 260; 343 |
| a: three words per prefix. Kept | 110; 132 | 121; 150 | 182; 256 | 269; 356 |
| b: two masked words | 111; 160 | 124; 169 | | |
| b: the scan unrolled for the shape, as generated code would be. Not committed | 100; 137 | 104; 137 | | |

Short flat records did not get faster. Strings did, from a test with six operations per word instead of eleven, and from not validating UTF-8 twice.

The unrolled scan was expected to halve the time. It saved 15 to 19%, or about 5% of a job, which does not pay for a class generator and its compilation per shape.

Three words cost 4%. With two, the first name of over 12 characters took a branch that the compiler had pruned. The scan then ran unoptimized in all tasks for a
while, and took 57% of a short q3.

That benchmark was misleading. It repeated 3,000 to 6,000 records, whose branches the processor can learn, and the versions above scanned record by record.
In a billing job they cost 10 to 20%: the ratio of JSON to LZ4 samples rose from 1.25 to 1.71. Scanning by member brought it back to 1.25.
These are the sixth fastest and the median of 200 passes over 20,000 records:

| Version | Billing, 3 of 9 members | Bid, 2 of 7 | Bid, all | Nested bid, all |
|---|---|---|---|---|
| c: 6661d097 | 123; 179 | 168; 231 | 324; 438 | |
| c: by record | 142; 203 | 147; 200 | 239; 335 | 340; 483 |
| c: by member | 121; 186 | 136; 190 | 220; 313 | 308; 437 |
| d: 6661d097 | 117; 145 | 163; 192 | 317; 385 | |
| d: by member | 117; 152 | 130; 158 | 211; 269 | 300; 368 |
| d: by member, and milliseconds parsed from one word. Kept | 111; 144 | 127; 155 | 208; 257 | 288; 361 |

With the decoder alone, extracting fields took 7 to 21% of the nested queries, because each access decoded all fields of the `ROW`. `ComponentKernel` and the hint
reduced that to 3 to 4%; they were not measured separately.

## Regression on the billing records

The parity on the Xeon does not hold in a job on an EPYC machine, where the depot totals [lost about 6%](change-evaluators.md#billing-queries). These are async-profiler samples of the workers in the third and
fourth job of three alternating runs. Both versions decompress the same events, so the ratio to LZ4 removes most of the machine's noise.

| Samples | 6661d097 | b2e3a6c4 |
|---|---|---|
| Totals: all | 4,995; 5,218; 5,625 | 5,213; 6,242; 5,484 |
| JSON decoder | 1,681; 1,692; 1,837 | 1,937; 2,402; 2,044 |
| Its integer scan (`scanIntegers`, then `skipShortInteger`) | 553; 568; 641 | 654; 896; 787 |
| Its string scan | 637; 621; 620 | 378; 455; 390 |
| Its remainder | 491; 503; 576 | 905; 1,051; 867 |
| LZ4 | 1,255; 1,270; 1,364 | 1,245; 1,399; 1,284 |
| JSON to LZ4 | 1.34; 1.33; 1.35 | 1.56; 1.72; 1.59 |
| Deduplicated totals: JSON to LZ4 | 1.35; 1.42; 1.41 | 1.73; 1.84; 1.89 |

The decoder was a third of the totals, and costs 21% more relative to LZ4, which accounts for the whole loss. The two scans together cost the same as before. The increase is in the
remainder: record set-up, prefix checks, conversion and the copy to the columns. Inlining moves samples between these methods, so that division is less certain than the sum.

The scalar loops are unchanged. [Vectors](#scanning-with-vectors) replace them in a worker that has scanned 5 to 20 million members.

Two other methods are new in the profiles. `CpuProbe` had 1 to 5% of the samples in three of six. `ResponseLimit.tryAllocate` has under 2%, and `pollNetwork` lost about as much.

## Scanning with vectors

The scan was bound by its instruction count: about 45 per member, for three prefix words and the value. `VectorMemberScanner` gives each of 32 lanes a range of valid bytes, so one comparison verifies
the prefix and finds the value's end. `VectorWarmUp`, which did not exist at the [first prototype](stream-cpu.md#json), compiles the loops in the background for about 0.45 CPU-seconds.

These are nanoseconds per record, as the sixth fastest and the 101st of 300 alternating passes over 20,000 records, on a loaded Xeon. They include about 20 ns for copying each block.

| Vectors | Billing, 3 of 9 members: scalar | Vectors | Bid, 2 of 7: scalar | Vectors | Bid, all: scalar | Vectors |
|---|---|---|---|---|---|---|
| 256 bits. Kept | 125; 191 | 103; 154 | 163; 208 | 103; 149 | 296; 384 | 261; 320 |
| 256 bits with only AVX2 | 132; 176 | 97; 143 | 123; 187 | 84; 131 | 238; 401 | 204; 342 |
| 512 bits for strings | 164; 177 | 130; 142 | 111; 195 | 75; 138 | 265; 354 | 218; 297 |

In a profile of the first row, integers became 2.5 times as fast and strings 1.5 times. Wider vectors were expected to remove the mispredicted exit of the string loop, but showed no gain.
Timestamps now cache their month instead of their minute, which unordered events never repeat; that was not measured by itself. Converting scalars directly into their columns was not built,
because that copy had under 1% of a job's samples.

## Differences in classification

The comparison with Jackson on 330,000 random records found one, and reading the old code another. Both records were accepted and are now malformed:
an out-of-range number in a nested member that a repeated member replaces, and two names of a `MAP` that give one `DECIMAL` or `VARBINARY` key, which lost an entry.
Jackson's limits on the lengths of nested numbers and names no longer apply.
