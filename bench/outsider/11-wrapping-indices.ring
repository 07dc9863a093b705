// As a virtqueue: free-running indices that wrap at WRAP, and slots found by a mask. The bug: the test for room
// subtracts the indices as plain integers.
param SLOTS = 2;
param WRAP = 4;
param DEPTH = 4;
param MESSAGES = 9;
param BUG = false;
require (SLOTS & (SLOTS - 1)) == 0 && WRAP % SLOTS == 0 && WRAP > SLOTS;

fabric { }
host guest { mem used_index: mod WRAP; }
host backend { mem ring[SLOTS]: 0..MESSAGES; mem avail_index: mod WRAP; }
qp link: guest <-> backend { depth = DEPTH; signaled = false; }
stream messages: MESSAGES;

process producer on guest {
  var avail: mod WRAP;
  var unreaped: 0..DEPTH;
  for (n in 1..MESSAGES) {
    await ((BUG ? avail - used_index : (avail - used_index) % WRAP) < SLOTS);
    write(link, backend.ring[avail & (SLOTS - 1)], n);
    avail += 1;
    unreaped += 2;
    write(link, backend.avail_index, avail, signaled = unreaped + 2 > DEPTH);
    if (unreaped + 2 > DEPTH) { poll(link); unreaped = 0; }
  }
}

service consumer on backend {
  var last: mod WRAP;
  loop {
    await (avail_index != last);
    deliver(messages, ring[last & (SLOTS - 1)]);
    last += 1;
    write(link, guest.used_index, last, signaled = true);
    poll(link);
  }
}

// expect: safe
// expect with BUG=true: violation
