# Random variants: no contrast runs Arm's dated answers on another CPU

The generator aims some variants at a difference between two settings. It changes the setting in the built program, and surveys that. Code that dates its old answers is built for `cpu = arm`, and one such draft of 18,000 crashed the generator on another CPU.

Those drafts are now dropped (29fcc9a1). No comparison changed.

**A second reader** (a model) read the change, and ran nothing. The survey was of a program that the front end never builds, so the test was wrong. But it is narrower: no variant with dated answers is now aimed at the difference between CPUs. To build the contrast from its text would keep those.
