// Under `srd` the sender retries refusals, and gives up on a time-out. With two requests out, the other can be refused
// behind that time-out.
// expect: safe
// expect with ENDS=BY_ASSUMPTION: safe
// expect with OUT=1: safe
// expect with POSTED=2: safe
enum Ends { BY_ABORT, BY_ASSUMPTION }
param ENDS: Ends = BY_ABORT;
param OUT = 2;
param POSTED = 0;

fabric { loss = 1; transport = srd; }
may_abort loss > 0;
host tx { }
host rx { }
receives pool on rx: 4 = POSTED;
qp data: tx <-> rx { receives = pool; rnr = fail; }

process sender on tx {
  var owed: 0..2 = OUT;
  for (n in 1..OUT) { send(data, 0); }
  while (owed != 0) {
    var status: 0..4 = poll(data);
    if (ENDS == BY_ASSUMPTION) { assume(status != RETRY_EXC); }
    if (status == RETRY_EXC) { abort; }
    if (status == OK) { owed = owed - 1; } else { send(data, 0); }
  }
}

service poster on rx { post_recv(pool); post_recv(pool); }
