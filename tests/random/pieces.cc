#include "random/pieces.h"

#include "random/permits.h"

#include "random/dice.h"

namespace ringcheck {
namespace {

using generator::Dice;
using generator::fill;

std::string some_of(Dice& dice, int least, int most, const std::vector<std::string>& statements) {
  std::string text;
  for (int left = dice.between(least, most); left > 0; --left) {
    text += fill("$1 ", {dice.among(statements)});
  }
  return text;
}

// Each thread keeps all that it has seen in `v`, and ends by waiting for a notice that never comes, so that
// this stays part of its state.
std::string with_threads(Dice& dice, const std::string& head, const std::string& sender,
                         const std::string& receiver) {
  const auto thread = [](const std::string& name, const std::string& body) {
    return fill(
        "service $1 {\n  var v: 0..1 << 30; var id: 0..3;\n  fn see(n: 0..7) { v = v * 8 + n; }\n  $2\n"
        "  poll(idle); assert(v == 0);\n}\n",
        {name, body});
  };
  return fill(
      "host a { mem x: 0..3; mem go: bool; mem sink: mod 1; }\nhost b { mem w[2]: 0..7; mem beat: bool; mem "
      "go: bool; }\n$1\n"
      "qp idle: a <-> b { path = $2; reliable = true; }\nqp c: a <-> b { path = $2; $3 }\n$4$5$6\n",
      {head, dice.one_of({"0", "1"}), dice.maybe(70, "reliable = true;"), thread("sender on a", sender),
       thread("receiver on b", receiver),
       dice.one_of({"process p on a { }", "process p on a { }", "process p on a { }",
                    "process p on a { await (go); }", "process p on b { await (w[0] != 1 && go); }"})});
}

std::string additions(Dice& dice) {
  const std::string posts =
      some_of(dice, 2, 4,
              {"fetch_add(q, b.w[0], 1, sink);", "fetch_add(q, b.w[0], 1, sink);",
               "fetch_add(q, b.w[0], 2 - x, sink);", "fetch_add(q, b.w[1], 1, sink);", "send(q, 1);"});
  return with_threads(dice,
                      fill("fabric { $1 }\nqp q: a <-> b { depth = 4; }",
                           {dice.one_of({"", "link_failures = 1;", "nic_failures = 1;"})}),
                      posts + some_of(dice, 0, 2, {"see(poll(q));", "write(c, b.go, 1);", "close(q);"}),
                      some_of(dice, 2, 4,
                              {"see(w[0]);", "see(w[0]);", "see(w[1]);", "close(q);", "close(q); settle(q);",
                               "await (go);", "await (w[0] != 0); write(c, a.go, 1);"}));
}

// Writes to a word that nothing reads, among others.
std::string heartbeats(Dice& dice) {
  const std::string posts =
      some_of(dice, 3, 5,
              {"write(q, b.beat, 1);", "write(q, b.beat, 1);", "write(q, b.w[0], 1);", "see(poll(q));",
               dice.one_of({"write(q, b.w[1], 2);", "read(q, b.w[0], x);", "fetch_add(q, b.w[0], 1, sink);",
                            "send(q, 1);", "flush(q);"})});
  return with_threads(
      dice,
      fill("fabric { $1 }\nqp q: a <-> b { depth = 5; unplaced = $2; $3 }",
           {dice.one_of({"", "link_failures = 1;", "link_failures = 1;", "nic_failures = 1;"}),
            dice.one_of({"1", "2"}), dice.maybe(25, "placement = any;")}),
      posts + some_of(dice, 0, 2, {"see(poll(q));", "close(q);", "see(drained(q));", "await (drained(q));"}),
      some_of(dice, 1, 3,
              {"see(w[0]);", "see(w[0]);", "see(w[1]);", "close(q);", "settle(q);", "see(has_notice(q));"}));
}

std::string sender_of(Dice& dice, bool is_srd) {
  std::vector<std::string> posts = {"send(q, 1, id = 1);", "send(q, 2, id = 2);"};
  if (is_srd) {
    posts.insert(posts.end(),
                 {"write(q, b.w[0], 1, imm = 1, id = 1);", "write(q, b.w[0], 1, imm = 1, id = 1);",
                  "write(q, b.w[0], 2, imm = 2, id = 2);", "write(q, b.w[1], 3, imm = 3, id = 3);",
                  "write(q, b.w[0], 1, id = 3);", "write(q, b.w[0], 2);",
                  dice.one_of({"write_from(q, b.w[0], x); x = 3;", "write_from(q, b.w[1], x, imm = 1);",
                               "read(q, b.w[0], x);", "write(q, b.w[1], 1);"})});
  }
  const std::vector<std::string> looks = {
      "see(poll(q, id)); see(id);",
      "see(poll(q, id)); see(id);",
      "see(poll(q));",
      "see(has_completion(q));",
      "see(failed(q));",
      "see(has_room(q));",
      "write(c, b.go, 1);",
      "write(c, b.go, 1);",
      dice.one_of({"close(q);", "see(drained(q));", "await (go);", "await (quiet());",
                   "if (failed(q)) { abort; }", "write(c, b.w[0], 3); see(poll(c));"})};
  return fill("$1$2$3$4", {some_of(dice, 1, 2, posts), some_of(dice, 0, 2, looks), some_of(dice, 0, 1, posts),
                           some_of(dice, 0, 2, looks)});
}

std::string receiver_of(Dice& dice, bool has_pool) {
  return some_of(dice, 2, 4,
                 {"see(recv(q));", has_pool ? "see(recv(q)); post_recv(pool);" : "see(recv(q));",
                  "see(w[0]);", "see(w[0]);", "see(has_notice(q));", "await (go);", "write(c, a.go, 1);",
                  dice.one_of({"close(q);", "settle(q);", "close(q); settle(q);", "await (go); settle(q);"}),
                  dice.one_of({"see(w[1]);", "w[0] = 0;", "await (quiet());", "send(q, 1);",
                               has_pool ? "post_recv(pool);" : ""})});
}

}  // namespace

Variant random_pieces(uint64_t seed) {
  Dice dice(seed);
  if (seed % 8 == 0) {
    return {{{"random.ring", additions(dice)}}, {}};
  }
  const std::string transport = dice.one_of({"srd", "srd", "srd", "srd", "ud", "rc"});
  const bool has_pool = transport == "rc" || dice.chance(50);
  const std::string head = fill(
      "fabric { $1 $2 }\n$3qp q: a <-> b { transport = $4; depth = $5; $6 $7 $8 }",
      {dice.one_of({"", "", "loss = 1;", "link_failures = 1;", "link_failures = 1;", "nic_failures = 1;"}),
       dice.maybe(25, dice.one_of({"cpu = arm;", "cpu = sc;"})),
       has_pool ? dice.one_of({"receives pool on b: 1;\n", "receives pool on b: 2 = 1;\n",
                               "receives pool on b: 2;\n"})
                : "",
       transport, dice.one_of({"2", "3", "3"}), has_pool ? "receives = pool;" : "",
       dice.one_of({"", "unplaced = 1;", "unplaced = 2;"}),
       dice.maybe(35, dice.one_of({"rnr = wait;", "notice = early;", "frees = ack;"}))});
  const std::string sender = sender_of(dice, transport == "srd");
  const std::string receiver = receiver_of(dice, has_pool);
  Variant variant{{{"random.ring", generator::with_permit(with_threads(dice, head, sender, receiver))}}, {}};
  if (has_pool && dice.chance(transport == "rc" ? 100 : 30)) {
    variant.defines.emplace("fabric.late_receives.q", "1");
  }
  return variant;
}

Variant random_rails(uint64_t seed) {
  Dice dice(seed);
  if (seed % 3 == 1) {
    return {{{"random.ring", heartbeats(dice)}}, {}};
  }
  const bool is_srd = dice.chance(30);
  const std::string post = dice.one_of(
      {"write(rail[up], b.flag[up], n, id = n);", "write(rail[up], b.flag[up], n);", "send(rail[up], n);",
       is_srd ? "x = n; write_from(rail[up], b.flag[up], x);" : "fetch_add(rail[up], b.flag[up], 1, x);"});
  const std::string rail = dice.one_of({"r", "r", "up"});
  const std::string take =
      post.starts_with("send")
          ? fill("if (!has_notice(rail[$1])) { continue; } var v: 0..3 = recv(rail[$1]);", {rail})
          : fill("var v: 0..3 = flag[$1];", {rail});
  const std::string use =
      dice.one_of({"if (v > taken) { taken += 1; }", "if (v == taken + 1) { taken = v; }",
                   "taken = max(taken, v);", "if (v > taken) { seen = flag[0] > 0 && moved; taken = v; }",
                   "if (v > taken) { seen = moved; taken = v; }",
                   "if (v > taken) { if (moved) { taken = v; } else { seen = 1; } }",
                   "if (v <= taken) { continue; } taken = v;", "if (v != taken) { taken = v; }",
                   "if (v < taken) { taken = v; } else if (v > taken) { taken += 1; }",
                   "if (v > taken) { taken += 1; } else { seen = v % 2; }",
                   "if (v > taken) { taken += 1; } else if (v + 1 == taken) { seen = 1; }",
                   "if (v > taken) { taken += 1; } else { seen = v; }",
                   "if (v > taken) { taken += 1; } else { var low: 0..1 = v; }"});
  const std::string text = fill(
      "fabric { link_failures = 1; $1 }\nhost a { mem x: 0..3; }\nhost b { mem flag[2]: 0..3; mem seen: "
      "0..3; mem moved: bool; }\n"
      "qp rail[i in 2]: a <-> b { path = i; depth = 2; reliable = i == 1; $2 }\n"
      "process sender on a {\n  var up: 0..1;\n  for (n in 1..$3) {\n    $4\n"
      "    if (poll(rail[up]) != OK) { up = 1; write(rail[1], b.moved, true); poll(rail[1]); }\n  }\n  "
      "$5\n}\n"
      "service receiver on b {\n  var up: 0..1; var taken: 0..3;\n  loop {\n    if (up == 0 && moved) { up = "
      "1; $6 }\n"
      "    var r: 0..1 = any(0, 1);\n    $7\n    $8\n  }\n}\nfinal b.seen + a.x < $9;\n",
      {dice.maybe(15, "cpu = arm;"), is_srd ? "transport = srd;" : "", is_srd ? "2" : "3", post,
       dice.maybe(
           25, dice.one_of({"read(rail[1], b.flag[0], x); poll(rail[1]);", "read(rail[0], b.flag[0], x);"})),
       dice.one_of({"", "", "close(rail[0]);", "taken = 0;", "close(rail[0]); seen = flag[0];"}), take, use,
       dice.one_of({"9", "9", "3"})});
  return {{{"random.ring", text}}, {}};
}

}  // namespace ringcheck
