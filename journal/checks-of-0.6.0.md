# The long checks of 0.6.0

Each ran on one machine of 32 cores, beside builds and other tests.

**The whole fault campaign**, `--faults 1000 --seed 7 --at-once 3`, ran once, at 60829dac, on 8 cores. Its faults took 82 minutes. It had 221,572 calls and 8,362 results.
It failed one check of 41: a proof [went back with no fault](bugs/050-75-proof-is-searched-again.md), which is a known bug. No answer was wrong, and no job was lost. No worker passed 95% of its memory.
After a crash, 361 of 893 jobs took over 5 s to search again, and the worst took 154 s. Of the 22 that met a lone fault, 4 took over 5 s, and the worst took 7.9 s.

A shorter one with unequal workers, `--faults 300 --seed 7 --at-once 3 --clusters 2 --gap-s 0 --scale 0.3 --calm-s 0 --unequal`, ran at 5778d2ce. Every promise held, for 1,417 results. Its worst recovery took 179 s.

**A record of clients** by a tester (a model), at e3640b79, had 40,582 calls, 1,530 commands and 653 faults. It broke none of about 35 promises, and 1,847 results matched `check`. It had no full disks, wrong clocks or lost packets.

**Random variants.** Of 18,000 at 60829dac, none disagreed with literal steps. One crashed the generator, which had run code for Arm on another CPU.
Of 32,000 at 5845d636, which began with the same seeds, one [disagreed in which violation a state can reach](bugs/050-new-buffered-store-to-a-lent-word.md), and none in its verdict.
