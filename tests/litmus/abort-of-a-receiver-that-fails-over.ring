// A receiver that watches every rail outlives one dead adapter.
// expect with fabric.nic_failures=1,2: safe
// expect with PATH=0: violation abort
// expect with CLOSES_THE_WRONG_ONE=true: violation abort
param PATH = 1;
param CLOSES_THE_WRONG_ONE = false;

fabric { nic_failures = 1; dead_adapter = flushes; }
may_abort nic_failures > 1;
host tx { }
host rx { }
qp rail[i in 2]: tx <-> rx { path = i * PATH; }

process sender on tx { send(rail[0], 1); send(rail[1], 1); }

service receiver on rx {
  for (i in 0..1) {
    choose { when (has_notice(rail[i])) { return; } when (failed(rail[i])) { } }
    close(rail[CLOSES_THE_WRONG_ONE ? 1 - i : i]);
  }
  abort;
}
