# TPC-H and TPC-DS against DuckDB

## Problem

On 32 cores, Keelson ran TPC-H at 0.55 and TPC-DS at 0.64 times DuckDB's speed. On 4 cores TPC-DS was already level, so most of the gap
is time that more cores do not shorten. `EXPLAIN ANALYZE` and the stage timeline of every query showed three kinds:

| Cost | Size |
|---|---|
| Submission | About 30 ms in TPC-DS, and 65 ms in TPC-H, whose plans list 1,500 splits per scan of `lineitem` |
| Each plan step | 2 ms to plan and 5 ms to log on a warm leader; up to 10 and 30 ms with many splits. TPC-DS had 8 stages per query. |
| Shared join tables | One task builds a table while the worker's other slots wait: an estimated 70 to 250 ms for 1 to 4 million rows |

Scans were 62% of TPC-DS's task time, joins 18% and aggregations 10%. `parquet.md` and `scan-filters.md` have the changes to scans.

## Changes

These were not timed one by one. Each row names the evidence from the plans; the next section has their joint effect.

| Change | Evidence |
|---|---|
| A partial aggregation runs before grouping sets, and before joins that look up two or more string keys | TPC-DS 22 shuffled 106M rows, and now 3M to 13M. Query 11 gathers seven strings for 1M rows instead of 25M. |
| Each worker computes a tiny join input itself | Query 42 has two stages instead of four. |
| A selective inner join precedes a left join, and a left join whose padded rows a later key rejects becomes inner | Queries 78 and 93 shuffled all of `store_sales`. |
| Splits are interleaved below a selective broadcast join | In query 39, one task had 289 of the scan's 508 ms, because the remaining dates were consecutive. |
| A filter on a calendar is assumed to select dates that occur | 20% of the sales were estimated as 1%, stored, and then shuffled. |
| An exchanged row counts as four toward the limit of one task | Single tasks took 50 to 135 ms. |
| Runtime filters pass through unions; string expressions move into the smaller join input; a sort that proves small skips its range stage | Query 5 shuffled all of `web_sales`; `SUBSTR` was a quarter of query 23; TPC-H 15 divided one row into ranges. |

Two wrong guesses were corrected. Counting shuffles in the greedy choice of the next join postponed the selective join of TPC-H 10, which then
took 1.57 s; now they count only when whole orders are compared, and in a second, star-shaped order. A key filter was assumed to cost a third of a
join table, but with 4.4 million keys its build took about as long as the shuffle that it saved.

## Rejected: running a step while it is logged

"Run a plan step while it is being logged" put the leader's epoch into each stage's key, so that a new leader discarded the outputs of a step that was
lost. It passed the simulations, and the usual gap between dependent stages fell from 8 to 20 ms to 3 to 10 ms, on different machines. But a failover
could then rerun finished tasks, and workers would act on a choice that the log had not fenced. "Log a plan step before it runs again" removed it.

## Measurements

On one idle 8-core machine, with 2 workers of 4 slots, commit 10b6628f and these changes alternated three times. The figures are geometric means in
milliseconds of each query's faster of two runs. The later build also has other changes to joins and aggregations, and only the earlier one had AOT caches.

| | Before | After | Task time before | Task time after |
|---|---|---|---|---|
| TPC-H 30 | 1,453; 1,514; 1,524 | 1,307; 1,347; 1,249 | 8,854; 9,131; 9,291 | 7,551; 7,832; 7,198 |
| TPC-DS 10 | 329; 374; 333 | 263; 287; 256 | 1,092; 1,196; 1,121 | 835; 896; 819 |

On an idle 32-core machine, with 4 workers of 8 slots, `benchmarks/query-run --warmups 0` ran once per suite at fab9c1f3, each on a new cluster. The entries
are Keelson's and DuckDB's median of three runs in milliseconds.

TPC-H at scale factor 30 has geometric means of 605 and 416 ms, which is **0.69x; the target of 1x is missed**. No query is under 0.4x.

```text
   1: 892/532      2: 497/207      3: 852/491      4: 537/272      5: 1095/493     6: 310/161      7: 978/493      8: 929/601
   9: 1241/1335   10: 889/498     11: 246/121     12: 345/281     13: 622/823     14: 390/312     15: 425/287     16: 452/321
  17: 613/425     18: 1113/836    19: 390/403     20: 619/369     21: 1366/1680   22: 258/254
```

TPC-DS at scale factor 10 has 193 and 153 ms, which is **0.80x and also a miss**. Queries 1 and 10, which ran first, and 16 and 32 are under 0.4x.
Query 49 is omitted, because one rank differs: DuckDB divides decimals as doubles, and agrees once its quotient is rounded to 12 digits.

```text
   1: 438/110      2: 175/142      3: 99/55        4: 868/653      5: 196/170      6: 216/188      7: 158/114      8: 161/116
   9: 197/225     10: 387/154     11: 699/432     12: 191/88      13: 209/166    14a: 622/574    14b: 521/622     15: 156/87
  16: 155/60      17: 327/162     18: 293/154     19: 174/151     20: 141/76      21: 162/116     22: 633/2288   23a: 881/756
 23b: 890/771    24a: 330/406    24b: 323/400     25: 254/160     26: 108/83      27: 184/122     28: 218/222     29: 245/169
  30: 162/118     31: 199/155     32: 95/35       33: 180/128     34: 116/83      35: 377/293     36: 129/116     37: 153/111
  38: 236/217    39a: 228/174    39b: 258/174     40: 103/73      41: 51/30       42: 93/75       43: 91/79       44: 181/128
  45: 215/128     46: 225/175     47: 219/294     48: 159/157     50: 156/133     51: 500/1244    52: 84/63       53: 132/96
  54: 157/155     55: 89/62       56: 167/108     57: 151/201     58: 206/143     59: 286/229     60: 175/132     61: 169/157
  62: 72/50       63: 128/86      64: 360/378     65: 300/171     66: 136/83      67: 1325/1430   68: 167/209     69: 208/136
  70: 152/102     71: 159/126     72: 359/924     73: 94/67       74: 384/330     75: 374/372     76: 153/114     77: 131/103
  78: 533/457     79: 147/138     80: 210/171     81: 149/164     82: 163/130     83: 111/63      84: 110/61      85: 237/191
  86: 79/82       87: 248/270     88: 169/309     89: 124/90      90: 62/35       91: 95/51       92: 88/47       93: 147/169
  94: 103/58      95: 288/359     96: 55/47       97: 173/174     98: 235/177     99: 99/94
```

## Distance from the roofline

In a run shortly before, a TPC-H query had 11.8 s of task time, or 370 ms on 32 slots, of 634 ms. A TPC-DS query had 2.0 s, or 63 ms, of 228 ms. The
next things to try are building shared tables with all slots, logging a scan's splits once instead of in every step, and skipping the domain of a
subquery that is correlated only by equalities. TPC-DS 24 still shuffles all sales before its selective join.
