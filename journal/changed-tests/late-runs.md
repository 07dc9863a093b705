# Tests that the late runs changed

Each demanded what [fabric 7 rightly changes](../late-runs.md).

| test | change |
|---|---|
| `dead-adapter-still-places.ring` | Its owner now closes the end. `settle` alone was `safe`, and is the violation of `dead-adapter-still-accepts.ring`. |
| `closed-end-lands-its-result.ring` | `ERROR=TIME_OUT` was `safe`, and is a violation. With a `poll` or a `reset` it is `safe`, which is new. |
| `Fabric.AnAdapterDiesWithoutItsReliableEnds` | It takes the adapter's stop after its death, and asserts the same. |
| `Grounds` | Two cases of a dead adapter on `srd` became one, since that assumption is gone. Three phrases have new words. |
| `known_issues/test_false_safes.py` | Deleted. Both cases are litmus tests now, as is the false violation of an old atomic. |

Seven planted bugs were pointed at the moved code.
