// Data, then a flag, on one queue pair. It outlives a lost packet, but needs its writes placed in order.
param CHECKED = true;
param ENDLESS = false;   // Where the data is missing, a search finds billions of states and no violation.

fabric { }
may_abort faults > 0;

host tx { }
host rx { mem data: bool; mem flag: bool; }

qp q: tx <-> rx { placement = word; }

process sender on tx {
  write(q, rx.data, true, signaled = false);
  write(q, rx.flag, true);
  if (poll(q) != OK) { abort; }
}

process receiver on rx {
  await (flag);
  if (ENDLESS) {
    mfence;
    if (!data) {
      var number: 0..9999999999;
      for (place in 1..10) {
        var digit: 0..9;
        digit = any(0, 9);
        number = number * 10 + digit;
      }
      flag = number % 7 == 0;
    }
  } else if (CHECKED) {
    assert(data);
  }
}
