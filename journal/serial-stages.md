# The serial stages of a large job

## Problem

On [598 workers](night-run-at-scale.md), the stages from `lane_days` to `shipment_facts` took 12.3 s for 3.1 s of tasks per worker, and the scan 41.5 s where the store needs 31.
A shuffle costs each worker about 0.5 s for its 600 requests, however few rows it has. So the number of shuffles in sequence, and of their tasks, matters more than their bytes.

## Changes

The effects follow from the plans and the simulator. They were not timed one by one on separate machines.

| Change | Effect on the nightly job |
|---|---|
| The stage that stores a dense aggregate also divides it by [join page](join-pages.md) (`PageRouting`). It predicts the encoding from the key bounds of its input; a wrong prediction costs one unread exchange. | One stage less before the broadcast of `lane_days` |
| An aggregation no longer takes its shuffle keys from the operators above a join whose smaller input it is. | `lane_days` is hashed by all three keys, instead of by two skewed ones. |
| A table is shuffled while the other input of its join is still blocked, also without a configured partition count. | `shipments` fills idle slots. |
| A shuffle with under a twelfth of the rows of the job's largest table merges its configured partitions. | Tiny stages have a few tasks instead of 2,000. |
| A scan task that reads ahead is not moved, and gets no early backup while over 2% of the workers wait for the store. | A congested store does not send the same file twice. |

Partitioning the partial aggregate by page, so that one stage merges and encodes, would save another stage. It was not built, because the pages are only known to pay once that shuffle's key bounds are measured.
