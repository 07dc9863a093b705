# A `poll` or `recv` can pass its thread's plain stores

State: open

Found while fixing [the same for late receives](verdicts-poll-passes-late-receive.md).

**How it shows.** A thread stores a word and then polls. Another waits for the room that this makes, and loads the old value. On x86 that cannot happen, so the violation is false.
The same goes for a `recv` whose receive the peer waits for. It adds runs and loses none.

**What is mended.** The call waits for its stores [where that loses no run](verdicts-recv-behind-a-receive-is-a-fence.md). So the bug needs a load or a test behind the call, before the next fence.

**Why the rest is open.** A wait would make such a call an `mfence`. Without the completion queue's lock it is none, so a protocol that lacks a fence there would be `safe`.
A false `safe` costs more than a needless fence. The right fix keeps the call's effect in the store buffer, as a post's is.

**What to do.** Put an `mfence` between the store and the call.

**Expected to fail.** `test_the_room_of_a_poll_shows_behind_an_earlier_store_though_a_load_follows` in tests/known_issues.
