"""Text that no run uses, and that changes a verdict."""
from known_bugs import check, expect, known_bug


@known_bug("070-new-dead-write-sizes-a-queue")
def test_a_write_that_never_runs_gives_the_placement_queue_no_room(tmp_path):
    text = """fabric { } host a { mem off: bool; }
        host b { mem left: bool; mem right: bool; mem two[2]: bool; }
        qp data: a <-> b { placement = any; unplaced = 1; } qp bell: a <-> b;
        process p on a {
          write(data, b.left, true); poll(data); write(data, b.right, true); poll(data); send(bell, 0);
        }
        process c on b { recv(bell); assert(left || right); }
        service unused on a { await (off); %s }"""
    plain, wide = (check(tmp_path, text % code) for code in ("", "write(data, b.two[0], {true, true});"))
    expect(plain["verdict"] == wide["verdict"], right=True, known=False)


@known_bug("070-new-unused-pair-lets-a-notice-outrun")
def test_a_queue_pair_that_nobody_uses_changes_no_verdict(tmp_path):
    text = """fabric { } host a { } host b { } receives stock on b: 1 = 0;
        qp data: a <-> b { transport = srd; rnr = fail; receives = stock; } qp hello: a <-> b; %s
        timer busy on b; timer patience on a outlasts busy;
        process server on b { start(busy); send(hello, 1); post_recv(stock); mfence; stop(busy); }
        process client on a {
          recv(hello); start(patience); await (expired(patience)); send(data, 1); assert(poll(data) == OK);
        }"""
    plain, other = (check(tmp_path, text % pair) for pair in ("", "qp idle: a <-> b { path = 1; }"))
    expect(plain["verdict"] == other["verdict"], right=True, known=False)
