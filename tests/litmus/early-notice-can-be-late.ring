// A notice that may come early may also come late. So the completion of its send does not show that it can be received,
// nor that the key which it revokes has changed.
// expect: violation assertion
// expect with REVOKE=1: violation assertion
// expect with ORDERED=1: violation assertion
// expect with ORDERED=1 REVOKE=1: safe
param REVOKE = 0;
param ORDERED = 0;

fabric { landing = ORDERED ? ordered : any; }

host tx { }
host rx { mem flag: bool; mem buffer: bool; }
region reply on rx { buffer }

qp q: tx <-> rx { notice = early; }
qp p: tx <-> rx;

process sender on tx {
  if (REVOKE) { send(q, 1, revoke = reply); } else { send(q, 1); }
  poll(q);
  if (REVOKE) { write(p, rx.buffer, 1); assert(poll(p) == ACCESS); } else { write(p, rx.flag, 1); }
}

service receiver on rx {
  await (flag);
  assert(has_notice(q));
}
