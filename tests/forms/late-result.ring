// After many messages, the follower closes its queue pair with a read still out, and asks again on the standby.
// Unless it waits for the first read's completion, that one's older count can land on the newer one.
//
// expect: violation assertion
// expect with WAITS=1: safe
param WAITS: bool = false;
param MESSAGES = 32;

fabric { }
host follower { mem copy: 0..MESSAGES; }
host leader { mem count: 0..MESSAGES; }
qp primary: follower <-> leader;
qp standby: follower <-> leader { path = 1; }

process follow on follower {
  var sent: 0..MESSAGES;
  var age: 0..30;
  while (sent < MESSAGES) {
    if (age == 29) {
      read(primary, leader.count, copy);
      close(primary);
      if (WAITS) { poll(primary); }
    }
    sent += 1;
    write(standby, leader.count, sent, signaled = false);
    read(standby, leader.count, copy);
    poll(standby);
    assert(copy == sent);
    age = min(age + 1, 30);
  }
}
