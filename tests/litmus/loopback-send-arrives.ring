// What a host sends to itself, it receives on the same queue pair, also after a reset.
// expect: safe

fabric { }

host h { mem x: 0..1; }

qp self: h <-> h;

process p on h {
  reset(self);
  write(self, h.x, 1, imm = 7);
  assert(recv(self) == 7 && x == 1);
}
