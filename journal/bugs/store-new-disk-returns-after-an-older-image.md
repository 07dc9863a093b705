# Workers vouched for a disk after an older image had served in its place

State: fixed

Found by a tester (a model), in the seeded world of `tether_test.cc` with three images of one disk in place of one, up to seven workers, and workers replaced by new ones.
7 seeds of 400,000 lost a job. With one image, none did.

1. B stops with a tether on its disk, and A ties itself to C.
2. A goes away. B comes back on an older image with no tether, starts on A's, and saves a job with C.
3. C goes away, the operator puts B's own disk back, and A returns. Nobody had ended that disk's tether, so A and B served without the job.

**Vouching brought this loss.** By the earlier code, which was read and not run, steps 2 and 3 each needed `rejoin`, and the first would have been a false promise.

| option | why not, or why |
|---|---|
| A tether ends all with lower numbers, which rise with the clock. | The first fix. The job was still lost if the image never reached A or most of the later disk's panel. It stays, as a guard against a false `rejoin`. Each coordinator writes once more for each tether. |
| Also start the image only once C and most of A's panel know that, and let A learn it from them. | A worker that restarts forgets it, so this narrows the gap and does not close it. Not built. |
| A ends B's tethers when it ties itself to C. | A may not know their numbers, so safety would rest on two clocks. Not built. |
| **B starts only on a tether of its own.** | Chosen. An image without one looks like a disk that crashed, and cannot know which panel to tell. It also removes code. |

Two more ways to the same loss came up in the argument, and are closed too.

- B stopped while it replaced its panel. An image starts on the earlier tether, and ends it with the earlier panel alone. So workers now start no disk before its earlier tether is known to have ended.
- B stopped cleanly while tied to C, and left its proof with A. An image starts with C, and A never hears of it. So B now leaves no proof with a peer that it is cut off from.

**The argument.** B notes a tether that can start it only once the one before is known to have ended. So all of B's disks that workers would start have the same tether. Whichever runs must end that tether before it meets
a new peer, which shuts the others out. Until then its partner holds all that it has saved.

**Cost.** Three more cases need `rejoin`, or the third coordinator. The likeliest is that the one which crashed first returns after a second has gone. The other two are the stops above.

**Not covered.** `rejoin` on a disk that was put back is a false promise, also if that is the later disk.

**Tests.** `Tethers.LoseNothingToADiskWhosePanelNeverMetTheImage`, `Tethers.LoseNothingToADiskThatWasChangingItsPanel` and `test_one_that_is_tied_leaves_no_proof_with_the_third` each fail without their rule.
The last shows only that the disk stays out, and the model has no proofs. The seeded world now also swaps two disks. That is a weak test: the old rules first lose at seed 66,323, and it runs 20,000.
`Tethers.EndWhenAnotherDiskStartsInTheirPlace` and `test_a_disk_stays_out_once_an_older_image_has_served_in_its_place` hold the first fix.
