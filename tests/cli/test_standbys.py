"""A variant that says how many faults it outlives gets no excuse for a broken standby, whatever that looks
like. Each of these gives up one fault too soon."""
import pytest
from cli_support import run_json

UNASKED_STANDBYS = {
    "a standby whose own server would answer, but is never asked": """fabric { link_failures = 1; }
        host a { } host b { } qp q[i in 2]: a <-> b { path = i; }
        process p on a { send(q[0], 0); if (poll(q[0]) != OK) { %s; } }
        service server[i in 2] on b { recv(q[i]); send(q[i], 0); }""",
    "a standby on which only the peer posts": """fabric { link_failures = 1; } host a { } host b { }
        qp q[i in 2]: a <-> b { path = 0; }
        process p on a {
          send(q[0], 0);
          if (poll(q[0]) == OK) { return; }
          await (quiet());
          if (!has_notice(q[1])) { %s; }
        }
        service heir on b { await (failed(q[0])); send(q[1], 0); }"""}

DISGUISED_STANDBYS = {
    "a manager is declared first": """fabric { loss = 2; } qp first: a <-> b { reuse = fresh; }
        qp manager: a <-> b { reliable = true; } qp standby: a <-> b { path = 1; reliable = true; }
        process p on a {
          for (attempt in 0..1) {
            if (attempt > 0) { reset(first); send(manager, 0); recv(manager); }
            write(first, b.slot, true);
            if (poll(first) == OK) { return; }
          }
          read(standby, b.yes, got); poll(standby);
          if (!got) { %s; }
        }
        service handler on b { loop { recv(manager); reset(first); send(manager, 0); } }""",
    "a probe is lost": """fabric { loss = 2; } qp first: a <-> b; qp probe: a <-> b; qp standby: a <-> b;
        qp manager: a <-> b { reliable = true; }
        process p on a {
          write(first, b.slot, true);
          if (poll(first) == OK) { return; }
          read(probe, b.slot, got);
          if (poll(probe) == OK) { return; }
          send(manager, 0); recv(manager);
          write(standby, b.slot, true);
          if (poll(standby) != OK) { %s; }
        }
        service handler on b { recv(manager); close(standby); send(manager, 0); }""",
    "the wrong status is tested": """fabric { loss = 1; rnr = fail; } receives pool on b: 1 = 1;
        qp first: a <-> b { receives = pool; } qp standby: a <-> b { path = 1; reliable = true; }
        process p on a {
          write(first, b.slot, true);
          var status: 0..4 = poll(first);
          if (status == RNR_EXC) { write(standby, b.slot, true); assert(poll(standby) == OK); }
          else if (status != OK) { %s; }
        }""",
    "its status is ignored": """fabric { loss = 1; }
        qp first: a <-> b; qp standby: a <-> b { path = 1; reliable = true; }
        process p on a {
          write(first, b.slot, true);
          if (poll(first) != OK) { close(standby); send(standby, 1); poll(standby); %s; }
        }"""}


def expect_to_fail(folder, text, rails=2):
    (folder / "a.ring").write_text(text % "abort" + f"\nmay_abort faults >= {rails};")
    [result] = run_json("check", folder / "a.ring", "--workers", 2, status=1)
    assert result["violation"]["kind"] == "abort"


@pytest.mark.parametrize("case", UNASKED_STANDBYS)
def test_a_standby_that_is_never_asked_is_found(tmp_path, case):
    expect_to_fail(tmp_path, UNASKED_STANDBYS[case])


@pytest.mark.parametrize("case", DISGUISED_STANDBYS)
def test_a_standby_in_disguise_is_found(tmp_path, case):
    hosts = "host a { mem got: bool; } host b { mem slot: bool; mem yes: bool; }"
    text = DISGUISED_STANDBYS[case]
    expect_to_fail(tmp_path, hosts + text, rails=3 if "loss = 2" in text else 2)


