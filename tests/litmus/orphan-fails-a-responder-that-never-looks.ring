// A responder that neither posts nor tests can still deny an orphan, and then drop the atomic behind it.
// expect: violation assertion
// expect with REVOKES=false: safe
param REVOKES = true;

fabric { }
host tx { mem copy: bool; mem old: 0..1; }
host rx { mem x: bool; mem count: 0..1; mem all_here: bool; }
region window on rx { x }
qp q: tx <-> rx;
qp control: tx <-> rx;

process client on tx {
  read(q, rx.x, copy);
  fetch_add(q, rx.count, 1, old);
  write(q, rx.all_here, true);
  recv(control);
  close(q);
  send(control, 0);
}
process server on rx {
  await (all_here);
  send(control, 0);
  recv(control);
  if (REVOKES) { revoke(window); }
  settle(q);
  assert(count == 1);
}
