// A denial waits for the atomics that were accepted before the read, and for no others, whatever the requester has done since.
// expect with LEAVES=NOT,BY_CLOSE,BY_RESET REVOKED=0: violation assertion
// expect with LEAVES=NOT,BY_CLOSE,BY_RESET REVOKED=1: safe
enum Leaving { NOT, BY_CLOSE, BY_RESET }
param LEAVES = BY_CLOSE;
param REVOKED = 0;

fabric { reuse = fresh; }
host tx { mem copy[2]: bool; mem old: 0..1; }
host rx { mem early: bool; mem late: bool; mem count: 0..1; mem all_here: bool; }
region first on rx { early }
region second on rx { late }
qp q: tx <-> rx;
qp control: tx <-> rx;

process client on tx {
  read(q, rx.early, copy[0]);
  fetch_add(q, rx.count, 1, old);
  read(q, rx.late, copy[1]);
  write(q, rx.all_here, true);
  recv(control);
  if (LEAVES == BY_CLOSE) { close(q); }
  if (LEAVES == BY_RESET) { reset(q); }
  send(control, 0);
}
service server on rx {
  await (all_here);
  send(control, 0);
  recv(control);
  if (REVOKED == 0) { revoke(first); } else { revoke(second); }
  await (failed(q));
  settle(q);
  assert(count == 1);
}
