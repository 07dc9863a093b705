# A dealer reports a stalled member with no fault

State: partly fixed; the rest: open

Found by [the closing check](../closing-check.md), in the calm minute of its run 405. On `cubes SIDE=12 BULGE=3500`, the dealer dealt again three times because "a member has stalled", while nothing was harmed. So the proof repeated work. No answer was wrong.

**Cause.** The dealer judged a member by the states that it expanded a second. At the ninth message each state has 3,501 successors, so its owner had 0.1 to 1% of the usual speed, and was left out once the others had waited for 5 s. So was the next owner.
`group_bench --members 8 --dilation 20` showed that twice in one run.

**Fix.** A member is slow only if its counted work is too, of which that owner did about half the usual rate. That was not enough: the growth of a table is not counted, and one report after it still seemed slow. So it must also be slow for most of the wait.
The same command then showed no stall in three runs of four, the last two with table probes counted as work.

**What is left.** A member that is silent for 14 s is still left out, even if it only grows a table. That takes 0.4 s here, so the machine must be some 30 times slower. It probably explains the fourth run, which was under the highest load.

**Test.** `Pauses.AValueWithDearStatesMakesNoMemberSlow` fails without the counted work. No test covers the rule for most of the wait, and the campaign's calm minute was not run again.
