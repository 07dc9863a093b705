// A variant may use the names of fences, CPU atomics and device memory for its own things.
// expect: safe
const device = 2;

fabric { }

host h { mem load_fence: 0..device = device; mem arm: 0..device device; }

fn cpu_fetch_add(a: 0..2, b: 0..2) -> 0..4 { return a + b; }

process p on h {
  var store_fence: 0..4 = cpu_fetch_add(load_fence, 1);
  load_fence = 0;
  load_fence;
  store_fence;
  assert(store_fence == 3 && load_fence == 0);
}
