// What the front end makes of a length of `any`, and what it refuses.
#include <gmock/gmock.h>

#include "base/error.h"
#include "language/frontend.h"
#include "language/length/length.h"

namespace ringcheck {
namespace {

using testing::HasSubstr;

// The declarations are on line 2, and the statements on line 5.
Program lowered(const std::string& declarations, const std::string& statements,
                const std::string& transport = "rc") {
  const std::string text =
      "param N = 3; fabric { }\n" + declarations +
      "\nhost h { mem w: 0..N; mem small: 0..3; } host g { mem v: 0..N; } qp q: h <-> g;\n"
      "stream m: N; process p on h { var s: 0..N; var t: 0..N; while (s < N) { s += 1; t = w;\n" +
      statements + "\ndeliver(m, s); } }";
  return build_program({{{"a.ring", text}}, {{"N", "any"}, {"fabric.transport", transport}}});
}

std::string refusal(const std::string& declarations, const std::string& statements,
                    const std::string& transport = "rc") {
  try {
    lowered(declarations, statements, transport);
  } catch (const InputError& error) {
    return error.what();
  }
  return "accepted";
}

TEST(AnyLength, NotesTheLengthFromWhichEveryFoldHolds) {
  const std::pair<const char*, int64_t> cases[] = {{"", 1},
                                                   {"require N >= 4;", 4},
                                                   {"require 2 * N > 8;", 5},
                                                   {"require 7 - 2 * N < 0;", 4},
                                                   {"const C = min(N, 6);", 6},
                                                   {"const C = max(6, N);", 6},
                                                   {"const C = N == 50;", 51},
                                                   {"const C = N - 9 ? 1 : 2;", 10},
                                                   {"const C = false && N == 50;", 1},
                                                   {"const C = exists (i in 1..3) N < i;", 3},
                                                   {"host k { mem x: 5..N; }", 5},
                                                   {"host k { mem x: 0..N + 1 = 8; }", 7},
                                                   {"stream other: N - 2;", 2}};
  for (const auto& [declarations, least] : cases) {
    EXPECT_EQ(lowered(declarations, "").sequences.at(0).least_length, least) << declarations;
  }
}

TEST(AnyLength, FoldsNoTestOfTheLengthInAStatement) {
  const Program program = lowered("", "assert(N != 50);");
  EXPECT_TRUE(has_step(program, Code::kAssert));
  EXPECT_EQ(program.sequences.at(0).least_length, 1);
  EXPECT_EQ(program.sequences.at(0).reach, 50);
}

TEST(AnyLength, KeepsEachCheckThatSomeLengthFails) {
  const auto checks = [](const char* statements) {
    return std::ranges::count(lowered("", statements).exprs, Op::kFit, &Expr::op) -
           std::ranges::count(lowered("", "").exprs, Op::kFit, &Expr::op);
  };
  EXPECT_EQ(checks("w = s;"), 0);
  EXPECT_EQ(checks("w = 1;"), 0);
  EXPECT_EQ(checks("w = 2;"), 1);
  EXPECT_EQ(checks("w = small;"), 1);
  EXPECT_EQ(checks("w = s + 1;"), 1);
  EXPECT_EQ(checks("var u: 0..N + 1 = s + 1; w = u;"), 1);
}

TEST(AnyLength, FindsThePeriod) {
  const std::pair<const char*, int64_t> cases[] = {{"", 1},
                                                   {"small = s % 3;", 3},
                                                   {"small = s % 3; small = (t - s) % 2;", 6},
                                                   {"small = s & 2;", 4},
                                                   {"small = (s / 5 + 1) % 2;", 10},
                                                   {"small = s >> 2 & 1;", 8},
                                                   {"var u: mod 7 = s;", 7},
                                                   {"small = s % (small == 0 ? 3 : 4);", 12}};
  for (const auto& [statements, period] : cases) {
    EXPECT_EQ(lowered("", statements).sequences.at(0).period, period) << statements;
  }
}

TEST(AnyLength, GivesStreamsThatNeverMeetClassesOfTheirOwn) {
  const auto classes = [](const char* file, const char* length) {
    return build_program(load_variant(RINGCHECK_SOURCE_DIR + std::string(file), {{length, "any"}}))
        .sequences.size();
  };
  EXPECT_EQ(classes("/examples/lanes.ring", "STATES"), 3);
  EXPECT_EQ(classes("/bench/coupled-night/duplex-credits.ring", "MESSAGES"), 2);
}

TEST(AnyLength, RefusesAStatementWithItsLineAndWhy) {
  const std::pair<const char*, const char*> cases[] = {
      {"assert(2 * s > t);", "multiplies a count"},
      {"t = small * N + s;", "declare 'struct Tail { era: 0..1; sent: 0..N; }'"},
      {"assert((s | 1) > t);", "works on its bits"},
      {"assert(s + t > 1);", "adds up two counts"},
      {"t = s / 2;", "divides a count"},
      {"small = s % (small + 1);", "positive constant"},
      {"small = s % -2;", "positive constant"},
      {"small = N % 2;", "remainder of it"},
      {"small = (N - s) % 2;", "remainder of it"},
      {"cpu_compare_swap(small, s, 1);", "only small numbers fit"},
      {"t = N - s;", "distance to the end"},
      {"assert(s != 5000);", "away from 0"},
      {"assert(s % 1000 + s % 999 > 0);", "repeat only after"},
      {"fetch_add(q, g.v, s, w);", "an atomic adds a count"},
      {"read(q, g.v, small);", "copies between two words"},
      {"await (quiet());", "no rule for this statement"},
      {"choose { when (quiet()) { } when (w == s) { } }", "no rule for this statement"},
      {"assume(t <= s);", "no rule for this statement"},
      {"var a[N]: bool;", "must be one number"},
      {"var u: mod N;", "must be one number"},
      {"assert(forall (i in 1..N) i > 0);", "must be one number"}};
  for (const auto& [statements, why] : cases) {
    EXPECT_THAT(refusal("", statements),
                testing::AllOf(HasSubstr("a.ring:5:"), HasSubstr("N cannot be 'any'"), HasSubstr(why)))
        << statements;
  }
}

TEST(AnyLength, RefusesWhatOnlyAVeryLongStreamBreaks) {
  const std::pair<const char*, const char*> cases[] = {
      {"var u: 0..0x7FFFFFFF = s;", "'u' holds no count past 2147483647"},
      {"var u: 0..0xFFFFFFFFFFFF = s + 1;", "'u' holds no count past 281474976710655"},
      {"var u: mod 0x100000000 = s; assert(u >= small);", "repeat only after"},
      {"assert(s < 0x80000000);", "away from 0"},
      {"assert(N != 0x100000000);", "away from 0"},
      {"assert(s >> 32 == 0);", "divides a count"},
      {"assert(s / 0x80000000 % 2 == 0);", "repeat only after"},
      {"assert(min(s, 0x7FFFFFFF) == s);", "away from 0"}};
  for (const auto& [statements, why] : cases)
    EXPECT_THAT(refusal("", statements), HasSubstr(why)) << statements;
}

TEST(AnyLength, TakesADistanceOfAnyWidthAndACountOf64Bits) {
  for (const char* statements :
       {"var d: -0x80000000..0x7FFFFFFF = s - t; assert(d > 0);",
        "var d: 0..0xFFFFFFFF = s - t; assert(d > 0);", "var u: 0..0x7FFFFFFFFFFFFFFF = s; assert(u > t);"}) {
    EXPECT_EQ(refusal("", statements), "accepted") << statements;
  }
}

// Native code would read the large number as a count of another level.
TEST(AnyLength, RefusesALargeNumberWhereverItCanMeetACount) {
  const std::string declarations =
      "host x { mem big: 0..BIG; } host y { } completions cq on x: 8; qp r[2]: x <-> y { completions = cq; } "
      "stream two[i in 2]: i == 0 ? N : BIG; service c on y { var k: 0..0x7FFFFFFFFFFFFFFF; RECEIVES } "
      "service d on x { var k: 0..0x7FFFFFFFFFFFFFFF; for (n in 1..N) { POSTS } }";
  const std::pair<const char*, const char*> cases[] = {
      {"send(r[0], 0, id = n); send(r[1], 0, id = BIG); poll(cq, k); assert(k <= N);", ""},
      {"send(r[0], 0, id = n); send(r[n % 2], 0, id = BIG);", ""},
      {"send(r[0], n); send(r[n % 2], BIG);", ""},
      {"send(r[0], n); send(r[1], BIG);", "k = any(0, 1); k = recv(r[k % 2]); assert(k <= N);"},
      {"k = n; k = big; assert(k <= N);", ""},
      {"deliver(two[n % 2], BIG);", ""}};
  for (const auto& [posts, receives] : cases) {
    std::string text = declarations;
    text.replace(text.find("POSTS"), 5, posts).replace(text.find("RECEIVES"), 8, receives);
    EXPECT_EQ(refusal("const BIG = 200; " + text, ""), "accepted");
    EXPECT_THAT(refusal("const BIG = 0xFFFF; " + text, ""),
                testing::AllOf(HasSubstr("a.ring:2:"), HasSubstr("away from 0")))
        << posts;
  }
}

TEST(AnyLength, RefusesChoicesOfModuliWhoseCodeWouldDoubleWithEach) {
  const auto nested = [](int depth) {
    std::string sum = "s";
    while (depth-- > 0) sum.insert(0, "(s + ").append(" % (small == 0 ? 2 : 3))");
    return "t = " + sum + ";";
  };
  EXPECT_EQ(refusal("", nested(3)), "accepted");
  EXPECT_THAT(refusal("", nested(22)), testing::AllOf(HasSubstr("a.ring:5:"), HasSubstr("choice of moduli")));
}

TEST(AnyLength, RefusesADatagram) {
  EXPECT_EQ(refusal("", "send(q, s);", "rc"), "accepted");
  EXPECT_THAT(refusal("", "send(q, s);", "ud"),
              testing::AllOf(HasSubstr("a.ring:5:"), HasSubstr("N cannot be 'any'"),
                             HasSubstr("no rule for this transport")));
}

std::string refusal_with_record(const std::string& statements) {
  return refusal(
      "struct S { g: bool; f: 0..N; } struct T { f: 0..N; g: bool; } host j { mem c: 0..N; } "
      "host k { mem x: S; mem y: 0..N; } qp r: j <-> k; stream o: N; "
      "process u on j { var t: 0..N = c; var e: S = S(f = t, g = true); " +
          statements + " }",
      "");
}

TEST(AnyLength, CopiesAndComparesARecordWithACount) {
  for (const char* statements :
       {"write(r, k.x, e); e = 0;", "assert(e != S(f = t));", "e = t > 0 ? e : S(); t = e.f;",
        "send(r, 0, id = e); send(r, 0); poll(r, e);"})
    EXPECT_EQ(refusal_with_record(statements), "accepted") << statements;
}

TEST(AnyLength, KeepsARecordWithACountApartFromNumbers) {
  // clang-format off
  for (const char* statements : {
      "t = e;", "e = t;", "e = 1;", "c = e;", "e += 1;", "assert(e < S(f = t));", "assert(e == t);",
      "assert(e % 2 == 1);", "if (e) { c = 0; }", "deliver(o, e);", "e = any(0, e);", "write(r, k.y, e);",
      "write(r, k.x, t);", "read(r, k.x, c);", "e = S(f = e);", "e = t > 0 ? e : 1;", "c = min(e, 3);",
      "send(r, 0, id = e); send(r, 0, id = 1);", "send(r, 0, id = e); poll(r, t);", "fetch_add(r, k.x, 1, c);",
      "send(r, 0, id = e); var v: T; poll(r, v);", "send(r, 0, id = 1); poll(r, e);"})
    // clang-format on
    EXPECT_THAT(refusal_with_record(statements), HasSubstr("N cannot be 'any'")) << statements;
}

TEST(AnyLength, RefusesADeclarationWithItsLineAndWhy) {
  const std::pair<const char*, const char*> cases[] = {
      {"const C = N / 2;", "not a multiple"},
      {"const C = N * N;", "not a multiple"},
      {"const C = N > 1000;", "changes at N=1001"},
      {"const C = N * 0x100000000000;", "could overflow"},
      {"require N < 9;", "fails from 9 on"},
      {"stream other: 2 * N;", "has a multiple"},
      {"stream other: N unordered;", "is unordered"},
      {"host k { mem x: 0..9 - N; }", "shrinks"},
      {"host k { mem x: 0..N = N; }", "must be one number"},
      {"struct S { f: 0..N; g: 1..N; }", "more than one count"},
      {"struct S { f: 0..N; g: mod 1 << 25; }", "more than 24 bits"},
      {"struct S { f: 0..N; g: bool; } const C = S(g = true);", "this constant is a record"},
      {"struct S { f: 0..N; g: bool; } host k { mem x: S = 1; }", "stands for a record"},
      {"param P: 0..9 = N;", "has a type"}};
  for (const auto& [declarations, why] : cases) {
    EXPECT_THAT(refusal(declarations, ""),
                testing::AllOf(HasSubstr("a.ring:2:"), HasSubstr("N cannot be 'any'"), HasSubstr(why)))
        << declarations;
  }
}

TEST(AnyLength, IsOneParameterAndNoMemberOfAnEnum) {
  const std::string text =
      "enum E { none, any } param MODE: E = none; param A = 1; param B = A + 1; fabric { }";
  const auto build = [&](std::map<std::string, std::string> defines) {
    return build_program({{{"a.ring", text}}, std::move(defines)});
  };
  EXPECT_FALSE(has_any_length(build({{"MODE", "any"}})));
  const Program program = build({{"MODE", "any"}, {"A", "any"}, {"fabric.placement", "any"}});
  EXPECT_EQ(length_name(program), "A");
  EXPECT_THAT(program.params, testing::Contains(testing::Pair("B", "A+1")));
  EXPECT_THROW(build({{"A", "any"}, {"B", "any"}}), InputError);
}

}  // namespace
}  // namespace ringcheck
