// A second crash starts the `recover` block again, with what the first run has persisted.
// expect: safe
// expect with fabric.crashes=2: violation assertion

fabric { crashes = 1; }

host node crashes { mem repairing: bool persistent; }

process idle on node { }

recover on node {
  assert(!repairing);
  repairing = true;
  repairing = false;
  persist(repairing);
}
