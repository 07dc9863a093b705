#include "random/dice.h"
#include "random/idlers.h"

namespace ringcheck {

using generator::Dice;
using generator::fill;

Variant random_cut_samples(uint64_t seed) {
  Dice dice(seed);
  std::string posts;
  const int requests = dice.between(2, 3);
  for (int request = 0; request < requests; ++request) {
    posts += fill(
        dice.one_of({"read(q, b.x[0], got[$1]); ", "read(q, b.x[1], got[$1]); ", "read(q, b.x[1], got[$1]); ",
                     "flush(q); ", "read(q, b.x[1], unread); ", "read(q, b.x[1], narrow); ", "flush(q); ",
                     "write(q, b.x[1], 2); ", "write(q, b.x[0], 2, signaled = false); flush(q); ",
                     "read(q, b.x[0], got[$1], words = 2); "}),
        {std::to_string(request)});
  }
  std::string outcomes;
  for (int outcome = 0; outcome < 16; ++outcome)
    outcomes += fill("if (k == $1) { cover(\"$1\"); } ", {std::to_string(outcome)});
  const std::string text = fill(
      "fabric { cpu = $1; $2 stores = 2; depth = 6; unplaced = 6; }\n"
      "host a { mem got[4]: 0..2; mem y: 0..1; mem unread: 0..2; mem narrow: 0..1; }\nhost b { mem x[2]: "
      "0..2 = 1; }\n"
      "qp q: a <-> b { $3 }\n"
      "process left on a { var k: mod 16; $4 $5\n"
      "  for (i in 1..$6) { if (poll(q) == OK) { k += 4; } }\n"
      "  if (got[1] != 0) { k += 1; } if (got[2] != 0) { k += 2; } $7 }\n"
      "service right on b { $8 }\n",
      {dice.one_of({"sc", "tso"}),
       dice.one_of(
           {"", "loss = 1;", "loss = 1;", "link_failures = 1;", "nic_failures = 1; dead_adapter = flushes;"}),
       dice.one_of({"", "", "", "placement = any;", "placement = any; arrival = ordered;",
                    "landing = ordered;", "placement = word;"}),
       posts, dice.one_of({"", "", "close(q);", "await (got[1] != 0 || failed(q)); close(q);"}),
       std::to_string(requests), outcomes,
       dice.one_of({"", "close(q);", "close(q);", "close(q); x[1] = 0;", "x[0] = 0; close(q);", "reset(q);",
                    "write(q, a.y, 1); poll(q); x[1] = 0;"})});
  return {{{"random.ring", text}}, {}};
}

}  // namespace ringcheck
