// Taking a notice or a completion includes a load fence, as a provider's poll does.
// expect: safe

fabric { cpu = arm; }

host tx { mem copy: 0..1; }
host rx { mem data: 0..1; }

qp q: tx <-> rx;

process sender on tx {
  write(q, rx.data, 1, imm = 0, signaled = false);
  read(q, rx.data, copy);
  poll(q);
  assert(copy == 1);
}

process receiver on rx {
  recv(q);
  assert(data == 1);
}
