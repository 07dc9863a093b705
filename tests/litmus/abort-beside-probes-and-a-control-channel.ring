// Two paths, each with data and a probe, and a channel that asks for the failover. One probe for both paths breaks it.
// expect: safe
// expect with PROBES=1: violation abort
// expect with CLOSES_THE_STANDBY=true: violation abort
param PROBES = 2;
param CLOSES_THE_STANDBY = false;

fabric { link_failures = 2; }
may_abort faults > 1;
host tx { mem seen: bool; }
host rx { mem slot: bool; }
qp data[i in 2]: tx <-> rx { path = i; }
qp probe[i in PROBES]: tx <-> rx { path = 1 - i; }
qp control: tx <-> rx { reliable = true; }

process sender on tx {
  var active: 0..1 = any(0, 1);
  write(data[active], rx.slot, true);
  if (poll(data[active]) == OK) { return; }
  send(control, active);
  recv(control);
  read(probe[active % PROBES], rx.slot, seen);
  if (poll(probe[active % PROBES]) == OK) {
    write(data[1 - active], rx.slot, true);
    if (poll(data[1 - active]) == OK) { return; }
  }
  abort;
}

service handler on rx {
  var lost: 0..1 = recv(control);
  close(data[CLOSES_THE_STANDBY ? 1 - lost : lost]);
  send(control, 0);
}
