// Only receives bound the notices in a placement queue, even on a queue pair that carries no write.
// expect: safe

fabric { }

host tx { }
host rx { }

qp q: tx <-> rx { transport = srd; unplaced = 1; }

process sender on tx {
  send(q, 1);
  send(q, 2);
}

process receiver on rx {
  var first: 0..2 = recv(q);
  var second: 0..2 = recv(q);
  assert(first + second == 3);
}
