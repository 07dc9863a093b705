"""Open bugs that only a cluster shows. Each test waits for the right answer or for the known wrong one."""
from known_bugs import expect, known_bug
from local_cluster import COORDINATORS, eventually
from test_damage import damage_value, database
from test_gate import save_job
from test_operator import serves_unless, start

PORT = 25400


@known_bug("store-new-entry-lost-on-all-disks")
def test_an_entry_that_no_disk_has_costs_only_its_own_job(start_cluster):
    cluster = start_cluster(0)
    for _ in range(4):
        save_job(cluster, *COORDINATORS)
    for index in COORDINATORS:  # An entry that is only in etcd's log would come back sound.
        eventually(lambda: b"log/%012d" % 4 in database(cluster, index).read_bytes())
    cluster.down()
    damage_value(cluster, b"log/%012d" % 3, *COORDINATORS)
    start(cluster, *COORDINATORS)
    expect(serves_unless(cluster, 0, "log/%012d is damaged" % 3), right=True, known=False)
