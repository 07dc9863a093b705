// The owner clears a word, posts, and sees no flag. Its store can still land on the data that follows the flag.
// expect: violation final

fabric { }

host tx { }
host rx { mem flag: 0..1; mem data: 0..1; mem missed: 0..1; }

qp q: tx <-> rx;

process sender on tx {
  write(q, rx.flag, 1);
  write(q, rx.data, 1);
}

process receiver on rx {
  data = 0;
  send(q, 0);
  missed = flag == 0;
}

final !(rx.missed == 1 && rx.data == 0);
