// Quantifiers, indexed arms, routines in guards, arrays of hosts and lengths that only a run knows.
#include <gmock/gmock.h>

#include "language/build.h"

namespace ringcheck::language_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Cases = std::vector<std::pair<std::string, std::string>>;

// A long case is wrapped as adjacent literals.
// NOLINTBEGIN(bugprone-suspicious-missing-comma)
void expect_verdicts(const Cases& cases) {
  for (const auto& [body, verdict] : cases) {
    EXPECT_EQ(verdict_of(in_process(body)), verdict) << body;
  }
}

void expect_errors(const Cases& cases) {
  for (const auto& [body, message] : cases) {
    EXPECT_THAT(error_of(in_process(body)), HasSubstr(message)) << body;
  }
}

std::vector<Code> steps_of(const std::string& body) {
  std::vector<Code> steps;
  const Program program = build(in_process(body));
  for (const Instruction& at : program.threads[0].code) {
    if (is_step(at.code)) {
      steps.push_back(at.code);
    }
  }
  return steps;
}

TEST(Quantifiers, JoinTheirValuesAndStopEarly) {
  expect_verdicts({
      {"buffer[3] = 2; assert(exists (i in 0..3) buffer[i] == 2); assert(!forall (i in 0..3) buffer[i] == "
       "0);",
       "safe"},
      {"buffer[3] = 2; assert(forall (i in 0..3) buffer[i] == 0);", "assertion"},
      {"var v[5]: 0..3 = 2; assert((forall (i in 0..4) v[i]) == 1); v[4] = 0; assert(exists (i in 0..4) "
       "!v[i]);",
       "safe"},
      {"assert((forall (i in 1..0) false) && !(exists (i in 1..0) true));", "safe"},
      {"assert(exists (i in 0..9) buffer[i] == 0);", "safe"},
      {"assert(forall (i in 0..9) buffer[i] == 0);", "range"},
      {"buffer[0] = 1; assert(forall (i in 0..3) forall (j in 0..i - 1) buffer[j] >= buffer[i]);", "safe"},
      {"const A = exists (i in 0..1) 1 / (1 - i); const B = forall (i in 0..3) i < 3; assert(A && !B);",
       "safe"},
      {"await (exists (i in 0..3) buffer[i]);", "stuck"},
  });
  EXPECT_EQ(verdict_of(in_process("buffer[2] = 1;", "invariant forall (i in 0..3) !tx.buffer[i];")),
            "invariant");
  EXPECT_EQ(steps_of("await (exists (i in 0..1) buffer[i]);"), steps_of("await (buffer[0] || buffer[1]);"));
}

TEST(Quantifiers, ReserveNoWord) {
  expect_verdicts(
      {{"fn forall(v: bool) -> bool { return v; } var exists: bool = forall(1); var struct: bool = exists; "
        "assert(struct);",
        "safe"}});
  EXPECT_EQ(verdict_of(in_process("f(b);", "enum host { a, b } fn f(h: host) { assert(h == 1); }")), "safe");
}

TEST(IndexedArms, AreEachExplored) {
  expect_verdicts({
      {"choose { when (i in 0..3: i % 2 == 1) { x = i; } } assert(x == 1 || x == 3);", "safe"},
      {"choose { when (i in 0..3: !buffer[i]) { x = i; } } assert(x != 3);", "assertion"},
      {"choose { when (i in 1..0: true) { } }", "stuck"},
      {"choose { when (i in 1..0: true) { } when (true) { } }", "safe"},
  });
}

TEST(Unrolling, HasLimits) {
  expect_errors({
      {"assert(forall (i in 0..1024) x);", "limit of 1024 values"},
      {"assert(forall (i in -9223372036854775808..9223372036854775807) x);", "limit of 1024 values"},
      {"assert(forall (i in 1..999) forall (j in 1..999) forall (k in 1..999) true);", "terms"},
      {"const A = forall (i in 1..999) forall (j in 1..999) forall (k in 1..999) true;", "terms"},
      {"assert(forall (i in 0..x) true);", "a constant is needed"},
      {"choose { when (i in 1..1024: true) { } when (i in 1..1024: true) { } when (i in 1..1024: true) { } "
       "when (i in 1..1024: true) { } when (true) { } }",
       "limit of 4096 arms"},
      {"choose { when (i in 0..1: true) { i = 0; } }", "'i' is a constant"},
      {"choose { when (i in 0..1) { } }", "expected ':'"},
  });
}

TEST(RoutinesInGuards, LoadAndCompute) {
  const std::string count =
      "fn set() -> 0..4 { var n: 0..4; for (i in 0..3) { if (i == 1) { continue; } if (!buffer[i]) { break; "
      "} n += 1; } return n; } buffer[0] = 1; buffer[2] = 1; ";
  expect_verdicts({
      {count + "await (set() + set() == 4);", "safe"},
      {count + "await (set() == 3);", "stuck"},
      {"fn idle(q: qp) -> bool { return !has_completion(q); } flush(lane[1]); choose { when (i in 0..1: "
       "!idle(lane[i])) { assert(i == 1); } }",
       "safe"},
      {"fn f(v: 0..3) -> bool { v += 1; return v == 2; } await (f(x));", "stuck"},
      {"fn f() -> bool { if (x) { return 1; } } await (f());", "range"},
  });
}

TEST(RoutinesInGuards, WaitOnTheLineOfTheGuard) {
  const Program program = build(in_process(
      "await (outer());", "fn inner() -> bool { return x; } fn outer() -> bool { return !inner(); }\n"));
  const auto load = std::ranges::find(program.threads[0].code, Code::kLoad, &Instruction::code);
  ASSERT_NE(load, program.threads[0].code.end());
  EXPECT_EQ(load->where.line, 5);
}

