# The full night

**The questions.** One machine of 32 cores shows that a share of the night gets the right answers. It cannot show what many jobs at once keep of one thread's speed when each worker has a core of its own and a network between them.

1. On 32 and then 128 workers: does a share of the night, at full size, end with the same counts and digests, and where does the time go? What do lost machines cost it on 128?
2. Only if those work, on 1,000: does the whole night end within 10 minutes at 70%, and how long do small jobs wait beside it?

Machines have 8 cores and run 8 workers each, since 125 of them start far sooner than 1,000.
