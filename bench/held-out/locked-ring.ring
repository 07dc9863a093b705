// Several producers on one ring, under a remote lock.
//
// A producer takes the lock with a compare-and-swap, reads the ring's two positions, and appends if there is room.
// It releases the lock with a write behind the tail, on the same queue pair.
//
// expect: safe
// expect with PRODUCERS=3 MESSAGES=1: safe
// expect with BUG=UNLOCK_FIRST: violation duplicate|skipped|stuck
// expect with BUG=NO_ROOM_TEST: violation duplicate|skipped|stuck
enum Bug {
  NONE,
  UNLOCK_FIRST,  // The lock is released before the tail has moved, so the next holder takes the same slot.
  NO_ROOM_TEST   // The producer does not look at the head.
}
param BUG: Bug = NONE;
param MESSAGES = 2;  // From each producer.
param SLOTS: 1..64 = 2;
param PRODUCERS: 1..8 = 2;
const LAP = 2 * SLOTS;
const HEAD = 0;
const TAIL = 1;

fabric { }

host tx { mem holder[PRODUCERS]: bool; mem copy[PRODUCERS][2]: mod LAP; }
host rx {
  mem lock: bool;
  mem position[2]: mod LAP;
  mem sender[SLOTS]: 0..PRODUCERS - 1;
  mem number[SLOTS]: 0..MESSAGES;
}

qp link[PRODUCERS]: tx <-> rx { depth = 4; }

stream messages[PRODUCERS]: MESSAGES;

process producer[p in PRODUCERS] on tx {
  for (n in 1..MESSAGES) {
    loop {
      compare_swap(link[p], rx.lock, 0, 1, holder[p]);
      poll(link[p]);
      if (!holder[p]) { break; }
      cover("the lock is contended");
    }
    loop {
      read(link[p], rx.position[HEAD], copy[p][HEAD], words = 2);
      poll(link[p]);
      if (BUG == NO_ROOM_TEST || (copy[p][TAIL] - copy[p][HEAD]) % LAP < SLOTS) { break; }
      cover("the ring is full");
    }
    var tail: mod LAP = copy[p][TAIL];
    write(link[p], rx.sender[tail % SLOTS], p, signaled = false);
    write(link[p], rx.number[tail % SLOTS], n, signaled = false);
    if (BUG == UNLOCK_FIRST) { write(link[p], rx.lock, 0, signaled = false); }
    write(link[p], rx.position[TAIL], tail + 1, signaled = BUG == UNLOCK_FIRST);
    if (BUG != UNLOCK_FIRST) { write(link[p], rx.lock, 0); }
    poll(link[p]);
  }
}

service consumer on rx {
  var head: mod LAP;
  loop {
    await (position[TAIL] != head);
    deliver(messages[sender[head % SLOTS]], number[head % SLOTS]);
    head += 1;
    position[HEAD] = head;
  }
}
