// A state of almost 256 KiB, in levels that are wide enough to be shared among workers.
param BUG = false;
fabric { cpu = sc; }
host h { mem word[16384]: 0..1 << 40; }
process counter[i in 3] on h {
  var own[5400]: 0..1 << 40;
  for (n in 1..8) { own[5399] += 1; word[16383 - i] = own[5399]; }
}
invariant !BUG || h.word[16381] != 8 || h.word[16382] != 3 || h.word[16383] != 7;
