// A late write can replace the value that the reader waits for. That stays an old value, and so a way out, until the
// reader has loaded the word again.
// expect: violation stuck
fabric { cpu = arm; loss = 1; }

host tx { }
host rx { mem other: 0..2; mem flag: 0..2; }

qp old: tx <-> rx;
qp new: tx <-> rx;

process writer on tx {
  write(old, rx.flag, 0);
  write(new, rx.flag, 2);
  close(old);
}

process reader on rx {
  choose { when (other == 2) { } when (flag == 2) { } }
}
