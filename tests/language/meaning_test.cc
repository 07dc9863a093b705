// What the lowered code does, as the reference checker finds by running it.
#include <gmock/gmock.h>

#include "language/build.h"

namespace ringcheck::language_test {
namespace {

using testing::ElementsAre;
using testing::Pair;

// A long case is wrapped as adjacent literals.
// NOLINTBEGIN(bugprone-suspicious-missing-comma)
void expect_verdict(const char* verdict, const std::vector<std::string>& bodies) {
  for (const std::string& body : bodies) {
    EXPECT_EQ(verdict_of(in_process(body)), verdict) << body;
  }
}

TEST(Meaning, OfControlFlowAndScopes) {
  expect_verdict(
      "safe",
      {
          "var n: 0..9; for (i in 1..5) { if (i == 2) { continue; } n += i % 2 + 1; } assert(n == 7);",
          "var n: 0..9; for (i in 1..5) { if (i == 4) { break; } n += i; } assert(n == 6);",
          "var n: 0..9 = 3; var rounds: 0..9; for (i in 1..n) { n = 9; rounds += 1; } assert(rounds == 3);",
          "for (i in 1..x) { assert(false); }",
          "var n: 0..2; for (i in 0x7ffffffffffffffe..0x7fffffffffffffff - x) { n += 1; } assert(n == 2);",
          "for (i in 0..1) { var v: 2..3; assert(v == 2); v = 3; }",
          "x = 2; var x: 0..3 = x + 1; assert(x == 3 && tx.x == 2);",
          "loop { choose { when (x == 0) { x = 1; continue; } when (x == 1) { break; } } assert(false); }",
          "return; assert(false);",
          "var v[3]: 0..3 = any(0, 3); assert(v[0] == v[2]);",
          "var n: mod 4 = -1; assert(n == 3); n += 2; assert(n == 1);",
          "const K = 2; if (true) { const K = K + 1; assert(K == 3); } assert(K == 2);",
          "var n: 0..99999; while (n < 99999) { n += 1; }",
          "for (i in 1..100000) { }",
      });
  expect_verdict("endless", {"loop { }", "loop { await (true); }", "loop { for (i in 1..100000) { } }",
                             "var v: bool; loop { if (v) { mfence; } }", "loop { for (i in 1..2) { } }"});
  expect_verdict("stuck", {"await (false);", "var v: bool; loop { await (v); }", "loop { mfence; }",
                           "choose { when (false) { } }"});
}

TEST(Meaning, OfRoutines) {
  expect_verdict("safe",
                 {
                     "fn twice(v: 0..3) -> mod 4 { v += 0; return 2 * v; } x = twice(3); assert(x == 2);",
                     "fn f() -> 0..3 { for (i in 2..3) { return i; } } x = f(); assert(x == 2);",
                     "var n: 0..3; fn bump() { n += 1; } bump(); if (true) { var n: bool; bump(); "
                     "assert(!n); } assert(n == 2);",
                     "var i: 0..1; fn f(q: qp) { i = 1; close(q); } f(lane[i]); assert(failed(lane[0]) && "
                     "!failed(lane[1]));",
                     "fn unused() { nonsense(1); }",
                     "fn cover(v: bool) { x = v; } fn has_room() -> bool { return 1; } cover(1); x += "
                     "has_room(); assert(x == 2);",
                 });
}

TEST(Meaning, OfTheOrderOfEvaluation) {
  expect_verdict(
      "safe",
      {
          "var v: 0..9 = 1; flush(link, id = 5); assert(v + poll(link, v) + v == 6);",
          "var v: 0..9 = 1; flush(link, id = 5); v += poll(link, v); assert(v == 1);",
          "var v: 0..3 = 1; flush(link, id = 2); buffer[v] = 3 + poll(link, v); assert(buffer[1] == 3);",
          "var v: 0..1; flush(link, id = 1); flush(lane[v], id = poll(link, v)); poll(lane[0]);",
          "var v: 0..3; fn f() -> 0..3 { v = 2; return 3; } buffer[v] = f(); assert(buffer[0] == 3);",
          "var v: 0..9 = 1; fn f() -> 0..3 { v = 5; return 3; } v += f(); assert(v == 4);",
          "x = x == 0 || recv(link); x = x == 1 ? 2 : recv(link); assert(x == 2 || recv(link));",
          "var v: bool; assert(!v || 1 / v); if (v) { buffer[4] = 1 / 0; }",
      });
  // Each of these would hang on the recv, were the violation not met first.
  expect_verdict(
      "range", {"var v: bool; x = 1 / v + recv(link);", "buffer[4] = recv(link);",
                "var v: 0..2 = 2; send(lane[v], recv(link));", "write(link, rx.slot[3], {1, recv(link)});"});
}

TEST(Meaning, OfRangeViolations) {
  expect_verdict("range", {
                              "var v: 0..1 = 2;",
                              "x = 4;",
                              "x = 1 << x - 1;",
                              "x = any(1, x);",
                              "var v: bool; if (1 / v && false) { }",
                              "var v: 0..0; x = 0 * (1 / v);",
                              "var v[2]: 0..0; x = v[x + 2];",
                              "fn f() -> bool { } f();",
                              "fn f() -> bool { return 2; } f();",
                              "fn f(v: bool) { } f(2);",
                              "flush(link, id = 7); var v: bool; poll(link, v);",
                              "read(link, rx.slot[0], buffer[0], words = 5);",
                              "read(link, rx.slot[0], buffer[x + 3], words = 2);",
                              "write(link, rx.tail, 4);",
                              "var m[2][3]: bool; m[0][3] = 1;",
                              "var m[2][3]: bool; m[1][-1] = 1;",
                          });
}

// NOLINTEND(bugprone-suspicious-missing-comma)

TEST(Meaning, OfTwoDimensionsAndComputedLists) {
  EXPECT_EQ(verdict_of(R"(
    param W = 3;
    fabric { }
    host tx { } host rx { mem cell[2][W + 1]: 0..9; }
    qp link: tx <-> rx;
    process p on tx { var v[2][2]: 0..9; v[1][0] = 5; write(link, rx.cell[1][0], {v[1][0] + i for i in 1..W, 1}); }
    final rx.cell[0][W] == 0 && rx.cell[1][0] == 6 && rx.cell[1][W - 1] == 5 + W && rx.cell[1][W] == 1;)",
                       {{"W", "2"}}),
            "safe");
}

TEST(Meaning, OfAQueuePairsDefaultForSignaled) {
  EXPECT_EQ(verdict_of(in_process(R"(
    var i: 0..4 = any(0, 4);
    flush(mixed[i], id = 1); flush(mixed[i], id = 2, signaled = true);
    var first: 0..2; poll(mixed[i], first);
    assert(first == (i % 3 == 1 ? 1 : 2));)",
                                  "qp mixed[i in 5]: tx <-> rx { signaled = i % 3 == 1; }")),
            "safe");
}

