"""No damage to one coordinator's folder causes a wrong answer, and the cluster repairs it by itself.

DAMAGE_ROUNDS and DAMAGE_SEED make the random test longer, or different.
"""
import os
import random
import re
import shutil
import signal
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from etcd_member import await_writes, etcd_of
from local_cluster import COORDINATORS, eventually, litmus_job

PAGE_BYTES = 4096


class Witness:
    """Remembers every acknowledgement, and holds each later answer to it."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.keys = {}
        self.results = {}
        self.revoked = []

    def submit(self, index):
        key = f"key {len(self.keys)} {random.random()}"
        status, answer = self.cluster.api(index, "/api/v1/jobs", {"jobs": [litmus_job(note=key, key=key)]})
        if status == 200:
            job = answer["jobs"][0]["job"]
            assert job not in self.keys and answer["jobs"][0]["key"] == key
            self.keys[job] = key
        assert status in (0, 200, 503, 504), answer
        return status == 200 and job

    def add_history(self, last, index):
        """Ends the log with an entry of the given kind."""
        job = eventually(lambda: self.submit(index))
        if last == "result":
            self.cluster.call(index, "/cancel", {"jobs": [job]})
            (self.results[job],) = self.cluster.call(index, "/wait", {"jobs": [job], "timeout_s": 60})["jobs"]
        elif last == "revocation":
            self.revoked.append(self.cluster.run("token", f"user{job}").stdout.strip())
            self.cluster.call(index, "/revoke", {"user": f"user{job}"})

    def check(self, index):
        """False if this coordinator refuses; fails if it is wrong."""
        for token in self.revoked[-2:]:
            assert self.cluster.api(index, "/api/v1/jobs", token=token)[0] in (0, 401, 503)
        for job in [*list(self.keys)[-6:], *list(self.keys)[:2]]:
            for part in ("", "/variant"):
                status, answer = self.cluster.api(index, f"/api/v1/jobs/{job}{part}")
                assert status in (0, 200, 503), answer
                if status != 200:
                    return False
                if part:
                    assert self.keys[job] in answer["files"][0]["text"]
                else:
                    assert answer["key"] == self.keys[job]
                    assert job not in self.results or answer == self.results[job]
        return True

    def check_until_healed(self, victim):
        eventually(lambda: all([self.check(victim), self.submit(victim)]), 120)
        self.cluster.await_ready()
        for index in COORDINATORS:
            eventually(lambda: self.check(index))


def database(cluster, index):
    return cluster.dir / f"coordinator-{index}" / "etcd" / "member" / "snap" / "db"


def flip(path, offsets, bit):
    with open(path, "r+b") as file:
        for offset in offsets:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1 << bit]), offset)


def every_copy(content, text, shift):
    """The database keeps old copies of its pages, so each is hit."""
    return [found.start() + shift for found in re.finditer(re.escape(text), content)]


def newest_key(content):
    return max(re.findall(rb"log/\d{12}", content))


# Where to flip, from the database's bytes, and which bit.
AIMS = {
    "the newest key": lambda content: (every_copy(content, newest_key(content), 0), 0),
    "the newest key's number": lambda content: (every_copy(content, newest_key(content), 15), 0),
    "an old key, to past the end": lambda content: (every_copy(content, b"log/%012d" % 1, 13), 2),
    "an old key, to its neighbour": lambda content: (every_copy(content, b"log/%012d" % 3, 15), 0),
    "the key token": lambda content: (every_copy(content, b"\x05token", 1), 0),
    "the consistent index": lambda content: (every_copy(content, b"consistent_index", 19), 0),
}


@pytest.fixture(scope="module")
def shared(start_shared_cluster):
    return Witness(start_shared_cluster(0))


@pytest.mark.parametrize("aim,last", [*((aim, "submission") for aim in AIMS),
                                      ("the newest key", "result"), ("the newest key", "revocation")])
def test_a_flipped_bit_in_the_database(shared, aim, last):
    cluster = shared.cluster
    for _ in range(3):
        shared.add_history(last, 0)
    await_writes(cluster, 1)
    cluster.kill(1)
    offsets, bit = AIMS[aim](database(cluster, 1).read_bytes())
    assert offsets
    flip(database(cluster, 1), offsets, bit)
    (cluster.dir / "coordinator-1" / "etcd" / "high-water").unlink()  # As in a store that 0.1.0 wrote.
    cluster.start_coordinator(1)
    shared.check_until_healed(1)


@pytest.mark.parametrize("false_number", [2, 7, 401])
def test_an_entry_under_a_false_key_loses_no_job(start_cluster, false_number):
    """Entry 3 hides the one before it, takes the place after the last, or lands far past the end."""
    witness = Witness(start_cluster(0, port_offset=20))
    for _ in range(5):
        witness.add_history("submission", 1)
    await_writes(witness.cluster, 1)
    witness.cluster.kill(1)
    path = database(witness.cluster, 1)
    assert newest_key(path.read_bytes()) == b"log/%012d" % 6
    path.write_bytes(path.read_bytes().replace(b"log/%012d" % 3, b"log/%012d" % false_number))
    witness.cluster.start_coordinator(1)
    witness.check_until_healed(1)


def test_a_damaged_member_and_a_sound_one_give_no_wrong_answer_without_the_third(shared):
    cluster = shared.cluster
    cluster.kill(0)
    shared.add_history("submission", 2)
    await_writes(cluster, 1)
    cluster.stop(1)
    flip(database(cluster, 1), *AIMS["the newest key"](database(cluster, 1).read_bytes()))
    cluster.start_coordinator(1)
    eventually(lambda: all([shared.check(1), shared.submit(1)]))
    cluster.up()
    shared.check_until_healed(1)


def test_a_damaged_text_that_nobody_asks_for_is_found_and_repaired(start_cluster):
    cluster = start_cluster(0, port_offset=20)
    victim = (cluster.await_ready() + 1) % 3
    jobs = [cluster.submit(0, litmus_job())[0]["job"]]
    cluster.call(0, "/cancel", {"jobs": jobs})
    cluster.call(0, "/wait", {"jobs": jobs, "timeout_s": 60})
    await_writes(cluster, victim)
    flip(database(cluster, victim), every_copy(database(cluster, victim).read_bytes(), b"blob/", 80), 0)
    log = cluster.dir / "logs" / f"coordinator-{victim}.log"
    eventually(lambda: re.search("blob/.* is saved again", log.read_text()))


def damage_value(cluster, key, *indices):
    """Flips one bit of the value whose key matches, on each of these disks."""
    time.sleep(0.3)
    for index in indices:
        content = database(cluster, index).read_bytes()
        frames = re.finditer(b"(?s)" + key + rb".{1,16}?\x28\xb5\x2f\xfd", content)
        offsets = [found.end() + 30 for found in frames]
        assert offsets
        flip(database(cluster, index), offsets, 0)


def damage_etcds_log(cluster, key, *indices):
    """The same in etcd's own log. It adds a multiple of CRC-32C's polynomial, which etcd cannot see."""
    for index in indices:
        for path in (cluster.dir / f"coordinator-{index}").glob("etcd/member/wal/*.wal"):
            for found in re.finditer(b"(?s)" + key + rb".{1,4}?\x28\xb5\x2f\xfd", path.read_bytes()):
                for bit in (bit for bit in range(33) if 0x105EC76F1 >> bit & 1):
                    flip(path, [found.end() + 30 + bit // 8], bit % 8)


def log_of(cluster, index):
    return (cluster.dir / "logs" / f"coordinator-{index}.log").read_text()


def checks_of(cluster, index):
    """How often it has read all of a new database. The first start is one such time."""
    return log_of(cluster, index).count("the new database is checked")


def test_a_damaged_entry_that_all_have_read_is_found_and_repaired(start_cluster):
    witness = Witness(start_cluster(0, port_offset=20))
    for _ in range(3):
        witness.add_history("submission", 0)
    await_writes(witness.cluster, 1)  # A commit that is under way would write a sound copy of the page.
    damage_value(witness.cluster, b"log/%012d" % 3, 1)
    eventually(lambda: re.search("log/0+3 .* is saved again", log_of(witness.cluster, 1)))


def write_until_a_snapshot(cluster, index):
    """etcd then drops the start of its log, so a member that has missed it all gets the whole database."""
    folder = cluster.dir / f"coordinator-{index}"

    def write(_):
        with etcd_of(cluster, index) as post:
            while not any(folder.glob("etcd/member/snap/*.snap")):
                post("kv/deleterange")

    with ThreadPoolExecutor(32) as pool:
        list(pool.map(write, range(32)))


@pytest.mark.parametrize("restarted", [False, True])
def test_a_snapshot_does_not_destroy_the_last_sound_copy(start_cluster, restarted):
    """As after a snapshot has spread one disk's damage. A restarted member must read the log anew."""
    witness = Witness(start_cluster(0, port_offset=20))
    cluster = witness.cluster
    away = (cluster.await_ready() + 1) % 3
    others = [index for index in COORDINATORS if index != away]
    for last in "submission", "result", "submission":
        witness.add_history(last, away)
    eventually(lambda: any((cluster.dir / f"coordinator-{away}" / "etcd.kept").iterdir()))
    checks = checks_of(cluster, away)
    await_writes(cluster, away)
    if restarted:
        cluster.kill(away)
    else:
        cluster.signal(f"coordinator-{away}", signal.SIGSTOP)
    for index in others:
        write_until_a_snapshot(cluster, index)
    damage_etcds_log(cluster, rb"log/0{11}[23]", *COORDINATORS)
    for index in others:  # Or one would mend the other.
        cluster.signal(f"coordinator-{index}", signal.SIGSTOP)
    damage_value(cluster, rb"(log/0{11}[23]|blob/[0-9a-f]{32}/0000)", *others)
    for index in others:
        cluster.signal(f"coordinator-{index}", signal.SIGCONT)
    eventually(lambda: "is damaged" in str(cluster.call(others[0], "/cluster")["troubles"]))
    if restarted:
        cluster.start_coordinator(away)
    else:
        cluster.signal(f"coordinator-{away}", signal.SIGCONT)
    eventually(lambda: checks_of(cluster, away) > checks, 120)
    cluster.down()
    cluster.up()
    for index in COORDINATORS:
        assert witness.check(index)


