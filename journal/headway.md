# What counts as getting on

## The problem

Refunds of time, patience, charges, the 13 deaths and the call for checkpoints all asked whether a search had closed a new level. Cells gave the mean of the messages delivered, which stands at 0 for a proof of one message, and falls with nothing lost.

## Options

| option | why not, or why |
|---|---|
| Each engine reports its work done and its work saved, and `best_levels` goes | It is the cleaner end. But levels need their own figure for `status`, and most tests of the scheduler script levels, so it was too large a change to test at once. |
| Seconds of searching | They rise while a job fails again and again at one place. |
| **States for cells, in one file that all those rules ask** (`scheduler/headway.h`) | A loss lowers them by what it takes, and a checkpoint brings them back. |

Any new highest count would not do: a job that always crashes at one place gets a little further by chance, and would be acquitted each time. So it takes a 64th more.

The count had to be right first. After a loss it stayed low for good, which would have made the job seem behind, and its time free, until it ended.

## Not done

`MemberStatus` still has defaults, so a new engine could again forget a field.
