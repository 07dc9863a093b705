# Saying which search a job is in

A job's counts fell to zero at each new search, with no word. Only the plan knows why a search is made, and the scheduler builds no plan.

| option, weighed on paper | verdict |
|---|---|
| Members report it once they have compiled | No. The counts are zero during just that time, and a job that is set aside has no members. |
| The worker that ends one search words the next | Chosen. The words arrive with the zeros, and the job's note keeps them. It costs one more building of the plan for each search. The first search gets no reason. |

The time is the forecast of states divided by the present rate. It says nothing of later searches, which nobody can know yet.
