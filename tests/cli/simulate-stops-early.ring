// Every run fails after 1,000 writes of a service, long after the only process has ended.
fabric { }

host tx { }
host rx { mem cell: mod 2; mem never: bool; }

qp link: tx <-> rx;

process nothing on tx { }

service writer on tx {
  var n: 0..1000;
  loop {
    write(link, rx.cell, n);
    poll(link);
    n += 1;
    assert(n < 1000);
  }
}

service poller on rx { await (never); }
