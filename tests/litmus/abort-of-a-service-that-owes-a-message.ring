// After a link failure the sender hangs, and a service that may idle for ever can give up. That is no way out, even
// while the service owes a message, unless the `abort` is fair.
// expect: violation stuck
// expect with OWED=2: violation stuck
// expect with OWED=2 FAIR=true: safe
// expect with OWED=2 LINGERS=true: violation stuck
param OWED: 1..2 = 1;
param LINGERS = false;   // It leaves its work first, and may then idle.
param FAIR = false;

fabric { link_failures = 1; }
may_abort link_failures > 0;

host a { mem never: bool; mem sent: bool; }
host b { mem x: bool; }

qp data: a <-> b;

stream log: OWED;

process sender on a {
  write(data, b.x, true);
  if (poll(data) != OK) { await (never); }
  sent = true;
}

service logger on a {
  var logged: 1..2 = 1;
  deliver(log, 1);
  loop {
    choose {
      when (true) { }
      when (logged < OWED && sent) { logged += 1; deliver(log, logged); }
      when (failed(data)) { break; }
    }
  }
  while (LINGERS) { choose { when (true) { } when (true) { break; } } }
  if (FAIR) { fair abort; } abort;
}
