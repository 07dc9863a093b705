// One state takes hours to expand.
fabric { }

host h { mem x: 0..16777215; }

process p on h {
  var a: mod 1000003 = any(0, 1000000);
  for (i in 1..10000) { for (j in 1..1000) { a = a * 31 + i + j; } }
  x = a;
}

invariant h.x < 2000000;
