// The write can be lost, and its notice with it. The receiver then waits for ever.
// expect: violation stuck
// expect with LOSS=0: safe
param LOSS = 1;

fabric { loss = LOSS; cpu = sc; }
host tx { }
host rx { mem slot: mod 3 device; }
qp link: tx <-> rx;
stream messages: 1;

process sender on tx { write(link, rx.slot, 1, imm = 1, strict = true); }
service receiver on rx { deliver(messages, recv(link)); }
