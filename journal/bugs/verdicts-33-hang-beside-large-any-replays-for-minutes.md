# A hang beside a wide `any` replayed for minutes

State: fixed

Found by a tester of large variants (a model). With 3,000,000 values, a search of one state was followed by 241 s of replay.

The run that leads into a large hang listed every value at each of its 20,000 steps. It now samples them, as do the other runs of a replay. And the replay's search of one team no longer takes
the steps of the others only to drop them. The bug's script now takes 5 s in all.

Cost: none. Test: `LargeHang.ReplaysBesideAWideChoice`.
