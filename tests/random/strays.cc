#include "random/strays.h"

#include "random/dice.h"

namespace ringcheck {

Variant random_strays(uint64_t seed) {
  generator::Dice dice(seed);
  std::vector<std::string> posts = {"write(q, b.x, 1);",
                                    "write(q, b.x, 2); r = poll(q);",
                                    "write(q, b.y, 1, signaled = false);",
                                    "write(q, b.m[0], {1, 2});",
                                    "write(q, b.m[0], {3, 3}, imm = 2);",
                                    "send(q, 1);",
                                    "write_from(q, b.m[0], source[0], words = 2);",
                                    "write(q, b.y, 2); if (has_completion(q)) { r = 3; }"};
  if (dice.chance(40)) {
    posts.insert(posts.end(), {"fetch_add(q, b.x, 1, got);", "compare_swap(q, b.y, 0, 2, got); poll(q);",
                               "read(q, b.x, got);", "flush(q);", "write(q, b.kept, 1, key = 0);",
                               "read(q, b.kept, got, key = 0);"});
  }
  const auto some_posts = [&](int least) {
    std::string text;
    for (int count = dice.between(least, least + 1); count > 0; --count) text += dice.among(posts) + " ";
    return text;
  };
  const bool has_pool = dice.chance(20);
  const std::string text = generator::fill(
      "fabric { $1 }\n"
      "host a { mem got: mod 4; mem source[2]: mod 4 = 1; mem seen: 0..4; }\n"
      "host b { mem x: mod 4; mem y: mod 4; mem m[2]: mod 4; mem kept: mod 4; mem seen: 0..4; }\n"
      "region w on b { kept }\nreceives pool on b: 2 = 1;\nqp q: a <-> b { $2 }\n"
      "service sender on a { var r: 0..4; $3$4 $5seen = r; }\n"
      "service receiver on b { var r: 0..4; $6 $7 seen = r; }\n"
      "process idle on a { }\n$8",
      {dice.one_of({"cpu = sc;", "cpu = sc;", "cpu = sc;", "", "cpu = sc; loss = 1;",
                    "cpu = sc; link_failures = 1;", "cpu = sc; nic_failures = 1;"}),
       has_pool
           ? dice.one_of({"receives = pool;", "receives = pool; rnr = fail;"})
           : dice.one_of({"", "", "depth = 1; when_full = wait;", "placement = any;", "placement = word;",
                          "notice = early;", "unplaced = 1;", "atomics = ordered;"}),
       some_posts(1),
       dice.one_of({"reset(q);", "reset(q);", "close(q); reset(q);", "close(q);", "",
                    "reset(q); write(q, b.x, 3); reset(q);"}),
       some_posts(dice.chance(30) ? 1 : 0),
       dice.one_of({"reset(q);", "reset(q);", "await (x + m[0] != 0); reset(q);", "close(q);",
                    "reset(q); reset(q);", "revoke(w); reset(q);"}),
       dice.one_of({"", "r = x;", "settle(q); x = 0;", "if (has_notice(q)) { r = recv(q); }",
                    "if (failed(q)) { r = 1; }", has_pool ? "post_recv(pool);" : ""}),
       dice.one_of({"final a.seen + a.got + b.seen + b.x + b.y + b.m[0] + b.m[1] + b.kept < 99;", "",
                    "final b.seen != 1 || b.x != 1;", "invariant b.x != 3;",
                    "process waiter on b { await (y != 0); }"})});
  return {{{"random.ring", text}}, {{"fabric.copies.q", dice.one_of({"1", "2", "4", "8"})}}};
}

}  // namespace ringcheck
