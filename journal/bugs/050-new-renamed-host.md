# A new host name let a worker escape its revocation

State: partly fixed

Found by a tester of the operator's tools (a model).

**Cause.** The host's name went into both the worker's id and its default name.

**Fix.** The folder notes the name that the machine first had, with its machine id and its network cards' addresses. While those are the same, the id follows from that first name, so the ids of 0.5.0 stay. The machine id alone would not do, since clones often share it.

**Cost.** None.

**Left.** A container with no card of its own is still known by its name. The first fix trusted its machine id, and a tester showed that clones then shared an id. A folder that is moved gets a new id.

**Test.** The test of `own_secret` in log_folder_test.cc.
