// The sender retries refusals, and gives up on a time-out, which replaces them. To retry the time-out and give up on
// a refusal has no excuse.
// expect: safe
// expect with NAMES=true: safe
// expect with RETRIES_THE_FAULT=true: violation abort
// expect with RETRIES_THE_FAULT=true NAMES=true: violation abort
param RETRIES_THE_FAULT = false;
param NAMES = false;

fabric { loss = 1; transport = srd; }
host tx { }
host rx { }
receives pool on rx: 1 = 0;
qp data: tx <-> rx { receives = pool; rnr = fail; }

process sender on tx {
  var status: 0..4 = RNR_EXC;
  while (status == RNR_EXC) { send(data, 0); status = poll(data); }
  if (status != OK && RETRIES_THE_FAULT) { send(data, 0); status = poll(data); }
  if (status == OK) { return; }
  if (NAMES) { abort(data); }
  abort;
}

service poster on rx { post_recv(pool); }
