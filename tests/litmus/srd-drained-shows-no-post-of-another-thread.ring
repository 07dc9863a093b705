// Nobody sees a post before the stores that are ahead of it, not even by `drained` after a time-out.
// expect: safe
fabric { loss = 1; stores = 2; }

host tx { mem phase: 0..2; }
host rx { mem word: 0..2; }

qp spray: tx <-> rx { transport = srd; }

process sender on tx {
  write(spray, rx.word, 1);
  if (poll(spray) == OK) { return; }
  await (drained(spray));
  phase = 1;
  phase = 2;
  write(spray, rx.word, 2);
}

service keeper on tx {
  await (phase != 0);
  if (!drained(spray)) { assert(phase == 2); cover("saw the post"); }
}
