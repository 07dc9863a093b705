#include "random/onlookers.h"

#include "random/dice.h"

namespace ringcheck {
namespace {

using generator::Dice;

// `$1` is the other host. A fence keeps `seen` alive for a step.
std::string onlooker_statement(Dice& dice, const std::string& transport, bool has_pool) {
  std::vector<std::string> posts = {"send(q, 1, id = 1);",
                                    transport == "srd" ? "send(q, 2);" : "send(q, 2, signaled = false);"};
  std::vector<std::string> others = {"close(q);", "x = 3;", "atomic { y = 1; }", "cpu_fetch_add(y, 1);",
                                     "cpu_compare_swap(x, 0, 2);"};
  if (transport != "ud") {
    posts.insert(posts.end(), {"write(q, $1.x, 1);", "write_from(q, $1.y, x, id = 2);", "read(q, $1.x, y);"});
  }
  if (transport == "rc") {
    posts.insert(posts.end(),
                 {"write(q, $1.x, 2, key = 1);", "fetch_add(q, $1.y, 2, y);", "send(q, 3, revoke = of_$1);"});
    others.insert(others.end(), {"reset(q);", "reset(q);", "revoke(of_$2);"});
  }
  if (has_pool) others.insert(others.end(), 2, "post_recv(for_$2);");
  const int kind = dice.between(0, 9);
  if (kind < 2) return dice.among(posts);
  if (kind < 4) return dice.among(others);
  const std::string look =
      kind < 6 ? dice.among(posts) + " seen = poll(q);"
               : dice.one_of({"seen = x;", "seen = y;", "seen = failed(q);", "seen = failed(q);",
                              "seen = drained(q);", "if (has_notice(q)) { seen = recv(q); }",
                              "if (has_completion(q)) { seen = poll(q); }",
                              "if (has_completion(q)) { poll(q, seen); }"});
  return look + " mfence; if (seen == 1) { mfence; } seen = 0;";
}

}  // namespace

std::string random_onlookers(uint64_t seed) {
  Dice dice(seed);
  const std::string transport = dice.one_of({"rc", "rc", "rc", "srd", "srd", "ud"});
  const bool has_pool = dice.chance(40);
  std::string settings =
      dice.one_of({"depth = 8;", "depth = 1; when_full = wait;", "depth = 2; when_full = wait;"});
  settings += dice.maybe(30, " notices = 1;");
  settings += dice.maybe(20, " frees = ack;");
  if (has_pool) settings += " receives = for_b;";
  for (const char* setting : {" rnr = fail;", " arrival = any; placement = any;", " reuse = fresh;"}) {
    if (transport == "rc") settings += dice.maybe(30, setting);
  }
  std::string text = generator::fill(
      R"(fabric { cpu = $1; $2 }
host a { mem x: mod 4; mem y: mod 4; }
host b { mem x: mod 4; mem y: mod 4; }
receives for_b on b: 2 = $3;
qp q: a <-> b { transport = $4; $5 }
$6
process never on a { await (false); }
)",
      {dice.one_of({"sc", "tso", "arm"}),
       dice.one_of({"", "loss = 1;", "link_failures = 1;", "nic_failures = 1;"}), dice.one_of({"0", "1"}),
       transport, settings, transport == "rc" ? "region of_a on a { x } region of_b on b { x }" : ""});
  for (const std::string host : {"a", "b"}) {
    text += generator::fill("service on_$1 on $1 {\n  var seen: 0..4;\n", {host});
    for (int left = dice.between(2, 6); left > 0; --left) {
      text += "  " +
              generator::fill(onlooker_statement(dice, transport, has_pool && host == "b"),
                              {host == "a" ? "b" : "a", host}) +
              "\n";
    }
    text += "}\n";
  }
  return text;
}

}  // namespace ringcheck