def test_a_refilled_member_is_not_ready_until_it_has_checked_what_it_got(start_cluster):
    cluster = start_cluster(0, port_offset=20)
    for user in range(200):
        cluster.call(0, "/revoke", {"user": f"user{user}"})
    cluster.stop(2)
    for index in 0, 1:
        write_until_a_snapshot(cluster, index)
    shutil.rmtree(cluster.dir / "coordinator-2")
    checks = checks_of(cluster, 2)
    eventually(lambda: cluster.call(0, "/cluster")["coordinators"][2]["state"] == "unreachable")
    cluster.start_coordinator(2)
    eventually(lambda: cluster.call(2, "/cluster")["ready"]
               or cluster.call(0, "/cluster")["coordinators"][2]["state"] == "ready", 120)
    assert checks_of(cluster, 2) > checks


def test_texts_and_results_that_no_disk_has_cost_only_their_own_jobs(start_cluster):
    cluster = start_cluster(1, port_offset=20)
    (done,) = cluster.submit(0, litmus_job(note="done"))
    (done,) = cluster.call(0, "/wait", {"jobs": [done["job"]], "timeout_s": 60})["jobs"]
    cluster.kill("worker-0")
    (victim,) = cluster.submit(0, litmus_job(note="victim"))
    # Two texts, a result and a trace. One that is only in etcd's log would come back sound.
    for index in COORDINATORS:
        eventually(lambda: len(set(re.findall(rb"blob/\w{32}/", database(cluster, index).read_bytes()))) == 4)
    cluster.down()
    damage_value(cluster, rb"blob/[0-9a-f]{32}/0000", *COORDINATORS)
    cluster.up()

    (healthy,) = cluster.submit(0, litmus_job(note="done"))
    assert healthy["reused_from"] is None
    victim, healthy = cluster.jobs("wait", victim["job"], healthy["job"])
    assert healthy["verdict"] == done["verdict"]
    assert victim["verdict"] == "incomplete" and "text is damaged" in victim["reason"]
    # The new job has saved the same trace again, and that gives the violation back.
    listed = {job["job"]: job for job in cluster.call(1, "/jobs")["jobs"]}[done["job"]]
    assert listed["damaged"] and listed["violation"]["kind"] == done["violation"]["kind"]
    for command in ["status"], ["status", done["job"]], ["status", victim["job"]], ["report"]:
        assert cluster.run(*command).returncode in (0, 1, 3), command
    assert cluster.api(2, f"/api/v1/jobs/{victim['job']}/variant")[0] == 500
    cluster.submit(0, litmus_job(note="victim"))
    assert "victim" in cluster.call(2, f"/jobs/{victim['job']}/variant")["files"][0]["text"]


