// `revoke` waits for the words that came before it. One with the new key can still be on its way when it returns.
// expect: violation assertion
// expect with SETTLE=1: safe
param SETTLE = 0;

fabric { cpu = sc; }

host tx { }
host rx { mem before: bool; mem after: bool; mem told: bool; mem overlapped: bool; }

region window on rx { before, after }
qp q: tx <-> rx;
qp side: tx <-> rx;

process sender on tx {
  write(q, rx.before, true, key = 0);
  write(q, rx.after, true, key = 1);
  if (poll(q) == OK && poll(q) == OK) { write(side, rx.told, true); }
}

service watcher on rx {
  await (told);
  if (!before) { overlapped = true; }
}

process owner on rx {
  revoke(window);
  if (overlapped) {
    assert(before);
    if (SETTLE) { settle(q); }
    assert(after);
  }
}
