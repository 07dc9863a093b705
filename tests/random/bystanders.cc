#include "random/bystanders.h"

#include "random/dice.h"

namespace ringcheck {
namespace {

struct BystanderTheme {
  using Texts = std::vector<std::string>;

  Texts first_on_a;
  Texts on_a;
  Texts first_on_b;
  Texts on_b;
  Texts beside;  // Of a second thread on b.
  Texts fabrics = {"", "", "", "cpu = sc;", "loss = 1;", "loss = 1;", "cpu = arm;"};
  Texts properties = {"",
                      "",
                      "",
                      "final b.z != 2 || b.t != 1;",
                      "final b.z != 1;",
                      "final b.x != 1;",
                      "process waiter on b { await (z != 0); }"};
};

BystanderTheme bystanders_of_revocations() {
  const BystanderTheme::Texts keyed = {"write(q, b.x, 1, key = 0);",
                                       "write(q, b.m[0], {1, 2}, key = 0);",
                                       "write(q, b.y, 1, key = 0);",
                                       "write(side, b.x, 2, key = 0);",
                                       "fetch_add(q, b.x, 1, sink, key = 0);",
                                       "fetch_add(q, b.y, 1, sink, key = 0);",
                                       "compare_swap(side, b.x, 1, 3, got, key = 0);",
                                       "read(q, b.x, got, key = 0);"};
  BystanderTheme::Texts any = keyed;
  any.insert(any.end(), {"write(q, b.z, 1);", "read(q, b.z, got);", "write(q, b.x, 3, key = 1);", "close(q);",
                         "note(poll(q) == OK); note(got);", "await (go != 0); note(poll(q) == OK);",
                         "write(q, b.x, 2, key = 0, imm = 1);"});
  return {keyed,
          any,
          {"revoke(w); note(x);", "revoke(w); note(m[1]);", "revoke(v); note(y);", "x = 3; revoke(w); x = 2;",
           "write(q, a.got, 3); revoke(w); note(x);", "close(q); revoke(w); note(x);",
           "revoke(w); write(side, a.go, 1);"},
          {"note(x);", "note(y);", "note(z);", "note(m[0]);", "revoke(v);", "z = 2;", "note(failed(q));"},
          {"", "", "", "revoke(v); note(y);", "revoke(w); note(x);", "close(q);", "x = 2;"}};
}

BystanderTheme bystanders_of_explicit_steps() {
  return {{"read(q, b.z, got); write(q, b.t, 1, fence = true);",
           "read(side, b.z, got); read(q, b.t, got); write(q, b.t, 1, fence = true);",
           "read(side, b.z, got); write_from(q, b.t, got); write(q, b.x, 1, key = 1);",
           "fetch_add(q, b.z, 1, got); write(q, b.t, 1, fence = true);",
           "write(q, b.z, 1); write(q, b.x, 1, key = 1);", "read(q, b.z, got); write(q, b.x, 1, key = 1);"},
          {"poll(q); note(got);", "poll(q); await (go != 0); note(got);", "note(got);",
           "write(side, b.z, 3);", "write(side, b.t, 3);"},
          {"z = 2;", "z = 2; t = 2;", "t = 2; z = 2;", "write(side, a.got, 2); write(side, a.go, 1);"},
          {"note(z);", "note(t);", "z = 3;", "mfence; note(t);", "write(side, a.got, 3);"},
          {"", "", "note(z); note(t);"}};
}

BystanderTheme bystanders_of_loads() {
  return {{"write(q, b.z, 1); write(q, b.z, 2);", "write(q, b.z, 1); write(side, b.z, 2);",
           "write(q, b.t, 1); write(side, b.t, 2); write(q, b.z, 1); write(side, b.z, 1);",
           "write(q, b.z, 1); send(q, 1); write(q, b.z, 2);", "fetch_add(q, b.z, 1, got);"},
          {"write(q, b.z, 3);", "write(side, b.t, 3);", "note(poll(q) == OK);", "close(q);", "note(got / 2);",
           "note(failed(q));"},
          {"note(z / 3);", "note(z / 3 + t / 3);", "note(max(z, 2));", "close(q);"},
          {"note(z);", "note(t);", "note(z / 3);", "note(has_notice(q));", "settle(q); note(z);"},
          {"", "", "z = 1; z = 2;", "t = 1; z = 1;", "recv(q); note(z);",
           "loop { var v: mod 4 = z; if (v == 3) { break; } }"}};
}

BystanderTheme bystanders_of_credits() {
  const std::string counts = "for (i in 1..2) { write(q, b.z, i); }";
  return {{counts, counts, counts, "write(q, b.z, 2);", "for (i in 1..2) { write(q, b.z, i); send(q, i); }",
           "for (i in 1..2) { write(q, b.t, 3 - i); write(q, b.z, i); }",
           "write(q, b.n[1], 2); write(side, b.n[1], 1); write(q, b.n[0], 1);"},
          {"", "", "write(q, b.t, 1);", "write(side, b.z, 1);", "note(poll(q) == OK);", "close(q);",
           "read(side, b.z, got); poll(side); note(got);", "close(q); note(drained(q));",
           "flush(q); note(has_completion(q));"},
          {"await (z > 0);", "await (z >= 2);", "await (n[0] > 0);", "note(z); await (z > 1);",
           "choose { when (z > 0) { note(1); } when (t == 0) { note(2); } }",
           "choose { when (t == 0 && z > 0) { note(1); } when (y == 0) { note(2); } }",
           "for (i in 0..1) { await (z > i); if (i == 0) { note(z); } }"},
          {"", "", "note(t);", "note(z);", "await (z > 1);", "close(q);", "note(has_notice(q));", "recv(q);",
           "write(side, a.got, 1); if (poll(side) != OK) { note(z); }"},
          {"", "", "", "", "note(z);", "await (z == 1); note(1);", "await (z > 1); note(1);", "z = 0;"},
          {"", "", "", "cpu = sc;", "loss = 1;", "cpu = arm;", "nic_failures = 1;"},
          {"", "", "", "final b.z != 1;", "invariant b.t == 0 || b.z != 0;",
           "cover \"behind\": b.t == 1 && b.z == 1;", "final b.n[1] != 2;",
           "process taker on b { await (z > 1); }"}};
}

Variant variant_with_bystanders(uint64_t seed, const BystanderTheme& theme) {
  generator::Dice dice(seed);
  const auto some_of = [&](const BystanderTheme::Texts& first, const BystanderTheme::Texts& later) {
    std::string text = dice.among(first);
    for (int count = dice.between(1, 2); count > 0; --count) text += " " + dice.among(later);
    return text;
  };
  // A thread ends at a guard that never holds, where all that it has noted is still live.
  const auto thread = [](const std::string& name, const std::string& host, const std::string& body) {
    return body.empty()
               ? ""
               : generator::fill(
                     "service $1 on $2 { var r: mod 64; fn note(seen: 0..7) { r = 4 * r + seen; } $3 "
                     "await (never == r + 1); }\n",
                     {name, host, body});
  };
  const std::string text = generator::fill(
      "fabric { $1 }\n"
      "host a { mem sink: mod 1; mem got: mod 4; mem go: mod 2; mem never: 0..64; }\n"
      "host b { mem x: mod 4; mem y: mod 4; mem z: 0..7; mem t: mod 4; mem m[2]: mod 4; mem n[2]: 0..3; mem "
      "never: 0..64; "
      "}\n"
      "region w on b { x, m }\nregion v on b { y }\n"
      "qp q: a <-> b { depth = 8; $2 }\nqp side: a <-> b { depth = 8; }\n$3$4$5process idle on a { }\n$6",
      {dice.among(theme.fabrics),
       dice.one_of({"", "", "placement = any;", "atomics = ordered;", "arrival = any; placement = any;",
                    "unplaced = 1;", "landing = ordered;"}),
       thread("sender", "a", some_of(theme.first_on_a, theme.on_a)),
       thread("receiver", "b", some_of(theme.first_on_b, theme.on_b)),
       thread("onlooker", "b", dice.among(theme.beside)), dice.among(theme.properties)});
  return {{{"random.ring", text}}, {}};
}

}  // namespace

// Some seeds keep to statements that show a mistake only together.
Variant random_bystanders(uint64_t seed) {
  BystanderTheme theme = seed % 4 < 2    ? bystanders_of_revocations()
                         : seed % 4 == 2 ? bystanders_of_explicit_steps()
                                         : bystanders_of_loads();
  if (seed % 16 == 1) {
    theme.on_a = {"read(q, b.x, got, key = 0);", "await (go != 0); note(poll(q) == OK);"};
    theme.first_on_b = {"revoke(w); write(side, a.go, 1);"};
  } else if (seed % 16 == 2) {
    theme.on_a = {"poll(q); note(got);"};
    theme.on_b = {"z = 3;"};
  }
  return variant_with_bystanders(seed, theme);
}

Variant random_credits(uint64_t seed) {
  BystanderTheme theme = bystanders_of_credits();
  if (seed % 8 == 0) {
    theme.first_on_a = {"await (go == 0); write(q, b.t, 1); write(q, b.z, 1);",
                        "await (go == 0); write(q, b.n[1], 2); write(side, b.n[1], 1); write(q, b.n[0], 1);"};
    theme.first_on_b = {"choose { when (z > 0) { note(1); } when (n[0] > 0) { note(2); } }"};
    theme.on_b = {""};
    theme.properties = {"invariant b.t == 0 || b.z != 0;", "final b.n[1] != 2;"};
  }
  return variant_with_bystanders(seed, theme);
}

}  // namespace ringcheck
