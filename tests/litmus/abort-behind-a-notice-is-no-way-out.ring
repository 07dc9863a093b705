// After a link failure the sender hangs. The watchdog would give up, but it need never be told to, or it may
// idle once its own work is done.
// expect: violation stuck
// expect with TOLD=false: violation stuck
param TOLD = true;

fabric { link_failures = 1; }
may_abort link_failures > 0;

host tx { mem never: bool; }
host rx { mem slot: bool; }

qp data: tx <-> rx;
qp alarm: tx <-> rx { reliable = true; depth = 2; notices = 2; unplaced = 2; }

stream reports: 1;

process sender on tx {
  write(data, rx.slot, true);
  if (poll(data) != OK) { await (never); }
}

service operator on rx {
  while (TOLD) {
    choose {
      when (true) { }
      when (true) { send(alarm, 1); poll(alarm); }
    }
  }
}

service watchdog on tx {
  deliver(reports, 1);
  loop {
    if (TOLD) {
      recv(alarm);
      if (failed(data)) { abort; }
    } else {
      choose {
        when (true) { }
        when (failed(data)) { abort; }
      }
    }
  }
}
