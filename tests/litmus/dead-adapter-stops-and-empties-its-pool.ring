// A dead adapter can stop with nothing to lose but its pool. Only then does the assertion's thread get past its `post_recv`.
// expect: violation stuck|overflow|assertion
fabric { nic_failures = 1; cpu = sc; }
host a { }
host b { mem unread: 0..2; }
receives pool on b: 2;
qp q: a <-> b { receives = pool; }
process client on a { write(q, b.unread, 2); }
process server on b { await (failed(q)); post_recv(pool); assert(false); }
