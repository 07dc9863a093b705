// Under `srd` the sender retries refusals, and gives up on a time-out. With two requests out, the other can be refused
// behind that time-out. Only a whole job judges that case, so tests/cli/test_late_refusals.py has it.
// expect with ENDS=BY_ASSUMPTION: safe
// expect with OUT=1: safe
// expect with POSTED=2: safe
enum Ends { BY_NAME, PLAINLY, BY_ASSUMPTION }
param ENDS: Ends = BY_NAME;
param OUT = 2;
param POSTED = 0;

fabric { loss = 1; transport = srd; }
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
    if (status == RETRY_EXC && ENDS == BY_NAME) { abort(data); }
    if (status == RETRY_EXC) { abort; }
    if (status == OK) { owed = owed - 1; } else { send(data, 0); }
  }
}

service poster on rx { post_recv(pool); post_recv(pool); }
