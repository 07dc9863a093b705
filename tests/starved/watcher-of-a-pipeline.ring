// A request is always under way, but its completion need not be there when the watcher looks. With eager steps it
// would be.
//
// expect: violation starved
fabric { }
host tx { }
host rx { }
qp q: tx <-> rx;
service feeder on tx { flush(q); loop { flush(q); poll(q); } }
service watcher on tx { loop { await (has_completion(q)); fair progress; } }
