#include "random/dice.h"
#include "random/idlers.h"

namespace ringcheck {
namespace {

using generator::Dice;
using generator::fill;

// To `x` of that host. The last is mostly what its reader waits for.
std::string standoff_posts(Dice& dice, const std::string& host, bool notifies) {
  std::string posts;
  for (int left = dice.between(0, 2); left > 0; --left) {
    posts += fill(dice.one_of({"write(q, $1.x, $2$3); ", "write(q, $1.y, 1$3); ", "write(q, $1.x, 2$3); "}),
                  {host, std::to_string(dice.between(0, 2)), dice.maybe(50, ", signaled = false")});
  }
  const std::string last =
      notifies ? dice.one_of({"send(q, 1$2);", "write(q, $1.x, 2, imm = 1$2);"})
               : dice.one_of({"write(q, $1.x, 2$2);", "write(q, $1.x, 2$2);", "write(q, $1.x, 2$2);",
                              "write(q, $1.x, 0$2);", "fetch_add(q, $1.x, 2, old$2);"});
  return posts + fill(last, {host, dice.maybe(35, ", signaled = false")});
}

// The rescue goes by a reliable queue pair, and gives the peer what it waits for.
std::string standoff_rescue(Dice& dice, const std::string& host) {
  return fill(dice.one_of({"if (!told) { told = true; write(e, $1.z, 1); }",
                           "if (!told) { told = true; write(e, $1.z, 1); }",
                           "if (!told) { told = true; close(q); write(e, $1.z, 1); } z = 1;",
                           "if (!told) { told = true; write(e, $1.z, 1); } z = 1;", "z = 1;", ""}),
              {host});
}

std::string standoff_arms(Dice& dice, const std::string& peer, bool is_notified) {
  const std::string poll = dice.one_of(
      {"when (has_completion(q)) { if (poll(q) != OK) { $1 } }",
       "when (has_completion(q)) { if (poll(q) != OK) { $1 } else { c += 1; } }",
       "when (has_completion(q)) { if (poll(q) != OK) { $1 } else { c -= 1; } }",
       "when (has_completion(q) && y != 2) { if (poll(q) != OK) { $1 } }",
       "when (!told && has_completion(q)) { if (poll(q) != OK) { $1 } else { write(q, $2.y, 1); } }",
       "when (!told && failed(q)) { $1 }", "when (has_completion(q)) { c += 1; }",
       "when (has_completion(q)) { }", "when (c == 0 && has_completion(q)) { poll(q); c = 1; }", ""});
  const std::string wait = is_notified ? dice.one_of({"has_notice(q)", "has_notice(q) && y != 2"})
                                       : dice.one_of({"x == 2", "x == 2", "x != 0", "x == 1",
                                                      "has_room(q) && x == 2", "y != 2 && x == 2"});
  return fill("$1 when (!got && $2) { $3 got = true; $4 } when (!got && z == 1) { got = true; $4 }",
              {fill(poll, {standoff_rescue(dice, peer), peer}), wait, is_notified ? "recv(q);" : "", "$1"});
}

// It posts, and does `then` once it has what it waits for.
std::string standoff_side(Dice& dice, const std::string& peer, bool notifies, bool is_notified,
                          const std::string& then) {
  const std::string posts = standoff_posts(dice, peer, notifies);
  const bool answers = peer == "a" && dice.chance(40);
  const std::string next = (answers ? posts : "") + then;
  const std::string blocks =
      is_notified ? dice.one_of({"recv(q);", "await (has_notice(q));"})
                  : dice.one_of({"await (x == 2 || z == 1);", "await (x == 2);", "while (c != 2) { c = x; }",
                                 "loop { c = x; if (c == 2 || z == 1) { break; } }"});
  const std::string body =
      dice.chance(65)
          ? fill("loop { choose { $1 } }", {fill(standoff_arms(dice, peer, is_notified), {next})})
          : fill("$1 $2 $3 $4", {dice.maybe(30, "if (poll(q) != OK) { " + standoff_rescue(dice, peer) + " }"),
                                 blocks, next, dice.maybe(50, "poll(q);")});
  return "var c: mod 3; var told: bool; var got: bool; " + (answers ? "" : posts) + " " + body;
}

}  // namespace

Variant random_standoffs(uint64_t seed) {
  Dice dice(seed);
  const bool a_notifies = dice.chance(25);
  const bool b_notifies = dice.chance(25);
  const std::string text = fill(
      "fabric { cpu = $1; $2 stores = 2; }\n"
      "host a { $3 }\nhost b { $3 }\n"
      "qp q: a <-> b { depth = 4; unplaced = 4; notices = 2; $4 }\n"
      "qp e: a <-> b { path = 1; reliable = true; depth = 1; unplaced = 1; }\n"
      "stream s: 1;\nstream t: $5;\n"
      "service left on a { $6 }\nservice right on b { $7 }\n",
      {dice.one_of({"sc", "tso", "tso", "tso", "arm"}),
       dice.one_of({"loss = 1;", "link_failures = 1;", "link_failures = 1;", "link_failures = 1;",
                    "nic_failures = 1;", ""}),
       "mem x: mod 3; mem y: mod 3; mem z: 0..1; mem old: mod 3;",
       dice.one_of({"", "", "", "", "placement = any;", "arrival = any; placement = any;", "frees = ack;",
                    "notice = early;"}),
       seed % 3 == 0 ? "1" : "0",
       standoff_side(dice, "b", a_notifies, b_notifies, seed % 3 == 0 ? "deliver(t, 1);" : ""),
       standoff_side(dice, "a", b_notifies, a_notifies,
                     dice.one_of({"deliver(s, 1);", "y = 0; mfence; deliver(s, 1);"}))});
  return {{{"random.ring", text}}, {}};
}

}  // namespace ringcheck
