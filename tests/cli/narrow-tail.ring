// The tail is too narrow to tell a full ring of 12 slots from an empty one.
param SLOTS: 1..16 = 2;
param MESSAGES = 3;
require SLOTS != 5, "five is not built";

fabric { }
host tx { mem head: 0..MESSAGES; }
host rx { mem tail: mod 12; }
qp link: tx <-> rx { depth = 2; unplaced = 2; }

process producer on tx {
  var n: 0..MESSAGES = 0;
  while (n < MESSAGES) {
    await (n - head < SLOTS);
    n += 1;
    write(link, rx.tail, n);
    poll(link);
  }
}

process consumer on rx {
  var taken: 0..MESSAGES = 0;
  while (taken < MESSAGES) {
    await (tail != taken % 12);
    taken += 1;
    write(link, tx.head, taken);
    poll(link);
  }
}
