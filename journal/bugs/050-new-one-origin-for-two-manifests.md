# Under one `--origin`, one manifest's job replaced another's violation

State: partly fixed

Found by a tester of the commands and the operator's tools (a model). Two folders of a repository each had a `night.json` and a `ring.ring`. After both had run, every report passed.

**Cause.** A stated origin took the place of the manifest's path too, so the second looked like an edit of the first.

**Fix.** The manifest's folder is added: within its Git checkout, or else below the current folder. A printed origin is taken as it is. Outside Git, two manifests that are each run from their own folder still cannot be told from two checkouts of one, and need origins of their own.

**Test.** `test_one_stated_origin_tells_the_manifests_of_a_checkout_apart`. What is left has none, since there is no answer to demand.
