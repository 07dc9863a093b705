# Litmus files that changed with fabric 8

Read by a second reader (a model), who changed none of them, and ran the old and new texts under 0.7.0 and under fabric 8. No `expect` has another verdict. Five texts changed.

| file | the old text under fabric 8 | finding |
|---|---|---|
| `dead-adapter-cannot-be-reset` | With `FLUSHES=1`, a violation in place of `safe`. | The verdict is right: an adapter that has died can stop later, and that fails an end which was reset meanwhile. It stops only once, so the new text resets twice. It still tells a silent end from one that flushes, and nothing else gives its violation. The changelog has the step. |
| `resets-for-ever` | `incomplete` in place of `safe`. | The verdict is right, though cautious: the model leaves out the saved answer to a discarded atomic, and no longer asks whether anyone would look. The new text writes. `stale = 2` still makes a step wait, which is what the file is about, but it no longer piles up requests that have answers. The changelog has the step. |
| `arm-pollers-look-only-under-their-lock` | With `CLEANS_UP=true`, `stuck` in place of `safe`. | The verdict follows from the rule: `stop` can pass the `recv` before it, so a thread that looks without the lock finds a notice that is gone. The `store_fence` comes once, behind the last message, so all the polling that the file is about is as it was. The changelog has the step. |
| `arm-test-passes-any-read` | The same verdicts in the two cases that run the changed line. | The `store_fence` is not needed today, since a `recv` that follows no store and no other call has no store of its own. It is harmless: it leaves the test that runs ahead as the only cause of that violation. |
| `exempt-deadlock-is-no-excuse-for-an-optional-abort` | `safe` in place of `stuck`. | The old line pinned [a false violation](../bugs/070-19-abort-beside-a-shutdown.md): each of its runs gives up as it may, or ends with nothing owed. In the new text the `abort` lies behind the shutdown, and 0.7.0 also finds it `stuck`. The only deadlock is still exempt and an `abort` is still in reach, so a proof that took that for a way out still fails it. A variant needs no step for this. |

Two planted bugs follow their code. `fenced-post-shows-calls` still drops both of the terms that `calls_tell` had, and `any-revoke-denies-an-orphan` still spoils the orphans of every region.

## Later changes, which no second reader has checked

Two lines for `notice = early` with `landing = ordered` went from `safe` to a violation. That of `early-notice-can-be-late` pinned [a false `safe`](../bugs/070-new-early-notice-is-never-late.md). That of `write-passes-notice` was right under the old rule, and is the price of the fix.
