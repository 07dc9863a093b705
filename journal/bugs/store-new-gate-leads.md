# A read-only disk or a lack of descriptors misled the gate

State: fixed

These were leads: one from a tester of the operator's tools (a model), and two from a reading of the code against etcd and Linux (by a model).

**A disk that takes no writes** was chosen in every cold round, and its start failed before etcd ran, so it never counted as failing. The other two then never started. A failed write in a
stop or a start now counts as a failing etcd, which a round passes over. Test: `test_a_disk_that_takes_no_writes_is_left_out_of_a_cold_round`.

**A lack of descriptors or memory** made etcd's log look damaged and the high-water mark look absent, so a sound store could be set aside. These errors now fail the order, and the round
is tried again. Test: `Wal.IsNotDamagedByALackOfDescriptors`.

**The room that a coordinator needs** was understated. A member that lags receives the whole database as a second file, and `etcd.damaged/` may hold a third. The manual now asks for three times the store.

None of this has a cost that was measured.
