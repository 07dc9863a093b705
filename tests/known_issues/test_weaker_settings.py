"""Weaker settings that lack a run of a stronger one."""
from known_bugs import check, expect, known_bug


@known_bug("070-new-default-atomics-lack-a-run")
def test_an_earlier_read_may_be_sampled_amid_an_atomic_by_default_too(tmp_path):
    text = """fabric { } host a { mem phase_seen: 0..2; mem before: 0..8; }
        host b { mem count: 0..8; mem phase: 0..2; mem own_view: 0..8; } qp link: a <-> b;
        process p on a {
          read(link, b.phase, phase_seen); fetch_add(link, b.count, 2, before); poll(link); poll(link);
        }
        process c on b { count = 6; phase = 1; phase = 2; mfence; own_view = count; }
        final a.phase_seen != 1 || a.before != 0 || b.own_view != 6 || b.count != 2;"""
    assert check(tmp_path, text, "-Dfabric.atomics=ordered")["verdict"] == "violation"
    expect(check(tmp_path, text)["verdict"], right="violation", known="safe")


@known_bug("070-new-early-notice-is-never-late")
def test_a_notice_that_may_be_early_may_be_late_too(tmp_path):
    text = """fabric { landing = ordered; notice = %s; } host a { } host b { }
        qp data: a <-> b; qp bell: a <-> b;
        process p on a { send(data, 3); poll(data); send(bell, 1); }
        service c on b { await (has_notice(bell)); assert(has_notice(data)); }"""
    assert check(tmp_path, text % "ordered")["verdict"] == "violation"
    expect(check(tmp_path, text % "early")["verdict"], right="violation", known="safe")
