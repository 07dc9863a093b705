// Two hosts post at each other and hardly look back, so that errors, full pools and blocked writes are met
// only on the way to a quiet state. The words' values can lie at either edge of 64 bits, and a notice or an
// id can be a record, whose range is wider than its values.
#include "random/rests.h"

#include "random/dice.h"

namespace ringcheck {
namespace {

using generator::Dice;
using generator::fill;

class Rests {
 public:
  explicit Rests(Dice& dice)
      : dice_(dice),
        is_srd_(dice.chance(12)),
        has_pools_(dice.chance(50)),
        refuses_(dice.chance(25)),
        is_aimed_(!is_srd_ && dice.chance(50)) {}

  std::string text() {
    return fill(
        "const LOW = $1;\nstruct Tag { n: 0..3; }\nfabric { $2 cpu = $3; }\n"
        "host h[2] { mem x: LOW..LOW + 2; mem y: LOW..LOW + 2; mem s[4]: LOW..LOW + 2 = LOW + 2; mem seen: "
        "0..9; "
        "mem never: bool; }\n$4$5$6$7$8",
        {dice_.one_of({"0", "0", "0x7fffffffffffffff - 2", "-0x7fffffffffffffff - 1"}),
         dice_.one_of({"loss = 1;", "loss = 1;", "link_failures = 1;", ""}),
         dice_.one_of({"tso", "sc", refuses_ ? "arm" : "tso"}),
         has_pools_ ? "receives pool[i in 2] on h[i]: 1;\n" : "",
         fill("$1$2", {queue_pair("p", has_pools_), queue_pair("q", false)}),
         fill("$1$2", {thread(0), thread(1)}), bystanders(), judge()});
  }

 private:
  std::string queue_pair(const std::string& name, bool has_pools) {
    return fill("qp $1: h[0] <-> h[1] { when_full = wait; depth = $2; $3 $4 $5 }\n",
                {name, dice_.one_of({"1", "2", "4"}), has_pools ? "receives = {pool[0], pool[1]};" : "",
                 dice_.maybe(name == "q" ? 50 : 10, "reliable = true;"),
                 is_srd_    ? "transport = srd;"
                 : refuses_ ? "rnr = fail;"
                            : dice_.maybe(60, "frees = ack;")});
  }

  std::string end() { return dice_.one_of({"p", "p", "q"}); }
  std::string word() { return dice_.one_of({"x", "x", "y"}); }
  std::string value() { return dice_.one_of({"LOW", "LOW + 1", "LOW + 2"}); }
  std::string notice() { return dice_.one_of({"1", "Tag(n = k)"}); }

  std::string post(int host) {
    return fill(
        dice_.one_of({"write($1, h[$2].$3, $4);", "write($1, h[$2].$3, $4, imm = $5);",
                      "write($1, h[$2].$3, $4, imm = $5);", "send($1, $5);", "send($1, $5); send($1, $5);",
                      "write_from($1, h[$2].$3, s[3]);", "read($1, h[$2].$3, s[0]);",
                      "write($1, h[$2].$3, $4, id = Tag(n = k)); if (poll($1, tag) == OK) { seen = tag; }"}),
        {end(), std::to_string(1 - host), word(), value(), notice()});
  }

  std::string look(int host) {
    const std::string gives_back = has_pools_ ? fill("post_recv(pool[$1]);", {std::to_string(host)}) : "";
    return fill(dice_.one_of({"poll($1);", "recv($1);", "seen = (recv($1) - 1) % 3;",
                              "await (has_notice(p)); recv(p); $2 seen = $3 - LOW;", "seen = $3 - LOW;",
                              "k = any(1, 3);"}),
                {end(), gives_back, word()});
  }

  // Each leaves a state that one rule of pulling must not lose, and what else the variant has then varies it.
  std::string aimed(int host) {
    const std::string pattern = dice_.one_of(
        {"write(p, $1.y, $2); write(p, $1.x, LOW + 1, signaled = false); var polled: 0..2;\n"
         "  loop { choose { when (has_completion(p) && polled < $3) { if (poll(p) != OK) { break; } polled "
         "+= 1; } } }\n"
         "  write(q, $1.x, LOW + 1);",
         "for (n in 0..$3) { send(q, 1); } write(q, $1.y, LOW + 1); write(q, $1.x, LOW + 2, imm = 1);\n"
         "  send(p, 1); write(p, $1.y, $2);",
         "send(p, 1); poll(p); write(p, $1.x, LOW + 1); poll(p); read(p, $1.y, s[0]); poll(p); send(p, 1);\n"
         "  seen = poll(p) != OK;",
         "write(p, $1.x, $2, imm = 1);"});
    return fill(pattern, {fill("h[$1]", {std::to_string(1 - host)}), value(), dice_.one_of({"1", "1", "2"})});
  }

  std::string thread(int host) {
    std::string steps;
    for (int left = is_aimed_ ? dice_.between(0, 1) : dice_.between(1, 4); left > 0; --left) {
      steps += "  " + (dice_.chance(is_aimed_ ? 30 : 70) ? post(host) : look(host)) + "\n";
    }
    if (is_aimed_ && host == 0) {
      steps += "  " + aimed(host) + "\n";
    } else if (is_aimed_ && has_pools_) {
      steps += dice_.one_of({"  write(p, h[0].x, LOW + 1, imm = 1);\n",
                             "  await (has_notice(p)); recv(p); post_recv(pool[1]); seen = x == LOW;\n"});
    }
    return fill("service side$1 on h[$1] {\n  var k: 1..4 = 4;\n  k = $2;\n  var tag: 0..3 = 1;\n$3}\n",
                {std::to_string(host), dice_.one_of({"1", "3", "any(2, 3)"}), steps});
  }

  // They change what the analyses find, and nothing that happens.
  std::string bystanders() {
    return fill("$1$2", {dice_.maybe(is_srd_ ? 0 : 40,
                                     fill("service idle on h[0] { await (never); reset($1); }\n", {end()})),
                         dice_.maybe(40, fill("invariant h[1].$1 != LOW + 2 || !h[1].never;\n", {word()}))});
  }

  std::string judge() {
    return fill(dice_.one_of(
                    {"process judge on h[1] { recv($1); }\n", "process judge on h[1] { await ($2 != $3); }\n",
                     "process judge on h[1] { }\nfinal h[0].$2 != LOW || h[1].$4 != $3;\n",
                     "process judge on h[1] { }\nfinal h[0].seen + 3 * h[1].seen != $5 || h[1].$2 != $3;\n"}),
                {end(), word(), value(), word(), dice_.one_of({"0", "1", "3", "6"})});
  }

  Dice& dice_;
  bool is_srd_;
  bool has_pools_;
  bool refuses_;
  bool is_aimed_;
};

}  // namespace

std::string random_rests(uint64_t seed) {
  Dice dice(seed);
  return Rests(dice).text();
}

}  // namespace ringcheck
