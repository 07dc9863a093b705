// An endless writer that goes on posting to a failed queue pair hangs. One that gives up does not.
// expect: violation stuck
// expect with ABORT=1: safe
param ABORT = false;

fabric { loss = 1; }
may_abort loss > 0;

host tx { }
host rx { }

qp link: tx <-> rx { depth = 1; notices = 1; }

service sender on tx {
  loop {
    send(link, 0);
    if (poll(link) != OK && ABORT) { abort; }
  }
}

service receiver on rx {
  loop { recv(link); progress; }
}
