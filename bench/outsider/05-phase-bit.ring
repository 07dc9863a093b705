// As an NVMe completion queue: a phase bit behind each entry flips on each lap, and the head is an index that leaves
// one slot empty. The bug: the consumer flips its phase one slot early.
param SLOTS = 4;
param DEPTH = 4;
param MESSAGES = 9;
param BUG = false;

fabric { }
host device { mem doorbell: mod SLOTS; }
host driver { mem entry[SLOTS][2]: 0..MESSAGES + 1; }
qp link: device <-> driver { depth = DEPTH; placement = word; }
stream messages: MESSAGES;

process producer on device {
  var tail: mod SLOTS;
  var phase: bool = true;
  for (n in 1..MESSAGES) {
    await ((tail + 1) % SLOTS != doorbell);
    if (!has_room(link)) { poll(link); }
    write(link, driver.entry[tail][0], {n, phase});
    tail += 1;
    if (tail == 0) { phase = !phase; }
  }
}

service consumer on driver {
  var head: mod SLOTS;
  var phase: bool = true;
  loop {
    await (entry[head][1] == phase);
    while (entry[head][1] == phase) {
      deliver(messages, entry[head][0]);
      head += 1;
      if (head == (BUG ? SLOTS - 1 : 0)) { phase = !phase; }
    }
    write(link, device.doorbell, head);
    poll(link);
  }
}

// expect: safe
// expect with BUG=true: violation
