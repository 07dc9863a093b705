// The last poll needs two accepts, and a full placement queue can stop the second. No merged state shows that, but
// both engines must name the bound.
// expect: safe

fabric { }

host tx { mem source: 0..1; }
host rx { mem cell[2]: 0..1; }

qp link: tx <-> rx { depth = 2; }

process sender on tx {
  write_from(link, rx.cell[0], source);
  poll(link);
  write(link, rx.cell[1], 1, signaled = false);
  write(link, rx.cell[0], 1);
  poll(link);
}

invariant rx.cell[0] <= rx.cell[1];