TEST(RoutinesInGuards, ChangeNothing) {
  const auto guard = [](const std::string& body) {
    return "var outer: bool; fn g() { outer = 1; } fn f() -> bool { " + body + " return 1; } await (f());";
  };
  expect_errors({
      {guard("x = 1;"), "only its own variables, and not 'x'"},
      {guard("g();"), "a guard calls 'g', so it can set only its own variables, and not 'outer'"},
      {guard("flush(link);"), "can only load, test and compute"},
      {guard("mfence;"), "can only load, test and compute"},
      {guard("await (x);"), "can only load, test and compute"},
      {guard("progress;"), "can only load, test and compute"},
      {guard("while (x) { }"), "constant bounds"},
      {guard("for (i in 0..x) { }"), "constant bounds"},
      {guard("var v[2]: bool;"), "cannot declare an array"},
      {guard("var v: bool = any(0, 1);"), "cannot stand in a guard"},
      {guard("var v: 0..4 = poll(link);"), "cannot stand in a guard"},
      {"fn f() -> bool { return !f(); } await (f());", "cannot be recursive"},
  });
  std::string chain = "fn f0() -> bool { return 1; }";
  for (int i = 1; i <= 8; ++i) {
    chain += " fn f" + std::to_string(i) + "() -> bool { return f" + std::to_string(i - 1) + "(); }";
  }
  expect_errors({{chain + " await (f7());", "accepted"}, {chain + " await (f8());", "past the limit of 8"}});
}

constexpr const char* kTriangle =
    "fabric { } host node[i in 3] { mem w: 0..3 = i; } receives pool[i in 3] on node[i]: 1 = 0;"
    "completions done[i in 3] on node[i]: 1; region open[i in 3] on node[i] { w } stream got[3]: 1;"
    "qp next[i in 3]: node[i] <-> node[(i + 1) % 3] { receives = pool[(i + 1) % 3]; completions = done[i]; }";

TEST(HostArrays, GiveEachElementItsOwnWordsAndQueues) {
  const std::string text =
      std::string(kTriangle) +
      "fn pass(q: qp, peer: host, c: completions) { write(q, peer.w, 3, imm = 1); poll(c); }"
      "fn take(q: qp, r: receives, s: stream, k: region) { post_recv(r); var m: 0..1 = recv(q); deliver(s, "
      "m); revoke(k); }"
      "process first on node[0] { assert(w == 0); pass(next[0], node[1], done[0]); deliver(got[0], 1); "
      "deliver(got[2], 1); }"
      "process second on node[1] { take(next[0], pool[1], got[w - 2 > 0 || true], open[1]); }"
      "final node[0].w == 0 && node[1].w == 3 && node[2].w == 2;";
  EXPECT_THAT(build(text).hosts, ElementsAre("node[0]", "node[1]", "node[2]"));
  EXPECT_EQ(verdict_of(text), "safe");
}

TEST(HostArrays, RefuseMisuse) {
  for (const auto& [text, message] : Cases{
           {"process p on node { }", "'node' is an array, and needs one index"},
           {"process p[i in 4] on node[i] { }", "the index 3 is outside 'node'"},
           {"process p on node[0] { w = node[1].w; }", "only a verb can reach the words of 'node[1]'"},
           {"process p on node[0] { write(next[0], node[w].w, 1); }", "a constant is needed"},
           {"process p on node[0] { write(next[0], node[2].w, 1); }", "expected a word of 'node[1]'"},
           {"process p on node[0] { close(next[w]); }", "join different hosts"},
           {"process p on node[0] { close(next[1]); }", "'next[1]' has no end on 'node[0]'"},
           {"process p on node[0] { post_recv(pool[1]); }", "'pool[1]' is on 'node[1]'"},
           {"fn f(h: host) { } process p on node[0] { f(pool[0]); }", "not a host"},
           {"process p on node[0] { var h: host; }", "only a routine's parameter"},
           {"host more[254] { }", "limit of 256 hosts"},
       }) {
    EXPECT_THAT(error_of(kTriangle + text), HasSubstr(message)) << text;
  }
}

TEST(Lengths, MayBeKnownOnlyToARun) {
  const std::string copy =
      "for (i in 0..3) { buffer[i] = 1; } var n: 0..5 = any(FIRST, LAST); write_from(link, rx.slot[1], "
      "buffer[0], words = n); poll(link); x = n;";
  const auto verdict = [&](const std::string& first, const std::string& last) {
    return verdict_of(
        in_process(
            copy,
            "param FIRST = 0; param LAST = 0; final forall (i in 0..3) rx.slot[i] == (i >= 1 && i <= tx.x);"),
        {{"FIRST", first}, {"LAST", last}});
  };
  EXPECT_EQ(verdict("1", "3"), "safe");
  for (const char* length : {"0", "4", "5"}) {
    EXPECT_EQ(verdict(length, length), "range") << length;
  }
  EXPECT_EQ(steps_of("var n: 2..3 = any(2, 3); read(link, rx.slot[0], buffer[0], words = n);").size(), 3);
}

TEST(LateLoads, ALoopOnOneWordIsNotCopied) {
  const auto size_under = [](const std::string& cpu) {
    return build("fabric { cpu = " + cpu +
                 "; } host h { mem z: bool; } process p[i in 2] on h { for (n in 1..3) { z = !z; } }")
        .threads[0]
        .code.size();
  };
  EXPECT_EQ(size_under("arm"), size_under("tso"));
}

// NOLINTEND(bugprone-suspicious-missing-comma)

}  // namespace
}  // namespace ringcheck::language_test
