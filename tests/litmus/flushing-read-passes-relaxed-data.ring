// From a public fix, which calls the bug possible; the mechanism is inferred. Data goes to GPU memory with relaxed
// ordering. After the notice, the receiver reads through its own adapter to push the data in, but that read need not
// wait for relaxed writes. Fix: a strictly ordered write first.
// expect: violation corrupt
// expect with FIXED=1: safe
param FIXED = 0;

fabric { }

host tx { }
host rx { mem chunk: 0..1 device; mem pad: 0..1 device; mem scratch: 0..1; }

qp link: tx <-> rx { placement = any; }
qp self: rx <-> rx;

stream chunks: 1;

process sender on tx {
  write(link, rx.chunk, 1, imm = 0);
}

process receiver on rx {
  recv(link);
  if (FIXED) { write(self, rx.pad, 1, strict = true, signaled = false); }
  read(self, rx.pad, scratch);
  poll(self);
  deliver(chunks, chunk);
}
