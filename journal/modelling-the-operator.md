# The operator in the gate's model

The model had no `rejoin`, no damaged disk and only a sketch of `restore`, and testers found losses in exactly those. One model with every fault is too large, so each test of
`tests/coordinator/gate_test.cc` allows a few. The rules of 0.3.0 stay in it as weakened designs, and each must lose something.

| test | states in CI | with `GATE_MORE_FAULTS=1` |
|---|---|---|
| old disks | 1,200,705 | 7,140,702 |
| `rejoin` next to a backup | 653,515 | 5,498,794 |
| `rejoin` of a machine that was replaced | 125,724 | 1,544,959 |
| one bad disk needs no operator | 133,915 | 548,307 |
| two bad disks | 252,045 | 1,568,870 |
| two images | 189,317 | 1,267,844 |
| a disk from before a restore | 1,250,117 | 5,559,254 |
| words for a restore, and their copies | 15,848 | 78,119 |

None of these has a loss. The wider run took 286 s on one core of a busy machine. I worked the new rules out before I extended the model, so it confirmed them and did not find them.

It runs the real `GateRound` and `rejoin_bar`. The gatekeeper and its files are modelled, so only the tests on real processes hold them. It leaves out failing etcds, disks that refuse writes,
and mixed releases. It also leaves out losing every disk that has ever seen a leader, which looks like a new cluster.

My one false alarm was a disk that returned between a round's decision to restore and the start. The check that a restore wastes nothing now looks at what the round saw.
