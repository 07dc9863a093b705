// The index of an array of one element can fail like any other. Here it does once a completion has been polled,
// so that poll cannot be left for later.
//
// expect: violation range
fabric { }
host a { mem go: bool; }
host b { mem x: bool; }
qp q: a <-> b;

service sender on a {
  var polled: 0..1;
  var marks[1]: bool;
  write(q, b.x, true);
  loop {
    choose {
      when (polled < 1 && has_completion(q)) {
        if (poll(q) != OK) { return; }
        polled += 1;
      }
      when (go) { marks[polled] = true; return; }
    }
  }
}
process starter on a { go = true; }
