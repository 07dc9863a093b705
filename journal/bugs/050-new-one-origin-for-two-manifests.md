# Under one `--origin`, one manifest's job replaced another's violation

State: partly fixed; the rest: no fix possible

Found by a tester of the commands and the operator's tools (a model). Two folders of a repository each had a `night.json` and a `ring.ring`. After both had run, every report passed.

**Cause.** A stated origin took the place of the manifest's path too, so the second looked like an edit of the first.

**Fix.** The manifest's folder is added: within its Git checkout, or else from the current folder, even if the path starts with `..`. So is its file, if the manifest has another `name`. A printed origin is taken as it is.

A tester of the first fix (a model) found three more ways to the same pass. An address such as `r.git#main` or `db:/srv/r.git` was taken for a printed origin, and each submodule for a checkout. Now a printed origin has `#folder=` or a whole machine's hash, and a submodule belongs to the checkout around it. One that was added in place keeps a `.git` folder, and is known by `.gitmodules`.

A checkout of Mercurial, Jujutsu or Subversion now counts too. At first the outermost was taken. A tester (a model) showed that Git subrepositories of Mercurial then still collided, and that a tracked home folder kept a mended night failing. Now a checkout belongs to the one around it only if `.hgsub` names it, or both are of Subversion.

**Left.** Outside any checkout, the command may not show where a checkout begins: under one `--origin`, any two projects collide whose manifests are run by the same relative path, such as `night.json` or `ci/night.json`. So do those run by an absolute path outside the current folder.
Then `/ci/1/night.json` and `/ci/2/night.json` can be two projects, or one that was mended in a new checkout, with the very same files and commands. The manual promises that the second replaces the first, which is what `--origin` is for. No rule can serve both.

Exactly: one user runs `nightly /ci/1/night.json --origin rings` on a broken variant, and then `nightly /ci/2/night.json --origin rings` on a correct one of the same file name. In one history those are two projects, and the report must fail.
In the other the second is the first, mended, and the report must pass. The arguments, the files, the folders and the cluster's state are the same in both, so any program does the same in both.
Only the user knows, and says it by the origin: the manual of 0.6.0 tells them to give each project its own.

**Tried and undone** (bf8fd871). An absolute folder counted whole, so that two projects never met. The fault campaign runs one manifest from a new folder each time, as the manual allows, and a run of 100 faults then broke `reports_show_the_last_submission` 146 times.
I had read the manual's advice to use relative paths as if it promised nothing for absolute ones.

| a rule that we weighed | why not |
|---|---|
| Keep both if the first manifest still exists. | So does the last workspace of many CI servers, and a mended night would then never pass. Two projects in two containers would still collide. |
| Add a hash of the manifest. | Two projects can have the same text, and an edit of an expectation would replace nothing. |
| Refuse a stated origin outside a checkout. | That stops each CI that copies its sources into an image, even one with a single manifest. |

**Cost.** Not measured.

**Test.** `test_one_stated_origin_tells_the_manifests_of_a_checkout_apart` and `test_one_stated_origin_tells_manifests_apart_outside_git`. `test_two_projects_outside_any_checkout_keep_their_jobs_under_one_origin` shows what is left, and is expected to fail.