def live_pages(content):
    """The pages of a bbolt file that hold its present data."""
    def walk(page):
        _, flags, count, _ = struct.unpack_from("<QHHI", content, page * PAGE_BYTES)
        yield page
        for item in range(page * PAGE_BYTES + 16, page * PAGE_BYTES + 16 + 16 * count, 16):
            kind, place, key_bytes, _ = struct.unpack_from("<IIII", content, item)
            if flags == 1:
                yield from walk(struct.unpack_from("<Q", content, item + 8)[0])
            elif kind == 1 and (bucket := struct.unpack_from("<Q", content, item + place + key_bytes)[0]):
                yield from walk(bucket)

    meta = max((0, PAGE_BYTES), key=lambda start: struct.unpack_from("<Q", content, start + 64))
    return list(walk(struct.unpack_from("<Q", content, meta + 32)[0]))


def random_target(folder, dice):
    """A file and an offset. Most bytes are dead or well guarded, so the others get more than their share."""
    path = folder / "member" / "snap" / "db"
    content = path.read_bytes()
    kind = dice.choice(("any file", "log record", "meta", "page head", "page", "root page", "near a key"))
    try:
        pages = live_pages(content)
    except (struct.error, RecursionError):  # etcd was writing, or an earlier flip is still there.
        kind = "any file"
    if kind == "any file":
        path = dice.choice([one for one in sorted(folder.rglob("*"))
                            if one.is_file() and one.suffix != ".tmp" and one.stat().st_size])
        return path, dice.randrange(max(1, len(path.read_bytes().rstrip(b"\0"))))
    if kind == "log record":
        path = max(folder.glob("member/wal/*.wal"))
        content, starts = path.read_bytes(), [0]
        while header := int.from_bytes(content[starts[-1]:starts[-1] + 8], "little"):
            starts.append(starts[-1] + 8 + (header & (1 << 56) - 1) + (header >> 56 & 7))
        return path, dice.choice(starts[-20:-1]) + dice.randrange(12)
    if kind == "meta":
        return path, dice.choice((0, PAGE_BYTES)) + dice.randrange(80)
    if kind == "near a key":
        key = dice.choice((newest_key(content), b"token", b"serial", b"blob/", b"consistent_index"))
        places = every_copy(content, key, dice.randrange(-20, 30))
        return path, dice.choice([place for place in places if place // PAGE_BYTES in pages] or places)
    start = (pages[0] if kind == "root page" else dice.choice(pages)) * PAGE_BYTES
    used = len(content[start:start + PAGE_BYTES].rstrip(b"\0"))
    return path, start + dice.randrange(48 if kind == "page head" else max(1, used))


def test_random_flips_while_stopped_or_running(start_cluster):
    """One disk takes them all, so they add up."""
    witness = Witness(start_cluster(0, port_offset=20))
    cluster, dice = witness.cluster, random.Random(os.environ.get("DAMAGE_SEED", "1"))
    victim = dice.choice(COORDINATORS)
    folder = cluster.dir / f"coordinator-{victim}" / "etcd"
    for _ in range(int(os.environ.get("DAMAGE_ROUNDS", "10"))):
        witness.add_history(dice.choice(("submission", "result", "revocation")), (victim + 1) % 3)
        time.sleep(0.15)
        halt = dice.choice((cluster.kill, cluster.stop, None))
        if halt:
            halt(victim)
        path, offset = random_target(folder, dice)
        bit = dice.randrange(8)
        print(time.strftime("%X"), halt and halt.__name__, path.name, offset, bit, flush=True)
        flip(path, [offset], bit)
        if halt:
            cluster.start_coordinator(victim)
        witness.check_until_healed(victim)
