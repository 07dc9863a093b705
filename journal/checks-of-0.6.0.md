# The long checks of 0.6.0

Each ran on one machine of 32 cores, beside builds and other tests.

**The whole fault campaign**, `--faults 1000 --seed 7 --at-once 3`, first ran at 60829dac, on 8 cores. Its faults took 82 minutes. It had 221,572 calls and 8,362 results.
It failed one check of 41: a proof [went back with no fault](bugs/050-75-proof-is-searched-again.md), which is a known bug. No answer was wrong, and no job was lost. No worker passed 95% of its memory.
After a crash, 361 of 893 jobs took over 5 s to search again, and the worst took 154 s. Of the 22 that met a lone fault, 4 took over 5 s, and the worst took 7.9 s.

A shorter one with unequal workers, `--faults 300 --seed 7 --at-once 3 --clusters 2 --gap-s 0 --scale 0.3 --calm-s 0 --unequal`, ran at 5778d2ce. Every promise held, for 1,417 results. Its worst recovery took 179 s.

**A record of clients** by a tester (a model), at e3640b79, had 40,582 calls, 1,530 commands and 653 faults. It broke none of about 35 promises, and 1,847 results matched `check`. It had no full disks, wrong clocks or lost packets.

**Random variants.** Of 18,000 at 60829dac, none disagreed with literal steps. One crashed the generator, which had run code for Arm on another CPU.
Of 32,000 at 5845d636, which began with the same seeds, one [disagreed in which violation a state can reach](bugs/050-new-buffered-store-to-a-lent-word.md), and none in its verdict.

## Near the end

The program's last change is a78ea042. Only the rows that name it are of the last code.

| check | at | outcome |
|---|---|---|
| The whole campaign again, with 214,286 calls and 7,868 results | 4996565c | All 41 checks held. After a crash, 380 of 870 jobs took over 5 s to search again, and the worst 263 s. Of the 20 that met a lone fault, one did, with 12.7 s. |
| Two nights of 77 jobs on 256 workers, with domains and the scheduler killed, by a tester (a model) | 47375f75 | Every answer was that of `check`. They took 492 and 432 s. The coordinators had two cores and a disk of their own, but compilers shared those cores. |
| A record of about 26,000 calls and 268 faults, by another tester (a model) | 47375f75 | It broke no promise. That tester found three bugs by reading. |
| That tester's scripts again, with 1,700 jobs and 155 faults | 91cb3bbc | Their judge failed the run for one `incomplete`. It was a weakening to `reuse = same`, which `check` leaves undecided too. |
| An upgrade from 0.5.0 under load and eight faults, with 182 jobs | 91cb3bbc | Every job, result, trace and revocation was kept. |
| The cases of the bugs of 0.5.0 | 91cb3bbc | 94 of 96 were gone. 51 is open. 71 had [come back](bugs/050-75-proof-is-searched-again.md), and passes at a78ea042. |
| The cases of earlier bugs | 91cb3bbc | 130 of 134 were gone, and one more at a second try, at a78ea042. One ran out of its 900 s on crowded cores, one needs a checkout, and one needs `notices = 2`. |
| 12,000 new random variants, which makes 44,000 of the 100,000 that we meant to run | 47375f75 | No verdict differed. Two showed the [lent word](bugs/050-new-buffered-store-to-a-lent-word.md) again, one has [other findings in one state](bugs/050-new-due-delivery-puts-off-a-second-violation.md), and one was not judged in 120 s. |
| 1,500 random variants with aborts and several goals | 91cb3bbc | None disagreed. Seven were not judged in 120 s, at the lowest priority. |
| 18,000 of the earlier random variants | a78ea042 | None disagreed. |
| `scripts/demo` from a fresh clone, and the examples' night from the unpacked package | a78ea042 | Both passed. |

The planted bugs were not run again. The tests only show that each still applies.

A reader of the last changes (a model) left two leads in `src/job/real_coverage.cc`, neither reproduced. Progress with no crash that only the fast search finds can be confirmed by a run with a crash, if it rests on sequence numbers.
And any error in building the variant without crashes keeps its progress.
