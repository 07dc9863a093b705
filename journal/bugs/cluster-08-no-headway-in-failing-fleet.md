# A job in a failing fleet could make no headway

State: partly fixed; the rest: no fix possible

Found by a reading of the journal (a model). `jobs_get_on_under_faults` had failed in two campaigns, with seeds 77 and 2027.

**Cause.** In seed 77 the disks of a job's whole group were emptied or damaged three times in two minutes. Other causes were a
worker in a crash loop that the job kept taking back, replacements in the order of a rolling reboot, and recoveries that froze on
taking a level back.

**Fix.** Those other causes are fixed, each under its own entry. A job on one worker has no second copy, and one that kept being set back was denied spare workers, so it could begin again for as long as
its workers kept dying. After three losses with no new level, a large job now needs two workers, unless its user asked for one.

What is left cannot be mended. If every disk that holds a partition is lost before the job has passed its best level, no copy of its states exists, and it must begin again. More copies only raise the number
of disks that it takes, and seed 77 took the whole group's.

Both seeds were run again with their first options, on six cores of a machine at a load of over 100. This check held in all three runs, but the failure depended on timing, so that proves little.

| seed | faults | results | checks that held |
|---|---|---|---|
| 77 | 150 | 485 | 35 of 36: [a move was refused memory](jobs-new-move-refused-beside-a-child.md) in the calm phase |
| 77, with that fixed | 150 | 424 | All 36. Traces first differed from answers that another build had made, and agreed with those of its own. |
| 2027 | 130 | 460 | 35 of 36: [a redirected move counted as a recovery](jobs-new-redirected-move-counts-as-recovery.md) in the calm phase |

**Cost.** Such a job keeps its second worker until its search ends.

**Test.** `Losses.AJobThatKeepsLosingItsOnlyWorkerGetsASecond`, which was seen to fail without its fix. The simulator's endless crash loops and rolling reboots, and the campaign's kinds `fleet:`.

No test is expected to fail, since the failure depends on when the faults strike. A tester (a model) then ran seed 2027 once, on 3abb462, and all 36 checks held, with 130 faults and 352 results. Of its 61 crashes, 37 took over 5 s to recover from, at a load of over 100.
