# A revoked name with many ids left the bookmarks without any revocation

State: fixed

Found by a tester (a model), by reading. A worker that always starts on an empty folder has a new id each time, and the revocation of its name lists them all. Bookmarks carried the last whole revocations that fit.
This one did not fit, so they carried neither it nor any before it, and a restore on old disks forgot them all.

**Fix.** The index cuts a revocation into pieces of eight ids, each with the name. Since then, [whole lists](store-bookmarks-held-fifty-revocations.md) have replaced what bookmarks carried, and its test.
