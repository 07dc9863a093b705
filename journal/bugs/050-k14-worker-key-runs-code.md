# Whoever had `worker.key` could run code on every worker, and feed any group

State: partly fixed; the rest: no fix possible

**Found by** the reader of the lists of promises and known issues (a model).

**How it showed.** By reading. Members loaded the native code that a peer sent, and took a message from any link for that of the member which it named.

**Cause.** Links between workers proved only the key that is in every image.

**Fix.** Each worker compiles its own code, and the transfer is deleted. Each end of a link signs a value that TLS exports for that link and role, with an Ed25519 key that follows from its own secret. Assignments carry the members' public keys, and a task passes on only what comes from the key that is named for the sender. Routes go by key too, so nobody can draw another's messages.

**Cost.** Every member compiles: when sharing was added, a group of 32 took 37 s of processor time without it, and 1.3 s with it. Members compile side by side. Each link costs a signature and a check at each end, and a message nothing but a comparison.

**Test.** `tests/cluster/test_strangers.py`, `Links.EachEndProvesTheKeyOfItsOwnSecret`, `Links.AProofFromAnotherLinkIsRefused`.

**Not taken.** A secret for each group would be known to a member that is later revoked. A code on each message would cost a second pass over all states.

**Left.** Whoever has `worker.key` can still join under a new name. Results then name that worker. [No fix exists](cluster-18-shared-worker-key.md) while workers join with no operator.
