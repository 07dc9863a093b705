// A goal that constants exempt still names what an `abort` gives up. So an idle arm does not put that off.
// expect with LOGS=false,true: safe
// expect with LOGS=false NAMES=false: violation stuck
param LOGS = false;
param NAMES = true;

fabric { loss = 1; }
may_abort loss > 0;
host tx { }
host rx { }
qp q: tx <-> rx;

service prober on tx {
  loop {
    flush(q);
    if (poll(q) != OK) { return; }
    progress(probe);
    if (LOGS) { progress(log); }
  }
}
service watchdog on tx {
  loop { choose { when (true) { } when (failed(q)) { if (NAMES) { abort for log; } else { abort; } } } }
}
exempt log when !LOGS;
