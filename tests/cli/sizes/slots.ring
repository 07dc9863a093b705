// A ring of 1,024 slots on a deep queue, whose state has over 30 KiB. The bug wraps after the 1,000th slot.
param BUG = false;
const SLOTS = 1024;
fabric { }
host tx { }
host rx { mem slot[SLOTS]: 0..1 << 40; }
qp link: tx <-> rx { depth = 2048; }
stream messages: SLOTS;
process sender on tx {
  for (n in 0..SLOTS - 1) {
    write(link, rx.slot[BUG ? n % 1000 : n], (n + 1) << 30, imm = 0);
    poll(link);
    recv(link);
  }
}
process receiver on rx {
  for (n in 0..SLOTS - 1) { recv(link); deliver(messages, slot[n] >> 30); send(link, 0); poll(link); }
}
