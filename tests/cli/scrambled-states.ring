// A state says nothing of its ancestors, so the walk back from the violation tries its widest beam.
fabric { }

host h { }

process p on h {
  var v: mod 4000037 = 1;
  for (i in 1..18) {
    var k: 0..2 = any(0, 2);
    v = v * v * 7 + k * 1237 + i;
  }
  assert(v % 100003 != 77 || v < 2000000);
}
