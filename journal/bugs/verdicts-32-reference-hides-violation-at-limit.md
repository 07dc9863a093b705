# In the reference checker, a limit hid a violation at the same depth

State: fixed

Found by a tester of large variants (a model). `--reference` gave `incomplete` or `violation` by the order of two declarations.

The first step that passed a limit ended the level. Now the rest of its states are still judged. A search for progress that meets a limit had the same effect, and is now undecided, as in the fast engine.

Cost: none. Test: `Limits.TheReferenceCheckerJudgesTheWholeLevel`.
