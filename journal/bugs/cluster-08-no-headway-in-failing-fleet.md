# A job in a failing fleet could make no headway

State: partly fixed

Found by a reading of the journal (a model). `jobs_get_on_under_faults` had failed in two campaigns, with seeds 77 and 2027.

**Cause.** In seed 77 the disks of a job's whole group were emptied or damaged three times in two minutes. Other causes were a
worker in a crash loop that the job kept taking back, replacements in the order of a rolling reboot, and recoveries that froze on
taking a level back.

**Fix.** Those other causes are fixed, each under its own entry. A job that loses every copy again and again still begins again,
and a job on one worker still has no second copy. Seed 77 was run again with 150 faults, three at once, on five workers of 256
MiB, and this check held. The failure depended on timing, so that proves little. Seed 2027 was not run again.

**Cost.** None.

**Test.** The simulator's endless crash loops and rolling reboots, and the campaign's kinds `fleet:`.

No test is expected to fail, since the failure depends on when the faults strike. Neither seed has yet passed all the checks of a campaign on this release.
