# What 1,000 machines showed

The figures are in `docs/performance.md`. The build was 5ffc9be. This is what we expected, what happened, and what to do next.

## The worst night: 19 minutes, against 10

Our model of the scheduler said 531 s if all 300 jobs fit in memory together, and 770 s if each holds 10 GB. Ten jobs on 32 machines
took 937 s, and 300 on 996 took 1,159 s. So scale itself cost a fifth; the rest was already there at 32.

- **A state costs more than the model assumed.** It used 270 ns. Variants with two rings have 12 to 17 words and 1.1 to 2.6
  transitions a state, and a group of three spends about 350 ns a state in our code. The profile is flat: native code 20 to 30%,
  probing 20%, the driver 8%, hashing 5%.
- **They do not all fit.** Several of the jobs that we looked at had begun only after 480 s, and 11 gave way to others. Groups were 5 to 11, not 3,
  and each doubling of a group costs.
- **A packet costs about 200 µs here,** not the 31 µs of the research: 1,150 packets and 6.7 MB a second took a quarter of a core.

The first 32-machine run of one job took 177 s. A better pilot (`pilot.md`), together with cheaper logs and earlier moves, made that 99 s.
Working ahead at the barrier then gave 103 s: idle time fell from 35% to 25%, but the kernel's share rose as much, on hosts that were
busier. So it has not been shown to help anywhere, and should go unless a quiet comparison says otherwise. Two hops in place of one, at
32 members, gave 735 and 671 ns a state against 741. We set the threshold there; we did not compare them at 64.

The largest lever left is not a faster state but fewer states: see the end of `lazy-steps.md`. It would not show in a night that is sized
in states, and would in every real one.

## The ordinary night is its deepest job

Under faults, 95% of the jobs had ended by 89 s, and the last at 452 s. A runaway of 1.2e10 states in 2,400 levels was held at 64
members, and took 190 ms a level. No scheduling helps with that, only a cheaper level.

## One job on all workers

The first attempt reached 99.96% of its states in about 70 s of searching, and then lost them. Two members could not reach some others
for 5 s, and were taken out. Thirty seconds later the scheduler let them in again, as the group's size was fixed, and they failed again.
The count then stood still, so we infer that each loss rewound it a long way. We cancelled it at 131 s. A second attempt, after the worst
night, took 61 s. A group of 1,000 should
assume that it will lose members, and a fixed size should not bring back a worker that has just been cut off while the job runs well without it.

## Not explained

On 32 machines, a job with 7 GB live made almost no headway for 100 s after it got a fourth member. At 2 GB the same growth took 4 s.
`five-gaps.md` has what was ruled out. Leaders now log each epoch, so the next one can be read.

## Our own mistakes

We put time limits on the benchmark client that were shorter than three of the runs, and the calm ordinary night has no
final time for that reason. The 32-machine worst night and the ordinary night
under faults are therefore timed from the job store. The first had its verdicts checked but not its counts; the second had both, but
its traces were not replayed by the client.