TEST(Meaning, OfAnIndexThatRangesDecide) {
  expect_verdict("safe", {"var i: 0..1 = 1; close(lane[i]); assert(failed(lane[1]) && !failed(lane[0]));"});
}

TEST(Meaning, OfHasRoom) {
  EXPECT_EQ(
      verdict_of(in_process(
          "assert(has_room(one)); flush(one); assert(!has_room(one)); poll(one); assert(has_room(one));",
          "qp one: tx <-> rx { depth = 1; }")),
      "safe");
}

TEST(Meaning, OfContextualKeywordsAsNames) {
  EXPECT_EQ(verdict_of(R"(
    param require = 1; fabric { } host host { mem cover: bool; mem enum: bool; mem word: bool; }
    process final on host { var const: bool; var has_room: bool; const = require; cover = const; assert(cover); })"),
            "safe");
}

TEST(Parameters, TakeDefinesAndEnums) {
  const std::string text = R"(
    enum Mode { blind, checked, }
    param MODE: Mode = blind; param OTHER = checked; param N = 2; param M = N + 1; param ON = false;
    fabric { cpu = MODE == checked ? sc : tso; }
    host h { mem state: Mode = OTHER; })";
  const Program program = build(text, {{"MODE", "checked"}, {"OTHER", "0"}, {"N", "-0x10"}, {"ON", "true"}});
  EXPECT_THAT(program.params, ElementsAre(Pair("MODE", "checked"), Pair("OTHER", "blind"), Pair("N", "-16"),
                                          Pair("M", "-15"), Pair("ON", "1")));
  EXPECT_EQ(program.cpu, Cpu::kSc);
  EXPECT_EQ(build(text).arrays[0].initial, 1);
}

TEST(Points, LeaveOutOnlyWhatParametersSwitchOff) {
  const Program program =
      build(in_process("var v: bool;\n"                          // Line 4.
                       "if (v == 7) {\n x = 1; }\n"              // 5 and 6.
                       "if (v && OFF) {\n x = 2; }\n"            // 7; not 8.
                       "for (i in 1..OFF) {\n x = 3; }\n"        // 9; not 10.
                       "loop { \n if (!OFF) { \n continue; }\n"  // 11 to 13.
                       "x = 0; }\n"                              // Not 14.
                       "x = 1;",                                 // 15.
                       "param OFF = 0;"));
  std::vector<uint32_t> lines;
  lines.reserve(program.points.statements.size());
  for (const Points::Statement& statement : program.points.statements) {
    lines.push_back(statement.where.line);
  }
  EXPECT_THAT(lines, ElementsAre(4, 5, 6, 7, 9, 11, 12, 13, 15));
}

TEST(Points, GiveOneGoalForEachName) {
  const Program program = build(in_process(
      R"(x = 1; if (x == 2) { cover("never"); cover("set"); } cover("end");)", "cover \"set\": tx.x == 1;"));
  const ReferenceResult result = check_reference(*literal_semantics(program));
  std::map<std::string, bool> reached;
  for (const Points::Goal& goal : program.points.goals) {
    ASSERT_TRUE(reached.emplace(goal.name, result.coverage[goal.point]).second);
  }
  EXPECT_THAT(reached, ElementsAre(Pair("end", true), Pair("never", false), Pair("set", true)));
}

TEST(Loops, CountRoundsOnlyIfOneCanPassWithoutAStep) {
  const auto counted = [](const char* body) { return build(in_process(body)).threads[0].loops; };
  EXPECT_EQ(counted("while (x == 0) { }"), 0);
  EXPECT_EQ(counted("loop { await (x); }"), 0);
  EXPECT_EQ(counted("loop { break; }"), 0);
  EXPECT_EQ(counted("loop { x = 1; for (i in 0..1) { } }"), 1);
  EXPECT_EQ(counted("var v: bool = x; loop { await (v || x); }"), 1);
}

}  // namespace
}  // namespace ringcheck::language_test
