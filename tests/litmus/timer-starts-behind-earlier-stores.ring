// A grace period begins only once the stores before its `start` are visible. Yet a load can pass that `start`.
// expect: safe
// expect with FORGETS=1: violation invariant
// expect with LOOKS=1: violation final
param FORGETS = 0;
param LOOKS = 0;

fabric { stores = 8; }
host node { mem barred: bool; mem inside[2]: bool; mem missed[2]: bool; mem wants: bool; }
timer lease on node;
timer grace on node outlasts lease;

process holder on node {
  wants = true;
  mfence;
  start(lease);
  if (!barred) { missed[0] = true; inside[0] = true; inside[0] = false; }
  stop(lease);
}
process heir on node {
  barred = !FORGETS;
  start(grace);
  if (LOOKS) { missed[1] = !wants; }
  await (expired(grace));
  inside[1] = true;
}
invariant !(node.inside[0] && node.inside[1]);
final !(node.missed[0] && node.missed[1]);
