// A dying adapter can lose a write that has completed, and then its host can only give up. A receiver that rejects
// every failover gives up after a death too, so it takes a link failure in the budget to find it.
// expect: safe
// expect with REJECTS_ALL=true: violation abort
// expect with REJECTS_ALL=true fabric.nic_failures=0: violation abort
param REJECTS_ALL = false;

fabric { nic_failures = 1; link_failures = 1; dead_adapter = flushes; }
host tx { }
host rx { mem slot: bool; }
qp primary: tx <-> rx;
qp standby: tx <-> rx { path = 1; reliable = true; }

process sender on tx {
  write(primary, rx.slot, true);
  var is_lost: bool = poll(primary) != OK;
  if (is_lost) { write(standby, rx.slot, true); }
  send(standby, is_lost);
}

process receiver on rx {
  var moved: bool = recv(standby);
  settle(primary);
  if (!slot || (moved && REJECTS_ALL)) { abort; }
}

may_abort nic_failures > 0 in receiver;
