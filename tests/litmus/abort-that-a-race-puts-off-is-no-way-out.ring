// After a link failure the sender hangs. The watchdog gives up on a signal, which a fair run need never show it.
// expect: violation stuck
// expect with SIGNAL=COMPLETES: violation stuck
// expect with SIGNAL=ROOM: violation stuck
// expect with SIGNAL=FLICKERS: violation stuck
// expect with SIGNAL=ECHOES: violation stuck
// expect with SIGNAL=AT_ONCE: safe
enum Signal { CLOSES, COMPLETES, ROOM, FLICKERS, ECHOES, AT_ONCE }
param SIGNAL: Signal = CLOSES;

fabric { link_failures = 1; cpu = sc; }
may_abort link_failures > 0;

host a { mem never: bool; mem lamp: bool; }
host b { mem x: bool; }

qp data: a <-> b;
qp bell: a <-> b { reliable = true; depth = 1; }
qp ping: a <-> b { reliable = true; depth = 1; }

process sender on a {
  write(data, b.x, true);
  if (poll(data) != OK) { await (never); }
}

service idler on a {
  while (SIGNAL == FLICKERS) { lamp = true; lamp = false; }
  while (SIGNAL == ECHOES) { send(ping, 0); poll(ping); recv(ping); }
  if (SIGNAL == AT_ONCE) { return; }
  loop { choose { when (true) { } when (true) { break; } } }
  if (SIGNAL == CLOSES) { close(bell); }
  if (SIGNAL == COMPLETES) { write(bell, b.x, true); }
  if (SIGNAL == ROOM) { poll(bell); }
}

service echo on b {
  while (SIGNAL == ECHOES) {
    choose {
      when (has_notice(ping)) { recv(ping); send(ping, 0); poll(ping); }
      when (has_notice(ping)) { recv(ping); send(bell, 0); poll(bell); return; }
    }
  }
}

service watchdog on a {
  if (SIGNAL == CLOSES) { await (failed(bell)); }
  if (SIGNAL == COMPLETES) { poll(bell); }
  if (SIGNAL == ROOM) { write(bell, b.x, true); await (has_room(bell)); }
  if (SIGNAL == FLICKERS) { await (lamp); }
  if (SIGNAL == ECHOES) { recv(bell); }
  await (failed(data));
  abort;
}
