// The sender has handled a refusal. Its timer then gives up for a fault that only the peer's end shows.
// expect: violation abort
// expect with NAMES=true: safe
param NAMES = false;

fabric { link_failures = 1; }
host tx { mem answer: bool; }
host rx { }
receives none on rx: 1 = 0;
qp first: tx <-> rx { receives = none; rnr = fail; reliable = true; }
qp second: tx <-> rx { reliable = true; }
qp back: tx <-> rx { path = 1; }

fn give_up() { if (NAMES) { abort(back); } abort; }

process sender on tx {
  send(first, 0);
  if (poll(first) != OK) { send(second, 0); }
  recv(second);
  choose {
    when (answer) { }
    when (quiet() && !failed(second) && !answer) { give_up(); }
  }
}

service receiver on rx { recv(second); write(back, tx.answer, true); send(second, 0); }
