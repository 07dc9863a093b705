// The sender closes its standby by mistake, and greets the peer there once. It would work for ever if the greeting went
// through, which is a hang for a process.
// expect: violation abort
// expect with LISTENS=true: violation abort
// expect with CLOSES=false: violation stuck
param CLOSES = true;
param LISTENS = false;

fabric { link_failures = 1; }
host tx { }
host rx { mem beat: bool; }
qp primary: tx <-> rx;
qp standby: tx <-> rx { reliable = true; path = 1; }

process sender on tx {
  send(primary, 0);
  if (poll(primary) == OK) { return; }
  if (CLOSES) { close(standby); }
  send(standby, 0);
  if (poll(standby) != OK) { abort; }
  loop {
    if (LISTENS) { recv(standby); } else { send(standby, 0); poll(standby); }
  }
}

service receiver on rx {
  recv(standby);
  loop { if (LISTENS) { send(standby, 0); poll(standby); } else { recv(standby); } }
}

service other_work on rx { loop { beat = !beat; progress; } }
