// A reader that has loaded `a` gets back to the second arm only by loading the old `b`. So in that state, the store
// to `b` does not commute with the load, though the old value only fails a guard.
// expect: violation assertion
fabric { cpu = sc; }

host h { mem a: 0..1 = 1; mem b: 0..1; mem gone: 0..1; }

process reader on h {
  choose {
    when (a == 1 && b == 1) { }
    when (gone == 1) { assert(false, "the first guard was given up"); }
  }
}

process writer on h {
  b = 1;
  gone = 1;
}
