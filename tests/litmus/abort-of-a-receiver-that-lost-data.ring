// A dying adapter can lose a write that has completed, and then its host can only give up. No other fault excuses
// that, so a receiver that rejects every failover is still found.
// expect: safe
// expect with REJECTS_ALL=true: violation abort
// expect with REJECTS_ALL=true fabric.nic_failures=0 fabric.link_failures=1: violation abort
// expect with ALSO_POSTS=true: violation abort
param REJECTS_ALL = false;
param ALSO_POSTS = false;

fabric { nic_failures = 1; dead_adapter = flushes; }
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
  if (ALSO_POSTS) { flush(primary); }
  var moved: bool = recv(standby);
  settle(primary);
  if (!slot || (moved && REJECTS_ALL)) { abort; }
}
