# The cost of an attempt at induction

A job that induction cannot prove should be at most 5% slower for the attempt. In [the whole night](induction-by-default.md#the-budget), over half lost more than that against 32 cores.
Most had used up their budgets, and so had spent all that they might on a proof that was never within reach.

## Options

| option | outcome |
|---|---|
| A better budget | Against the night's counts, the work that a budget assumed was from a fifth to a thousand times the search's. No factor on such an estimate holds each job to 5%. |
| A short search first | Not built. A proof cannot be resumed, so a job just past that search would pay twice. |
| The attempt beside the search | Not built. It need not depend on timing: the method could be induction just if its effort is below a function of the search's states, and each side would go on until that is known. But it needs a second step of one job in the scheduler, and a regrouping would lose it. |
| **Forecast the attempt** | Kept (e60c59e6). The prover knows its own size early, and far better than the survey knows the search's. |

## The forecast

One run each, with no limit that mattered. Moves and features are known after the translation, and most control states after a tenth of a second of runs.

| ring | control states | features | moves | effort | over the forecast |
|---|---|---|---|---|---|
| `failover-ring`, 32 slots | 24 | 52 | 52 | 4.3e6 | 0.7 |
| `fetch-add-tail`, three faults | 52 | 89 | 112 | 3.3e7 | 0.9 |
| `faa-revoke`, a fault, 128 slots | 480 | 90 | about 2,400 | 1.2e9 | 0.9 |
| `standby-replay` | 66 | 62 | 57 | 2.7e7 | 1.2 |
| `striped-flush` | 54 | 43 | 23 | 1.4e7 | 1.6 |
| `cursor-rewind` | 60 | 58 | 53 | 3.4e7 | 1.8 |
| `rendezvous`, three faults | 48 | 69 | 119 | 8.7e7 | 3.8 |
| `stripes-flush`, a fault, 128 slots | 235 | about 120 | about 2,300 | 2.7e9 | 3.9 |
| `credit-ring` | 23 | 26 | 19 | 9.5e6 | 6.0 |

The forecast is 80 units for each pair of features and 800 for each move, in each control state. **It is fitted to these nine.** It is made anew at each new control state, and while translating with a thread's places for those.
If it passes the budget, the attempt ends. Otherwise the attempt may take five times the forecast, up to 5e9 units: to stop it at the budget would waste all that it had spent.

A wrong guess: the two worst jobs, `rendezvous` with queues of 1,024, seemed to have bad estimates of states. Those were only 2.5 times too high. The price of a state was 60 and 170 times too high, since it is extrapolated
from two close copies. It is now capped at 200 µs. To cap its exponent at 1 gave prices within twice the truth on five jobs, but deep queues also make estimates of states up to 100 times too low, and the two errors had cancelled.

## Results

These are the 68 jobs of the whole night that made an attempt. Each made its survey and its attempt again, once, on one busy core. That time is held against the rest of the job's processor time in that night.
Both the forecast and the cap were chosen on the 60 that are not held out. The first column is the night's own, whose [prover was an older one](induction-at-its-targets.md#the-static-program-kept-an-old-prover).

| | before | now |
|---|---|---|
| proved | 7 | the same, and 3 more |
| failed attempts, in all | 538 s | 89 s, of which one false alarm takes 76 |
| over 5% of the job's processor time | 3 of 61, at worst 156% | **none of 58**, at worst 1.4% |
| over 5% of that time divided by 32 | 34 of 61 | **3 of 58** |
| the median of that | 6.9% | 0.5% |

Those three lose 0.06, 0.17 and 0.42 s, on searches of 37, 13 and 165 s of processor time. Two are held out. The new times lack the round trip to a coordinator, for which a refusal took 0.1 to 0.9 s in the night.

| part | gain by itself |
|---|---|
| Ending at the forecast | Most of the saving. But 100 s of it are from the older cap on memory, which the night's prover lacked. |
| The forecast while translating | Three jobs of `faa-revoke` with two faults fall from 1.0 to 1.3 s to 0.1 to 0.2 s, and so below 5%. |
| The cap on a state's price | The two worst jobs get a budget that their forecast does not fit, or none. |
| Going past the budget | Two of the three new proofs. The third needs less than the night's prover did. |

## What it costs

- **The 5% is no bound.** An attempt whose forecast just fits, and that fails late, can now take five budgets. No job of the night did.
- A new proof can be slower than its search on 32 cores. `rendezvous` at 50 slots takes 16 to 20 s, for 7 s of a failed attempt and 175 s of processor time.
- The held-out `replica-chain` at 28 slots, whose search has never ended, still gets no proof: its forecast passes its budget, which it now learns in 0.4 s. Larger budgets would let `shared-inbox` and `stripes-flush` in again, so they were left.