def test_a_channel_for_the_set_up_does_not_excuse_two_rails_on_one_adapter(tmp_path):
    expect_to_fail(tmp_path, """fabric { nic_failures = 1; dead_adapter = flushes; }
        host a { } host b { } qp first: a <-> b; qp standby: a <-> b; qp setup: a <-> b { reliable = true; }
        process p on a { send(setup, 0); send(first, 1); send(standby, 1); }
        service c on b {
          recv(setup);
          choose { when (has_notice(first)) { return; } when (failed(first)) { } }
          choose { when (has_notice(standby)) { return; } when (failed(standby)) { } }
          %s;
        }""")


def test_nor_does_one_on_which_the_receiver_asks_for_a_resend(tmp_path):
    expect_to_fail(tmp_path, """
        fabric { nic_failures = 1; dead_adapter = flushes; } host a { } host b { mem got: bool; }
        qp q[2]: a <-> b; qp control: a <-> b { path = 2; reliable = true; }
        process sender on a { write(q[0], b.got, true, imm = 1); }
        service again on a { recv(control); write(q[1], b.got, true); send(control, poll(q[1]) == OK); }
        service receiver on b {
          choose { when (has_notice(q[0])) { return; } when (failed(q[0])) { } }
          send(control, 0);
          if (recv(control) == 0) { %s; }
        }""")


def test_a_last_resort_that_leads_to_no_rail_is_no_control_channel(tmp_path):
    expect_to_fail(tmp_path, """
        fabric { link_failures = 2; } host a { } host b { mem slot: bool; }
        qp q[i in 2]: a <-> b { path = i; } qp tcp: a <-> b { path = 2; reliable = true; }
        process p on a {
          var status: 0..4;
          for (i in 0..1) { write(q[i], b.slot, true); status = poll(q[i]); if (status == OK) { return; } }
          if (status == FLUSHED) { send(tcp, 1); poll(tcp); return; }
          %s;
        }""", rails=3)


FIRST_ADAPTER_DIES = """fabric { nic_failures = 1; dead_adapter = flushes; }
    host a { } host b { mem got: bool; mem lost: bool; }"""
PEER_ANSWERS = """fabric { link_failures = 1; } host a { } host b { }
    qp first: a <-> b; qp standby: a <-> b { path = 1; reliable = true; }
    service heir on b { await (failed(first)); send(standby, 0); }"""
TWO_PATHS = """fabric { link_failures = 1; } host a { mem go: bool; } host b { }
    qp first: a <-> b; qp standby: a <-> b { path = 1; }
    process p on a { send(first, 1); if (poll(first) != OK) { %s; } }"""
TWO_RAILS_AND_A_RELIABLE_ONE = """fabric { link_failures = 2; } host a { } host b { mem slot: bool; }
    qp q[i in 2]: a <-> b { path = i; } qp tcp: a <-> b { path = 2; reliable = true; }"""

