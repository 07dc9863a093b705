# The documents of 0.4.0 against the promises of 0.3.0

A model that read 0.3.0 listed all that it promised, and 16 places where its documents disagreed. Another model, which wrote few of the fixes, held the README and `docs/` against
that list line by line. It read the code for each disagreement. This is a check of the words: whether the program keeps a promise is the business of the tests and of [the bugs](bugs/README.md).

## Promises that are weaker

### To keep one of the brief's

| 0.3.0 promised | now | for the sake of |
|---|---|---|
| A cancel acts within 2 s. | A job that has found a violation first finishes its trace. | [Every violation has a trace](bugs/jobs-02-violation-without-trace.md). |
| A variant gets a verdict within its default bounds. | It is `incomplete` if a default keeps making a step wait, or if the model cannot follow a late load. | `safe` only within the *stated* bounds: [defaults](bugs/verdicts-03-known-violation-passes.md), [loads](bugs/verdicts-22-arm-store-passes-load.md). |
| `any` refuses only what its list named. | It also refuses a large constant that can meet a count. | [No false `safe`](bugs/verdicts-08-large-id-taken-for-a-count.md). |
| A loop of 100,000 rounds with no step is `endless`. | Only one whose variables repeat is. | [No false violation](bugs/verdicts-25-finite-loop-called-endless.md). |
| `rejoin` always brings two coordinators back into service. | It is refused where it could lose a job, and two copied disks need a `restore`. | An acknowledged job is saved: [`rejoin`](bugs/store-03-rejoin-beside-unrefilled-backup.md), [copies](bugs/store-10-old-plus-empty-disk.md). |
| Independent rings are searched as parts. | Not if they share a path that can fail, and abort in services. | [No hidden hang](bugs/verdicts-new-aborts-of-services-are-slow.md). |
| With no fault, no level is repeated. | An independent part that uses up its turn is searched again. The documents count that as another search. | [A large part hides no violation](bugs/jobs-new-large-part-hides-violation.md). |
| `replay --on` gives 0 for `blocked` and `harmless`. | It gives 3 if it saw only a sample and could not check the whole. | No wrong pass. |
| An edited variant replaces its job. | Not if its manifest states no name, and the job is from another file of that name. | [No wrong pass](bugs/reports-new-namesake-manifest.md). |
| `-D` sweeps any list of values. | One that could be a number needs brackets. | [No wrong pass](bugs/reports-03-comma-in-define-makes-sweep.md). |

### Because 0.3.0 did not keep them either

| 0.3.0 promised | now | why |
|---|---|---|
| A revoked token stops working everywhere. | A coordinator that was cut off before still tells it which peers it misses and how large the store is. | [It cannot know](bugs/service-11-revoked-token-still-served.md). |
| A ring's memory does not grow with its messages. | It grows by 13 bytes a level. | [Recovery and the result need every level](bugs/verdicts-34-memory-grows-with-messages.md). |
| Whatever is within the language's limits is checked. | What would compile for hours, or has over 25,000 steps, is refused. | [It would never have ended](bugs/core-15-compiling-has-no-limit.md). |
| A coordinator needs disk for its store, and takes jobs up to three quarters of the quota. | It needs room for four copies, and the memory of the jobs' records counts against the quota. The API has more limits. | [Large stores](bugs/store-new-large-stores.md) passed its disk and its memory. |
| A result never changes. | One that is damaged on all three disks is marked so. | No copy is left to show. |

### The price of the fixes

The measured times of nights and submissions are worse, and [performance](../docs/performance.md) gives the new ones. Nothing shows that the old ones cannot be reached again. This release did no work on speed.

No promise was found weaker for any other reason. Where a bug still breaks one, the promise stands and the README lists the bug.

## The 16 disagreements

| | the documents said both | settled as |
|---|---|---|
| 1 | A leader short of memory changes no verdict, and it makes a `safe` `incomplete`. | The stronger. A part that does not fit leads to the whole search, as in `check`, so the exception for methods is deleted. Only a bound's caveat can differ. |
| 2 | No failure of a machine becomes a result, and a partition or a full disk can end a job. | The stronger, for 24 hours. The job then ends `incomplete`, because the brief also has every job end. |
| 3 | A job that is stopped in the walk back is `incomplete`, and it is a `violation`. | The stronger. A cancel waits for the walk. Ctrl-C keeps an early trace, and `commands.md` now says so. |
| 4 | A violation from an early trace is always reused, never, and only at a limit. | Only at a limit, where it depends on the variant alone. All three pages now agree with the code. |
| 5 | A hang's trace ends at the first hopeless state, and some steps later. | The stronger. What [still breaks it](bugs/verdicts-29-hang-trace-not-minimal.md) counts as a bug. |
| 6 | A failure always gives a completion, and a silent adapter gives none. | The second, which is the harsher fabric, and so the stronger `safe`. `language.md` has the exception. |
| 7 | `flush` and its kin mean visible, and they do not wait for device memory. | The second, likewise. |
| 8 | `any` works but for sums and packing, and much else is refused. | The list in `language.md`, which the README now sums up. The brief does not ask for `any`. |
| 9 | Levels are repeated in four cases, and also for a missing waypoint. | Five cases, all for want of room or for a level that does not end. `promises.md` covered them already. |
| 10 | A trace costs a few percent, and it can cost a second search. | The second, which was measured. The brief promises the shortest trace, and no price. The changelog withdraws the first. |
| 11 | A group has up to 256 members, and any number. | `--workers` takes up to 4,096. Spare workers join up to half the partitions, which is usually 256. `scheduler.md` says both. |
| 12 | The engines' options change no verdict, and they agree only where both decide. | Both. None turns `safe` into `violation` or back, and `incomplete` proves nothing. |
| 13 | The portable `check` needs a folder for scratch files, and it does not. | The stronger. It was run with a `TMPDIR` that does not exist. |
| 14 | After a power cut all three coordinators must be back, and two suffice. | The stronger, with `rejoin`. `test_after_a_power_cut_two_may_rejoin_in_any_order` holds it. |
| 15 | No job can freeze a worker, and a job is charged if it hangs one. | The stronger. A worker that hangs starts afresh by itself. |
| 16 | Every violation is decided breadth-first, and a stopped job's comes from random runs. | Both. Every finished search gives the shortest trace, as the brief asks, and a stopped one keeps the trace that it has shown. |

## Exceptions that are gone

- A looping `assume` that never holds no longer hides a hang, and such statements have no limit.
- A store under `cpu = arm` can pass an earlier load.
- A job that is cancelled in the walk back has its trace.
- "No slot was reused" no longer rests on a word's value.
- A hang is not excused from the least depth.
- Other jobs on a worker are no reason to repeat a level.
- A leader's memory does not change a job's method.
