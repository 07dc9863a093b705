// A flush without a range covers no word of a third host.
// expect: violation final

fabric { crashes = 1; }

host tx { mem acked: bool; }
host replica[2] crashes { mem x: 0..1 persistent; }

qp link[i in 2]: tx <-> replica[i];

process sender on tx {
  flush(link[0], type = persistent);
  if (poll(link[0]) != OK) { return; }
  write(link[0], replica[0].x, 1, signaled = false);
  flush(link[0]);
  if (poll(link[0]) != OK) { return; }
  flush(link[1], type = persistent);
  if (poll(link[1]) != OK) { return; }
  flush(link[0]);
  acked = poll(link[0]) == OK;
}

final !tx.acked || replica[0].x == 1;
