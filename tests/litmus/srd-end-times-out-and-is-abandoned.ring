// The end has timed out, but is not in error. Once nobody looks at it, it makes no difference whether its adapter then dies.
// expect: safe
fabric { nic_failures = 1; }

host tx { mem drained_once: bool; }
host rx { }

qp q: tx <-> rx { transport = srd; }

process sender on tx { send(q, 0); send(q, 0); }

process receiver on rx { close(q); send(q, 0); }

service watchdog on tx {
  await (drained(q));
  drained_once = true;
}
