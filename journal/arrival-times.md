# Watermarks follow arrival times

## Problem

One event of a fast clock closed the windows of the punctual events after it, if its time was in the past when it was read. `EventTimeOutliers` guessed which times were wrong from
a median, a tolerance and three timers. It had been repaired several times, and its result depended on the reading speed. A late event's error also did not say
that the default idle timeout had closed its window.

## Decision

The record timestamp, or the file's modification time, is evidence that does not depend on the reader. An event counts once that time has reached it.
Where arrival times say nothing, the user states how many events must confirm a time.

The options were compared by their failure cases. The cost per event was not measured.

| Question | Option | Result |
|---|---|---|
| An event that is ahead | Clamp it to the arrival time | One event of 2099 in a replay moves the watermark to today. |
| | Defer it | In a partition that lags by 10 minutes, it still makes events late once it is reached. |
| | Defer it, and discard it if a following event would become late | Chosen. Within 5 s of the arrival time nothing is discarded: S3 rounds to seconds, and a producer with a clock in 1970 would then stop the watermark. |
| The arrival time of a silent partition | Stays | An event that is 1 ms ahead never closes its window. |
| | Jumps to the worker's clock | A replay with original timestamps loses its protection at its first pause. |
| | Advances by the length of the silence | Chosen. With right timestamps it never passes that of the next record. The silence ends at the reader's last observation: the first version also counted the pause between two scans of a directory. |
| The default of `confirming-events` | 2 | One event no longer closes a window, which sparse inputs and existing jobs need. |
| | 1, but a Kafka backlog follows the 256th latest of every 16th event | Chosen. It only delays the watermark, and protects a replay with rare wrong times that is already in the topic. |

The reader finds the cause of a late event itself. If the effective watermark has passed a time before the partition's own watermark did, the partition was idle or unknown.
Otherwise one of its own events is the cause. Both are stored with the partition's pending times, so the leader is unchanged.

An outlier that 6661d097 had withheld in a checkpoint is dropped. That can keep a window open until the next event, but makes none late.

## What remains undecidable

A wrong time that precedes its arrival time looks like a gap. These scripts have such a time and no option, and the contract makes them wrong:

| Script or test | Needs | Replacement |
|---|---|---|
| `k7_punctual_events_become_late.py`, `wrong_time_in_past_closes_window.py`, `wrong_time_in_busy_partition.py`, `directory_outlier_is_never_discarded.py` | Original arrival times with the zone's skew, or `confirming-events` = 2 | `StreamSourceTest.keepsWindowOpenAfterAWrongTimeInThePast` |
| The tests of the median in `WatermarkTrackerTest`, such as `neverPassesRightTimesOfSeededReplays` | The same | `WatermarkModelTest`, the two `ignoresFastClockInReplay` tests, `advancesDuringBacklogWithoutFollowingRareWrongTimes` |

No default passes both the first script and its control: they differ only in the length of one jump, 30 minutes or 70 s, at equal arrival times.
With `confirming-events` = 2, its triggers `replay` and `west` pass. `reset` then has no late event either, but its window closes only after a second later event.
Under the defaults, `StreamSourceTest.appendsAWindowOnceAndNamesTheCauseIfAWrongTimeHasClosedIt` runs all three triggers of K7: the window is appended once, and the late event's dead letter names its cause.

### Independent check

A model that wrote neither the change nor its tests ran K7's three triggers at ca2e4f41, and read the replacements without running them.

The product follows the contract. In each trigger, the sink has one row of 1,000 cents and the dead letters have the other 5, so together they equal the input.
The reason names the event at offset 1, or the reset of the watermark. The window still lacks those 5 cents under the defaults.

The two tests of `StreamSourceTest` are as strict as the contract allows. One requires the punctual event in its window, given original arrival times or two confirming events.
The other requires the exact sink rows and exactly one dead letter with its cause. Only the second covers `reset`.
