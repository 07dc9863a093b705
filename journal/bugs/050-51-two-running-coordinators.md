# Two running coordinators refuse jobs if the second crash came with the first

State: open

Found by a tester who checked the clients' record (a model). Coordinators A and B are killed together, B returns, and C ran throughout.

**Cause.** B has no tether, since it never saw A go.

**Fix.** None is possible for the four cases of the table. The three after it are open. The proposal was that workers remember each coordinator's last start. But suppose that C is cut off for a moment, A and B save a job, both crash, and B returns from an image of a second earlier. That image has the same last start, and C and every worker have heard just what they hear in the harmless history. So they must act alike, and to serve would lose an acknowledged job to one bad disk. Any note that workers get after the acknowledgement leaves such a moment. [Something has to wait](../witnesses.md): other designs cover this very case, but move the wait to another fault. None was built. So the refusal stays, and it names `rejoin`.

**Case by case.** B and C run, and A is out of reach. Any one coordinator's disk may be an old image, and so may any number of workers' disks, since an acknowledged job is [never lost unless both of its own are](../../docs/promises.md). Messages may take any time, and no write waits for a worker. In each of these rows, B, C and the workers in reach see the same in a harmless history and in one where A and B have saved a job that C lacks.

| case | the history that loses a job |
|---|---|
| A and B crash before B has noted that A is gone. | The one above. |
| No worker runs, or half of B's panel has restarted or gone. | B is tied to C, and is imaged. C is cut off, A returns, and B ends its tether with the very workers that are now silent or have forgotten. A and B save a job, A goes, and B returns as the image. With no worker at all, only C could be allowed to end a tether. Then A and B wait whenever C goes as A returns, which today they outlast. |
| B crashed while tied to A. | That tether lets A and B save jobs with nobody else. They do, A goes, and B returns as an image from the moment of the tether. |
| B is tied to C and runs, A returns, and C goes with most of the panel. Here A and B wait. | The same sights fit a cut that C and the panel outlast. If A and B saved a job, B's image could then start on the word of C and the panel, without it. One of the two pairs must wait. |

**Notes on the workers' disks do not help.** A reader (a model) pointed out that a panel which has only restarted could tell the second row's histories apart, if each worker wrote a tether's end to its disk. The argument had left out why it must not. A worker that restarts may have an old disk, as when a fleet boots from an image, or shares a machine with B and goes back with it.
It then denies an end that it has confirmed, B and C serve, and the job is erased from A, whose disk was sound throughout. That breaks the promise above, and no worker can tell that its disk is old. `Tethers.NeedARestartedWorkerToVouchForNothing` plays that history, and loses the job.

Three cases are not of that kind, since the two that run do hold every job, and could know it: B crashed first, and C has since saved with A under a tether that still holds; B crashed while it replaced its panel; or B stopped cleanly while tied to A, and could have left its proof with C.
What they cannot know is whether a later disk of B's lies on a shelf, with a tether and a panel of its own. To start was tried, and [that disk then lost the jobs saved meanwhile](store-new-disk-returns-after-an-older-image.md).
A's panel could carry the news of B's start, so that A refuses the later disk. But then a worker that has restarted must no longer help to end a tether, so after a restart of a fleet a pair would wait for an operator, unless the partner's disk ends the tether. Notes on the workers' disks cannot lift that, as above. Nothing else could carry the news, since A is away, and C is by the time that the later disk returns.
That design might well be better than this one, since B's crash before A's is probably the commoner fault. It was not built or measured.

**A second reader** (a model) agrees that no fix is possible for the table's four rows, and not that this is shown for the three other cases. I had argued that there too a design only chooses who waits, and that a pair would wait after each restart of a fleet. That overstated the cost, since the partner's disk can also end a tether. So those three are open.

**Designs that assume more**, worked through on paper:

- A and B could promise C to save nothing without it for some minutes, unless a panel releases them. A B that returns within that time is then safe. It rests on clocks, and stops the cluster for those minutes if C goes together with the workers.
- A second process could outlive a killed coordinator, and take its proof. That covers two that are killed by their process ids, but no power cut, and no service manager or container that ends the whole group.

**Cost.** None.

**Test.** `test_two_that_crash_at_the_same_moment_need_no_operator_though_one_stays_away` is expected to fail. [The earlier entry](cluster-10-two-coordinators-wait-for-an-operator.md) lists the other cases.
