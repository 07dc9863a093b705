// The sender retries refusals, and gives up on a time-out. One that retries the time-out and gives up on a refusal does
// so after the same faults. Nothing is checked of a permitted `abort`, so only an `assert` tells them apart.
// expect: safe
// expect with RETRIES_THE_FAULT=true: violation assertion
// expect with RETRIES_THE_FAULT=true ASSERTS=false: safe
param RETRIES_THE_FAULT = false;
param ASSERTS = true;

fabric { loss = 1; transport = srd; }
may_abort loss > 0;
host tx { }
host rx { }
receives pool on rx: 1 = 0;
qp data: tx <-> rx { receives = pool; rnr = fail; }

process sender on tx {
  var status: 0..4 = RNR_EXC;
  while (status == RNR_EXC) { send(data, 0); status = poll(data); }
  if (status != OK && RETRIES_THE_FAULT) { send(data, 0); status = poll(data); }
  if (status == OK) { return; }
  if (ASSERTS) { assert(status == RETRY_EXC); }
  abort;
}

service poster on rx { post_recv(pool); }
