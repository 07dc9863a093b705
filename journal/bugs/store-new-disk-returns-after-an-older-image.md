# Workers vouched for a disk after an older image had served in its place

State: fixed

Found by a tester (a model), in the seeded world of `tether_test.cc` with three images of one disk in place of one, up to seven workers, and workers replaced by new ones.
7 seeds of 400,000 lost a job. With one image, none did.

1. B stops with a tether on its disk, and A ties itself to C.
2. A goes away. B comes back on an older image with no tether, starts on A's, and saves a job with C.
3. C goes away, the operator puts B's own disk back, and A returns. Nobody had ended that disk's tether, so A and B served without the job.

| option | why not, or why |
|---|---|
| **A tether ends all with lower numbers, which rise with the clock.** | Chosen. It is one line, and waits for nobody. Each coordinator writes once more for each tether. |
| Also start the image only once C and most of A's panel know that, and let A learn it from them. | A worker that restarts forgets it, so this narrows the gap and does not close it. Not built. |

**Left.** The image cannot know the other disk's panel, so it cannot wait for it. The job is still lost if the image never reaches A or most of that panel, and C does not meet A.
Workers hear within a second. [The design page](../../docs/design/coordinators.md#what-the-gate-does-not-cover) says so.

**Tests.** `Tethers.EndWhenAnotherDiskStartsInTheirPlace`, and `test_a_disk_stays_out_once_an_older_image_has_served_in_its_place` on real processes.
