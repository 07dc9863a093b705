// The sender has handled a refusal. Its timer then gives up on a fault that it never sees, whatever else the guard rules out.
// expect: safe
fabric { link_failures = 1; }
host tx { mem answer: bool; }
host rx { }
receives none on rx: 1 = 0;
qp first: tx <-> rx { receives = none; rnr = fail; reliable = true; }
qp second: tx <-> rx { reliable = true; }
qp back: tx <-> rx { path = 1; }

process sender on tx {
  send(first, 0);
  if (poll(first) != OK) { send(second, 0); }
  recv(second);
  choose {
    when (answer) { }
    when (quiet() && !failed(second) && !answer) { abort; }
  }
}

service receiver on rx { recv(second); write(back, tx.answer, true); send(second, 0); }
