# Under one `--origin`, one manifest's job replaced another's violation

State: partly fixed

Found by a tester of the commands and the operator's tools (a model). Two folders of a repository each had a `night.json` and a `ring.ring`. After both had run, every report passed.

**Cause.** A stated origin took the place of the manifest's path too, so the second looked like an edit of the first.

**Fix.** The manifest's folder is added: within its Git checkout, or else below the current folder. A printed origin is taken as it is. Outside Git, two manifests that are each run from their own folder still cannot be told from two checkouts of one, and need origins of their own. So do two that lie outside both Git and the current folder.

A tester of the first fix (a model) found three more ways to the same pass. An address such as `r.git#main` or `db:/srv/r.git` was taken for a printed origin, and each submodule for a checkout. Now a printed origin has `#folder=` or a whole machine's hash, and a submodule belongs to the checkout around it. One that was added in place keeps a `.git` folder, and is known by `.gitmodules`.

**Test.** `test_one_stated_origin_tells_the_manifests_of_a_checkout_apart`. What is left has none, since there is no answer to demand.
