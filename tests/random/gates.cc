// A thread stores, posts behind that, and runs ahead. Others use its words, mostly behind a `recv` that may
// or may not need one of those posts. A commit that is taken too soon loses what they would have seen before
// it.
#include "random/gates.h"

#include "random/dice.h"

namespace ringcheck {
namespace {

using generator::Dice;
using generator::fill;

// Each has one way round the gate. A write of `z` tells whether a use came after the storer's last load.
struct GatePlot {
  std::string before_store;
  std::string behind_store;
  std::string way_to_use = "recv(g);";
  std::string neighbour;
};

GatePlot draw_gate_plot(Dice& dice) {
  GatePlot plot = dice.one_of<GatePlot>({
      {},
      {.before_store = "write(g, a.w, 2, imm = 0);"},
      {.before_store = "send(g, 0);", .way_to_use = "k = w; recv(g);"},
      {.before_store = "send(p, 0);", .way_to_use = "k = w; recv(p);"},
      {.behind_store = "recv(p);",
       .way_to_use = "send(p, 0); recv(g);",
       .neighbour = "mfence; k = has_notice(p) ? 1 : 0;"},
      {.behind_store = "y = 1;", .neighbour = "k = y;"},
      {.way_to_use = ""},
      {.way_to_use = "k = w; if (k == 1) { recv(g); }"},
      {.way_to_use = "choose { when (has_notice(g)) { recv(g); } when (w == 0) { } }"},
      {.neighbour = "mfence; send(g, 0);"},
      {.neighbour = "mfence; k = x;"},
      {.behind_store = "send(g, 0);",
       .way_to_use = "await (w == 2); recv(g);",
       .neighbour = "x = 3; write(m, a.w, 2);"},
      {.neighbour = "mfence; write_from(q, a.v, x);"},
      {.behind_store = "write(tight, a.w, 2);", .neighbour = "mfence; k = has_room(tight) ? 1 : 0;"},
      {.neighbour = "close(p);"},
  });
  const auto deed = [&] {
    return dice.maybe(20, dice.one_of({"x = 2;", "y = 2;", "send(g, 0);", "write_from(p, a.w, x);",
                                       "read(p, a.w, x);", "j = z;", "j = has_completion(p) ? 1 : 0;"}));
  };
  plot.before_store += deed();
  plot.behind_store += deed();
  return plot;
}

}  // namespace

// Each thread ends by waiting for ever, with all that it has seen still live.
Variant random_gates(uint64_t seed) {
  Dice dice(seed);
  const GatePlot plot = draw_gate_plot(dice);
  const bool crashes = dice.chance(5);
  const std::string fabric = fill(
      "fabric { $1 cpu = $2; depth = 6; frees = ack; $7 }\n"
      "host a { mem v: 0..3 = 3; mem w: 0..3; mem never: 0..64 = 64; }\n"
      "host b $6 { mem x: 0..3 $3; mem y: 0..3; mem z: 0..3; mem never: 0..64 = 64; }\n"
      "qp g: a <-> b { path = 2; reliable = true; }\n"
      "qp p: a <-> b { path = 0; $4 }\n"
      "qp tight: a <-> b { path = 4; reliable = true; depth = 1; frees = poll; }\n"
      "qp m: a <-> b { path = 3; reliable = true; }\n"
      "qp q: a <-> b { path = 1; reliable = true; }\n"
      "$5\n",
      {dice.maybe(25, dice.one_of({"loss = 1;", "nic_failures = 1;", "stores = 2;"})),
       dice.chance(15) ? "arm" : "tso", dice.maybe(20, "device"), dice.maybe(15, "rnr = fail; notices = 1;"),
       dice.maybe(10, "invariant b.x != 0 || b.z == 0;"), crashes ? "crashes" : "",
       crashes ? "crashes = 1;" : ""});
  const std::string threads = fill(
      "service storer on b { var k: 0..3; var j: 0..3; $1 x = 1; $2 $3 k = z; await (16 * j + 4 * k + x == "
      "never); }\n"
      "service user on a {\n"
      "  var k: 0..3; write(m, b.z, 2, signaled = false); flush(m); poll(m); $4 $5 poll(q);\n"
      "  await (16 * k + 4 * v + w == never);\n"
      "}\n"
      "$6\n",
      {plot.before_store, plot.behind_store, dice.chance(30) ? "send(g, 0);" : "write(p, a.w, 1);",
       plot.way_to_use,
       dice.one_of({"read(q, b.x, v);", "read(q, b.x, v);", "compare_swap(q, b.x, 0, 3, v);",
                    "write(q, b.x, 3, signaled = false); read(q, b.y, v);"}),
       plot.neighbour.empty()
           ? ""
           : fill("service other on b { var k: 0..3; z = 1; $1 await (k == never); }", {plot.neighbour})});
  return {{{"random.ring", fabric + threads}}, {}};
}

}  // namespace ringcheck
