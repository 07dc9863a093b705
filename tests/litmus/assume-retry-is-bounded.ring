// A retry that an assumption bounds is no hang, in a process or in a service, and beside a heartbeat. Without the
// bound it goes on for ever once the queue pair has failed.
// expect: safe
// expect with IN_SERVICE=1: safe
// expect with BOUNDED=0: violation stuck
param IN_SERVICE = false;
param BOUNDED = true;

fabric { loss = 1; stores = 1; }

host tx { mem beat: mod 2; }
host rx { }

qp q: tx <-> rx { depth = 1; }

fn send_with_retries() {
  var tries: 0..3;
  loop {
    send(q, 1);
    if (poll(q) == OK) { return; }
    if (BOUNDED) { tries += 1; assume(tries < 3); }
  }
}

process sender on tx { if (!IN_SERVICE) { send_with_retries(); } }
service helper on tx { if (IN_SERVICE) { send_with_retries(); } }
service heart on tx { loop { beat += 1; } }
process receiver on rx { recv(q); }
