// A loop is endless only if its variables come back to the same values, however long its rounds are. An array counts
// as a variable.
// expect: safe
// expect with SHAPE=COUNTS_IN_ARRAY: safe
// expect with SHAPE=NESTED: violation endless
// expect with SHAPE=TURNS_ARRAY: violation endless
enum Shape { COUNTS, COUNTS_IN_ARRAY, NESTED, TURNS_ARRAY }
param SHAPE: Shape = COUNTS;

fabric { }

host node { }

process worker on node {
  var spins: bool = any(0, 1);
  var phase: mod 5;
  var cell[2]: mod 110000;
  if (SHAPE == COUNTS && spins) { for (i in 1..110000) { phase += 1; } }
  while (SHAPE == COUNTS_IN_ARRAY && spins && cell[1] != 109999) { cell[1] += 1; }
  while (SHAPE == NESTED && spins) { for (i in 1..400) { phase += 1; } phase += 1; }
  while (SHAPE == TURNS_ARRAY && spins) { cell[0] = (cell[0] + 1) % 3000; }
}
