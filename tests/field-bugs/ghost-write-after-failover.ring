// An initiator repeats an unanswered write through a second controller at once. The first still holds the command, and runs
// it over a newer write. In the fix, a controller serves only under a lease, and the initiator waits that out.
// With RENEWS=1 each command renews the lease, so one that is taken up late undoes the fix.
// expect: violation final
// expect with FIXED=1: safe
// expect with FIXED=1 RENEWS=1: violation final
param FIXED = 0;
param RENEWS = 0;
param WRITES = 2;

fabric { link_failures = 1; }

host initiator { }
host array { mem block: 0..WRITES; }

qp route[i in 2]: initiator <-> array { path = i; reliable = i == 1; }

timer lease on array;
timer grace on initiator outlasts lease;

process writer on initiator {
  recv(route[1]);  // The array has accepted the connection.
  var current: 0..1;
  var n: 1..WRITES + 1 = 1;
  while (n <= WRITES) {
    send(route[current], n);
    if (poll(route[current]) == OK) {
      choose {
        when (has_notice(route[current])) { recv(route[current]); n += 1; continue; }
        when (current == 0) { }
      }
    }
    close(route[0]);
    if (FIXED) { start(grace); await (expired(grace)); }
    current = 1;
  }
}

service controller[i in 2] on array {
  if (i == 0) { start(lease); send(route[1], 0, signaled = false); }
  loop {
    choose {
      when (has_notice(route[i])) {
        if (RENEWS && i == 0) { start(lease); }
        block = recv(route[i]);
        send(route[i], 0);
        if (poll(route[i]) != OK) { break; }
      }
      when (i == 0 && expired(lease)) { close(route[i]); break; }
    }
  }
  if (i == 0) { stop(lease); }
}

final array.block == WRITES;
