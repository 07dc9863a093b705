// Progress is a hundred steps away from the first states, and a choice late on that way loses it.
// expect: violation stuck

fabric { cpu = sc; }

host node { mem count: 0..100; mem stop: bool; }

process worker on node {
  for (i in 1..100) {
    await (stop == 0);
    count = i;
  }
}

service spoiler on node {
  await (count == 60);
  stop = 1;
}
