# Bugs

Every known bug of 0.3.0, and every one found since. A bug's file tells who found it, how it showed, its cause, its fix and its test.
The testers are models that did not write the fix.

Of 137 entries: 137 open.

## The checker

| bug | what | state | fix checked by a tester |
|---|---|---|---|
| verdicts-01 | closed polling arm hides lost write | open | |
| verdicts-02 | false safe after large job | open | |
| verdicts-03 | known violation passes | open | |
| verdicts-04 | abort with no fault | open | |
| verdicts-05 | time out empties pools no rest | open | |
| verdicts-06 | blocked visible write hides rests | open | |
| verdicts-07 | arm recv joined with post recv | open | |
| verdicts-08 | large id taken for a count | open | |
| verdicts-09 | outrun counter wraps at 64 bits | open | |
| verdicts-10 | srd value range wraps at top | open | |
| verdicts-11 | record hides host | open | |
| verdicts-12 | import through link reads other file | open | |
| verdicts-13 | proof crashes below a lower bound | open | |
| verdicts-14 | proof crashes at length zero | open | |
| verdicts-15 | assume hides hang | open | |
| verdicts-16 | dead word hides hang beside assume | open | |
| verdicts-17 | arm eager fence hides hang | open | |
| verdicts-18 | arm unpulled write hides hang | open | |
| verdicts-19 | arm old value cycle missed | open | |
| verdicts-20 | progress hides lost message | open | |
| verdicts-21 | assumptions skip placement for reads | open | |
| verdicts-22 | arm store passes load | open | |
| verdicts-23 | relaxed atomic waits for its data | open | |
| verdicts-24 | field add loads once or twice | open | |
| verdicts-25 | finite loop called endless | open | |
| verdicts-26 | small any called too large | open | |
| verdicts-27 | replay aborts beside limit | open | |
| verdicts-28 | tapes outgrow memory of threads | open | |
| verdicts-29 | hang trace not minimal | open | |
| verdicts-30 | early trace replaced by longer | open | |
| verdicts-31 | deadlock beside heartbeats | open | |
| verdicts-32 | reference hides violation at limit | open | |
| verdicts-33 | hang beside large any replays for minutes | open | |
| verdicts-34 | memory grows with messages | open | |

## The job store and the operator's tools

| bug | what | state | fix checked by a tester |
|---|---|---|---|
| store-01 | one flipped entry kills store | open | |
| store-02 | stale receipt after rejoin | open | |
| store-03 | rejoin beside unrefilled backup | open | |
| store-04 | job log unreadable after restart | open | |
| store-05 | lost text stops scheduling | open | |
| store-06 | old disk rejoins after restore | open | |
| store-07 | restore marker in backup | open | |
| store-08 | large queue blocks election | open | |
| store-09 | worker deletes foreign files | open | |
| store-10 | old plus empty disk | open | |
| store-11 | restore of slow store never ends | open | |
| store-12 | going back drops early trace | open | |
| store-13 | rolling upgrade fails valid job | open | |
| store-14 | restore ignored under umask | open | |
| store-15 | credentials resets ports | open | |
| store-16 | up on moved folder orphans nodes | open | |
| store-17 | package takes builders umask | open | |
| store-18 | ipv6 coordinators refused | open | |

## The scheduler and the workers

| bug | what | state | fix checked by a tester |
|---|---|---|---|
| jobs-01 | failure lost in failover | open | |
| jobs-02 | violation without trace | open | |
| jobs-03 | parts lose race | open | |
| jobs-04 | failed search is reused | open | |
| jobs-05 | drain ends running job | open | |
| jobs-06 | drain to small worker | open | |
| jobs-07 | huge result poisons worker | open | |
| jobs-08 | rolling stop ends job | open | |
| jobs-09 | starved parts | open | |
| jobs-10 | full disk | open | |
| jobs-11 | larger worker never tried | open | |
| jobs-12 | job returns to dying worker | open | |
| jobs-13 | restarting worker stalls jobs | open | |
| jobs-14 | parts make no headway | open | |
| jobs-15 | guest on drained worker hangs | open | |
| jobs-16 | taking a level back freezes | open | |
| jobs-17 | trace too large to replay | open | |
| jobs-18 | parts jobs block trials | open | |
| jobs-19 | drain wait returns early | open | |
| jobs-20 | deep search passes memory | open | |
| jobs-21 | killed child drops profile | open | |

