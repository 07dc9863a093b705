// The sender closes the primary's control channel as it fails over, and drains it only before it gives up. That is no
// new fault, so it does not hide what went wrong on the standby.
// expect: safe
// expect with BROKEN=true: violation abort
param BROKEN = false;

fabric { link_failures = 2; }
may_abort link_failures > 1;
host tx { }
host rx { }
receives spare on rx: 1 = BROKEN ? 0 : 1;
qp primary: tx <-> rx;
qp control: tx <-> rx;
qp standby: tx <-> rx { receives = spare; rnr = fail; path = 1; }

process sender on tx {
  send(primary, 0);
  if (poll(primary) == OK) { return; }
  close(control);
  send(standby, 0);
  if (poll(standby) == OK) { return; }
  await (drained(control));
  abort;
}
