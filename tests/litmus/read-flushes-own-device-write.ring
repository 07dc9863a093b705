// A read also waits for the device words that were ahead of it in the placement queue.
// expect: safe

fabric { }

host tx { mem copy: 0..1; }
host rx { mem data: 0..1 device; mem pad: 0..1 device; }

qp q: tx <-> rx;

process sender on tx {
  write(q, rx.data, 1, signaled = false);
  read(q, rx.pad, copy);
  poll(q);
  send(q, 0);
}

process receiver on rx {
  recv(q);
  assert(data == 1);
}
