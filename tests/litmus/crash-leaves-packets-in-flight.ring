// What a host has sent can land after its peer has learnt of the crash.
// expect: violation final
// expect with CLOSE=1: safe
param CLOSE = 0;

fabric { crashes = 1; }

host tx crashes { }
host rx { mem x: 0..2; mem took_over: bool; }

qp q: tx <-> rx;
qp probe: tx <-> rx { reliable = true; }

process sender on tx { write(q, rx.x, 1); }

process heir on rx {
  flush(probe);
  if (poll(probe) == OK) { return; }
  if (CLOSE) { close(q); settle(q); }
  x = 2;
  took_over = true;
}

final !rx.took_over || rx.x == 2;
