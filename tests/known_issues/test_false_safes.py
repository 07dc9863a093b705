"""Variants with a bug that are called `safe`."""
from known_bugs import check, expect, known_bug


@known_bug("070-new-passing-exemption-hides-starvation")
def test_an_exemption_that_comes_and_goes_hides_no_starvation(tmp_path):
    """The guest is owed a seat again and again, and may find it taken each time."""
    text = """param BLINKS = true; fabric { cpu = sc; } host h { mem taken: bool; mem closed: bool; }
        service regular on h { loop { taken = true; taken = false; } }
        service guest on h { loop { if (!taken) { fair progress(seat); } } }
        service sign on h { while (BLINKS) { closed = true; closed = false; } }
        exempt seat when h.closed;"""
    assert check(tmp_path, text, "-DBLINKS=false")["violation"]["kind"] == "starved"
    expect(check(tmp_path, text)["verdict"], right="violation", known="safe")


@known_bug("verdicts-default-bounds-decide")
def test_a_send_queue_of_no_stated_size_may_be_short(tmp_path):
    text = """fabric { } host a { } host b { mem x: 0..3; } qp link: a <-> b;
        process p on a { for (n in 1..3) { write(link, b.x, n); } for (n in 1..3) { poll(link); } }"""
    assert check(tmp_path, text, "-Dfabric.depth=2")["violation"]["kind"] == "overflow"
    expect(check(tmp_path, text)["verdict"] == "safe", right=False, known=True)


@known_bug("070-10-post-behind-a-death")
def test_an_adapter_that_is_said_to_be_dead_may_still_send_a_later_post(tmp_path):
    text = """fabric { nic_failures = 1; dead_adapter = flushes; } host a { } host b { mem hit: bool; }
        qp link: a <-> b; service late on a { await (failed(link)); write(link, b.hit, true); }
        process idle on b { } invariant !b.hit;"""
    expect(check(tmp_path, text)["verdict"], right="violation", known="safe")


@known_bug("070-new-timer-is-never-late-behind-a-poll")
def test_a_timer_may_start_late_behind_a_poll(tmp_path):
    """The heir sees no holder, yet its timer starts after the holder's lease, and so waits for it."""
    text = """param STORE = false; fabric { }
        host a { mem wants: bool; mem done: bool; mem spare: bool; } host b { }
        qp own: a <-> b; timer lease on a; timer grace on a outlasts lease;
        process heir on a {
          flush(own); mfence; poll(own);
          if (STORE) { spare = true; }
          start(grace);
          if (!wants) { await (expired(grace)); }
          done = true;
        }
        process holder on a { wants = true; mfence; start(lease); await (done); stop(lease); }"""
    assert check(tmp_path, text, "-DSTORE=true")["violation"]["kind"] == "stuck"
    expect(check(tmp_path, text)["verdict"], right="violation", known="safe")