NEAR_MISSES = {
    "another thread watches both rails of one adapter": FIRST_ADAPTER_DIES + """
        qp first: a <-> b; qp standby: a <-> b; qp setup: a <-> b { reliable = true; }
        process p on a { send(setup, 0); send(first, 1); send(standby, 1); }
        service receiver on b {
          recv(setup);
          choose { when (has_notice(first)) { return; } when (got) { return; } when (lost) { %s; } }
        }
        service watcher on b {
          choose {
            when (has_notice(standby)) { got = true; }
            when (failed(first) && failed(standby)) { lost = true; }
          }
        }""",
    "a control channel reports that a reliable standby was not tried": FIRST_ADAPTER_DIES + """
        qp first: a <-> b; qp standby: a <-> b { path = 1; reliable = true; }
        qp control: a <-> b { path = 1; reliable = true; }
        process p on a { write(first, b.got, true, imm = 1); }
        service again on a { if (recv(control) == 1) { write(standby, b.got, true); } send(control, 0); }
        service receiver on b {
          choose { when (has_notice(first)) { return; } when (failed(first)) { } }
          send(control, 0); recv(control);
          %s;
        }""",
    "the client drains before it gives up": PEER_ANSWERS + """
        process p on a {
          send(first, 0); await (has_completion(first));
          if (failed(first) && !has_notice(standby)) { await (drained(first)); %s; }
        }""",
    "the client looks at the error again": PEER_ANSWERS + """
        process p on a {
          send(first, 0);
          if (poll(first) != OK && !has_notice(standby) && failed(first)) { %s; }
        }""",
    "the client waits for quiet": PEER_ANSWERS + """
        service p on a {
          send(first, 0);
          choose { when (has_notice(standby)) { } when (quiet() && failed(first)) { %s; } }
        }
        process idle on b { }""",
    "nobody wakes the standby's thread": TWO_PATHS + "service heir on a { await (go); send(standby, 1); }",
    "an heir that nobody wakes can give up too": TWO_PATHS + """
        service heir on a { await (go); send(standby, 1); if (poll(standby) != OK) { abort; } }""",
    "a keep-alive is a process": TWO_PATHS + "process pinger on a { send(standby, 0); }",
    "the standby carries credits": """fabric { link_failures = 1; } host a { mem credit: bool; } host b { }
        qp first: a <-> b; qp standby: a <-> b { path = 1; reliable = true; }
        process p on a { await (credit); send(first, 1); if (poll(first) != OK) { %s; } }
        process c on b { write(standby, a.credit, true); }""",
    "a probe on each path is taken for the data": """fabric { link_failures = 1; } host a { } host b { }
        qp data[i in 2]: a <-> b { path = i; } qp probe[i in 2]: a <-> b { path = i; }
        process p on a {
          for (i in 0..1) {
            flush(probe[0]);
            if (poll(probe[0]) == OK) { send(data[i], 1); if (poll(data[i]) == OK) { return; } }
          }
          %s;
        }""",
    "a keep-alive uses the standby": TWO_PATHS + "service pinger on a { send(standby, 0); }"}


@pytest.mark.parametrize("case", NEAR_MISSES)
def test_a_standby_that_looks_like_another_channel_is_found(tmp_path, case):
    expect_to_fail(tmp_path, NEAR_MISSES[case])


def test_one_control_channel_is_not_the_standby_of_two_rails(tmp_path):
    expect_to_fail(tmp_path, """fabric { nic_failures = 1; dead_adapter = flushes; }
        host a { } host b { } qp q[i in 2]: a <-> b; qp control: a <-> b { path = 1; reliable = true; }
        process p on a {
          for (i in 0..1) { send(q[i], 1); if (poll(q[i]) == OK) { return; } }
          send(control, 0);
        }
        service receiver[i in 2] on b {
          choose { when (has_notice(q[i])) { recv(q[i]); } when (failed(q[i])) { recv(control); %s; } }
        }""")


def test_a_channel_on_which_nothing_is_received_controls_no_failover(tmp_path):
    expect_to_fail(tmp_path, TWO_RAILS_AND_A_RELIABLE_ONE + """
        process p on a {
          write(q[0], b.slot, true);
          if (poll(q[0]) == OK) { return; }
          send(tcp, 1); poll(tcp);
          write(q[1], b.slot, true);
          if (poll(q[1]) != OK) { %s; }
        }""", rails=3)


def test_a_second_rail_whose_answer_is_ignored_is_no_control_channel(tmp_path):
    expect_to_fail(tmp_path, TWO_RAILS_AND_A_RELIABLE_ONE + """
        process p on a {
          write(q[0], b.slot, true);
          if (poll(q[0]) == OK) { return; }
          send(tcp, 1); recv(tcp);
          write(q[1], b.slot, true);
          if (poll(q[1]) != OK) { %s; }
        }
        service server on b { recv(tcp); send(tcp, 0); }""", rails=3)
