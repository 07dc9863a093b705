// A later `revoke` of another thread adds nothing to what an earlier one waits for.
// expect: violation final
fabric { cpu = sc; }
host tx { }
host rx { mem cell[3]: bool; mem missed[2]: bool; }
region window on rx { cell }
qp lane[3]: tx <-> rx;

process sender on tx {
  for (n in 0..1) {
    write(lane[n], rx.cell[n], true, key = n);
    if (poll(lane[n]) != OK) { return; }
  }
  send(lane[2], 0);
  write(lane[2], rx.cell[2], true, key = 1);
}
process early on rx { revoke(window); missed[1] = !cell[1]; }
service late on rx { recv(lane[2]); revoke(window); assert(cell[0] && cell[1]); }
service witness on rx { await (failed(lane[2])); missed[0] = !cell[0]; }  // Both calls have begun.
final !(rx.missed[0] && rx.missed[1]);
