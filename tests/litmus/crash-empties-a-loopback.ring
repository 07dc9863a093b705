// Nothing that a host had sent to itself outlives its crash.
// expect: safe

fabric { crashes = 2; }

host node crashes { mem x: 0..1; }

qp self: node <-> node { reuse = fresh; }

process first on node { write(self, node.x, 1, imm = 1); }

recover on node {
  reset(self);
  flush(self);
  assert(poll(self) == OK && x == 0 && !has_notice(self));
}