## Access and limits

| bug | what | state | fix checked by a tester |
|---|---|---|---|
| service-01 | nightly publishes runners files | open | |
| service-02 | chunked body has no limit | open | |
| service-03 | handshakes take workers memory | open | |
| service-04 | trace page exhausts coordinator | open | |
| service-05 | one variant blocks all submissions | open | |
| service-06 | deep results exhaust coordinator | open | |
| service-07 | unread answers fill memory | open | |
| service-08 | one reader shuts out all users | open | |
| service-09 | cancel of sweep freezes scheduler | open | |
| service-10 | slow sweep never acknowledged | open | |
| service-11 | revoked token still served | open | |
| service-12 | metrics without majority | open | |

## Commands, reports and the dashboard

| bug | what | state | fix checked by a tester |
|---|---|---|---|
| reports-01 | weakened job hides latest night | open | |
| reports-02 | unknown key in variant ignored | open | |
| reports-03 | comma in define makes sweep | open | |
| reports-04 | cut nightly passes after refusal | open | |
| reports-05 | files not written if stdout fails | open | |
| reports-06 | nothing was saved is false | open | |
| reports-07 | retry counts as slot reuse | open | |
| reports-08 | weakened jobs fill report | open | |
| reports-09 | no verdict changed is false | open | |
| reports-10 | chosen file matched wrongly | open | |
| reports-11 | double click submits sweep twice | open | |
| reports-12 | outcome of submission wiped | open | |
| reports-13 | no collision line | open | |
| reports-14 | assumes an order that is not kept | open | |
| reports-15 | flushed requests called acknowledged | open | |
| reports-16 | silent post called flushed | open | |
| reports-17 | no fault fired is false | open | |
| reports-18 | wrap by remainder not seen | open | |
| reports-19 | filtered report says cut short | open | |
| reports-20 | night wrong at summer time | open | |
| reports-21 | large parameter shown wrong | open | |
| reports-22 | event link opens other trace | open | |
| reports-23 | slow trace never opens | open | |
| reports-24 | edit gives empty unread file | open | |
| reports-25 | early trace jumps back | open | |
| reports-26 | false status lines | open | |
| reports-27 | replay on refuses inherited params | open | |
| reports-28 | cancel over 1000 jobs | open | |
| reports-29 | size range over four | open | |

## Gaps that the journal and the documents of 0.3.0 admitted

| bug | what | state | fix checked by a tester |
|---|---|---|---|
| core-06 | executions that hardware has and the fabric lacks | open | |
| core-07 | `atomic` is one lock for a host | open | |
| core-09 | answers that rest on samples | open | |
| core-15 | compiling has no limit on time | open | |
| core-16 | searches that do not end | open | |
| core-17 | few comparisons of the reductions | open | |
| core-18 | the audit of forms fails on some proofs | open | |
| core-19 | a planted bug that no test catches | open | |
| core-20 | loosened comparisons | open | |
| core-21 | code that both engines share has no judge | open | |
| cluster-04 | bad machines end a healthy job | open | |
| cluster-05 | "does not fit" for jobs that would | open | |
| cluster-08 | no headway in a failing fleet | open | |
| cluster-09 | levels repeated with no fault | open | |
| cluster-10 | two live coordinators refuse jobs | open | |
| cluster-11 | missed times to recover | open | |
| cluster-12 | four events without an explanation | open | |
| cluster-13 | no checked run at full scale | open | |
| cluster-14 | two recovery paths never run on real processes | open | |
| cluster-15 | power loss untested for the store | open | |
| cluster-16 | the simulator omits the default search | open | |
| cluster-17 | upgrades outside CI | open | |
| cluster-18 | the workers' key is trusted with verdicts | open | |
