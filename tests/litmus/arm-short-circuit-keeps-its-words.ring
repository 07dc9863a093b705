// A short circuit that is put off still skips what it would skip, and still loads before the thread's own
// later store to that word.
// expect: safe
fabric { cpu = arm; }

host h { mem flag: bool; mem mine[2]: 0..2; mem freed: bool; }

process other on h { await (freed); flag = true; }

process checker on h {
  for (n in 0..2) {
    var ok: bool = n < 2 && (flag || !flag || true) && mine[n] == 0;
    var also: bool = flag ? mine[1] == (n == 2 ? 1 : 0) : mine[1] < 2;
    freed = true;
    if (n < 2) { mine[n] = 1; }
    assert(ok == (n < 2) && also);
    load_fence;
  }
}
