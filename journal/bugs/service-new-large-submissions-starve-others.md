# One user's large submissions made another's commands fail

State: partly fixed; the rest: tried and failed

Found by a tester of the tools (a model). 0.3.0 was not tried. Nothing was lost.

**How it showed.** Each coordinator had one core, and one user kept 32 submissions under way on each: 1.9 MB, eight jobs with `assumptions` and 10,000 parameters. Another user's `submit` and `cancel` exited with 4,
or took up to 77 s. There were 12 elections in 200 s, and 5 in 110 s.

**Cause.** From reading, not from a profile. A checked submission went on to the 64 threads that are meant to wait for the store, where a large one hashes, encodes and plans for seconds. One user's 32 starved the thread that syncs the log,
so the scheduler left office and clients got no sign of life. Another user's submission waited behind all 32.

**Fix.** A submission that takes over 256 KiB of memory, with the jobs that would weaken it, is saved in the turn that checked it. There are four such turns, and one user gets two. The rest wait as unparsed bodies, which have a limit.

**Measured.** One run of that load for 110 s had no failed command and no election. The slowest `submit` took 4.5 s, `cancel` 2.1 s and `status` 6.0 s. The store was full after 30 s, and from then on the large requests were checked, planned and refused.

**Not chosen.** A lane of its own for saving. Checked requests would queue for it, at 14 times the size of their bodies.

**Left.** Such a load still slows the others. The heavier load of [the other bug](service-new-concurrent-submissions-pass-quota.md) failed no command either, but had one election in 260 s.
There a `cancel` took up to 4.1 s, a `submit` 9 s and a `status` 49 s. With 1,000 ordinary jobs a request there was no election, and a `cancel` took up to 4.7 s.
[Since then](../slowest-answers.md) a `status` takes under 2 s there, but a `cancel` still up to 4.9 s.
It still shows in 0.6.0: in one flood of 40 s, with three coordinators on two crowded cores, five cancels took up to 3.4 s.

**What failed.** With that flood for 30 to 35 s, each coordinator on one core, and the flood's client on the same three:

| one run each | cancels | over 2 s | the slowest |
|---|---|---|---|
| as it is, twice | 38 and 23 | 4 and 5 | 3.7 and 4.7 s |
| with the helper processes at the lowest priority, set from outside | 64 | 1 | 3.1 s |

Every slow cancel came while the flood's entries were being saved, and none once the store was full. A cancel takes two entries, and each waits for those before it, which every coordinator must decode: 300,000 parameters each. A profile is flat, with no function above 5%.
The priority was not adopted. It does not reach 2 s, and where workers share a coordinator's cores, it would starve every submission's check. Smaller entries would end the rule that a request is saved whole or not at all, and fewer parameters would refuse what is allowed now.

**Cost.** A tester (a model) measured about 30% less throughput for large requests. One user's large submissions share entries two at a time. While the store stalls, three users' large ones can hold all four turns, and others wait to be checked.

**Test.** `CheckedJobs.AreLargeByWhatTheyTakeInMemory` tests only which requests count as large. No test in the suite shows the starvation, since it takes minutes and depends on the processor.
