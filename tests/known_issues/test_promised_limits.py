"""Variants within the manual's limits that get no verdict, or no shortest trace."""
from known_bugs import check, expect, known_bug, ringcheck


@known_bug("050-new-two-bounds-stop-at-255")
def test_an_unstated_store_buffer_is_raised_as_far_as_needed(tmp_path):
    text = """fabric { } host h { mem x: 0..1100; }
        process p on h { for (i in 1..%d) { x = i; } } process c on h { await (x > 0); await (x != 1); }"""
    assert check(tmp_path, text % 300)["verdict"] == "safe"
    result = check(tmp_path, text % 1100)
    expect((result["verdict"], result["cause"]), right=("safe", None), known=("incomplete", "default_bound"))


@known_bug("050-new-only-60-threads-may-revoke")
def test_every_thread_of_a_host_may_revoke(tmp_path):
    (tmp_path / "a.ring").write_text("""fabric { cpu = sc; } host h { mem x: bool; mem turn: 0..61; }
        region buffer on h { x }
        process owner[i in 61] on h { await (turn == i); revoke(buffer); turn = i + 1; }""")
    done = ringcheck("check", tmp_path / "a.ring", "--workers=2")
    expect((done.returncode, "at most 60 threads" in done.stderr), right=(0, False), known=(2, True))


@known_bug("050-new-finished-search-is-not-minimal")
def test_a_finished_search_beside_full_queues_gives_a_minimal_trace(tmp_path):
    text = """fabric { } host a { mem x: 0..9; } host b { mem y: bool; } qp q[i in 2]: a <-> b;
        service fill[i in 2] on a { loop { if (!has_room(q[i])) { poll(q[i]); } write(q[i], b.y, true); } }
        process w on a { for (i in 1..6) { x = i; mfence; } }
        process r on a { await (x == 6); assert(false); }"""
    stated, plain = (check(tmp_path, text, *bound)["violation"] for bound in (["-Dfabric.depth=4"], []))
    assert stated["minimal"] and stated["depth"] == plain["depth"]
    expect(plain["minimal"], right=True, known=False)


@known_bug("050-k31-answer-depends-on-the-machine")
def test_sizing_the_queues_needs_no_more_memory_than_the_search(tmp_path):
    """With `stores = 8` it is safe in the same memory."""
    text = """fabric { cpu = arm; } host tx { } host rx { mem x: 0..60; mem f[4]: 0..3; mem never: bool; }
        qp link: tx <-> rx;
        process writer on tx { for (i in 1..60) { write(link, rx.x, i); poll(link); } }
        process reader on rx {
          for (i in 0..2) { f[i] = 1; } await (x == 60); if (x == 3) { never = true; }
        }
        service idle[n in 16] on rx {
          const i = n % 4;
          await (never); loop { f[i] = f[(i + 1) % 4]; f[i] = f[(i + 2) % 4]; f[i] = f[(i + 3) % 4]; }
        }"""
    result = check(tmp_path, text, "--memory=256MiB", "--exhaustive")
    expect((result["verdict"], "sizing the queues" in str(result["reason"])),
           right=("safe", False), known=("incomplete", True))


@known_bug("070-new-hang-after-an-early-death-is-not-minimal")
def test_a_death_before_the_first_post_gives_the_shortest_hang(tmp_path):
    text = """fabric { nic_failures = 1; dead_adapter = flushes; } host a { } host b { } qp link: a <-> b;
        service caller on a { send(link, 0); if (poll(link) != OK && has_completion(link)) { poll(link); } }
        process callee on b { recv(link); }"""
    literal, quick = (check(tmp_path, text, *options)["violation"] for options in (["--literal"], []))
    expect(quick["minimal"] and quick["depth"] > literal["depth"], right=False, known=True)
