// One state has millions of successors.
fabric { }

host h { mem x: 0..16777215; mem y: 0..16777215; }

process p on h {
  var a: 0..16777215 = any(0, 16777215);
  x = a;
  var b: 0..16777215 = any(0, 16777215);
  y = b;
}

invariant h.x + h.y < 40000000;
