// A read of device memory waits for the earlier writes to drain. It can then still be sampled between the read and the
// update of a later atomic.
fabric { cpu = sc; }
host client { mem phase: 0..2; mem ticket: 0..7; }
host gpu { mem payload: bool device; mem phase: 0..2 device; mem counter: 0..7; mem reread: 0..7; }
qp q: client <-> gpu;

process asker on client {
  write(q, gpu.payload, true);
  read(q, gpu.phase, phase);
  fetch_add(q, gpu.counter, 1, ticket);
  for (i in 1..3) { poll(q); }
}

process kernel on gpu { counter = 4; phase = 1; phase = 2; reread = counter; }

final !(client.ticket == 0 && client.phase == 1 && gpu.reread == 4 && gpu.counter == 1);
