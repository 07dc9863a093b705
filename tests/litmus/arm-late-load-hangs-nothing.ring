// A service that waits or spins for ever has still delivered what it loaded before.
// expect: safe
// expect with SPINS=true: safe
param SPINS = false;

fabric { cpu = arm; }

host h { mem slot: 0..1; mem taken: bool; mem more: bool; }

stream messages: 1;

process producer on h {
  slot = 1;
  await (taken);
  more = false;
}

service consumer on h {
  await (slot == 1);
  deliver(messages, slot);
  taken = true;
  if (SPINS) { while (!more) { } } else { await (more); }
  taken = false;
}
