// Both requests time out, and stay unpolled until their adapter has died.
// expect: violation assertion
fabric { link_failures = 1; nic_failures = 1; }
host tx { }
host rx { }
qp q: tx <-> rx { transport = srd; }
qp idle: tx <-> rx;

service sender on tx {
  send(q, 1);
  send(q, 2);
  await (failed(idle));
  var first: 0..4 = poll(q);
  assert(first != RETRY_EXC || poll(q) != RETRY_EXC);
}
process receiver on rx { }
