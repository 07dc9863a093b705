# Sound stores that took no writes for a while stay "damaged"
State: open

Found by a tester of the fixes to the store and the nights (a model). 0.3.0 has it too.

**How it shows.** On all three coordinators etcd's log takes no writes, while the rest of each folder does. Once that is mended, they still refuse, and advise `restore`, which voids all tokens. A restart serves at once, with nothing lost.

**Cause.** An etcd that twice fails to start on a folder that can be written marks its disk as damaged. With two such disks no etcd is started again, so nothing clears the mark.
It was found too late for a fix to be tried.

No test is expected to fail, since only a wait shows that the refusal does not lapse.
