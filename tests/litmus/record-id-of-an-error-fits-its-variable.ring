// The id of an error is never used. A `Tag` could be 0, but `tag` never is, so it cannot be given that in its place.
//
// expect: safe
struct Tag { n: 0..3; }
fabric { loss = 1; }
host a { mem go: bool; }
host b { mem x: bool; }
qp q: a <-> b;

process sender on a {
  var n: 1..4 = any(1, 4);
  if (n == 4) { return; }
  var tag: Tag = Tag(n = n);
  write(q, b.x, true, id = tag);
  write(q, b.x, true, id = Tag(n = n));
  await (go);
  var status: 0..2 = poll(q, tag);
  await (go);
  assert(status != OK || tag.n == n);
}
process starter on a { go = true; }
