#include <fmt/format.h>
#include <gmock/gmock.h>

#include "language/build.h"

namespace ringcheck::language_test {
namespace {

using testing::HasSubstr;
using testing::StartsWith;
using Cases = std::vector<std::pair<std::string, std::string>>;

TEST(Errors, ShowThePositionTheLineACaretAndASuggestion) {
  EXPECT_EQ(error_of("fabric { }\nhost h { mem count: 0..3; }\nprocess p on h {\n\t/* é */ cuont = 1;\n}\n"),
            "t.ring:4:10: error: unknown name 'cuont'; did you mean 'count'?\n"
            "\t/* é */ cuont = 1;\n"
            "\t        ^");
}

TEST(Errors, AskForSomethingThatHasToHappen) {
  const auto refusal = [](const std::string& more) {
    return refusal_of([&] { require_goal(build("fabric { } host h { }\n" + more)); });
  };
  for (const char* idle : {"", "service s on h { }", "stream m: 0;"}) {
    EXPECT_THAT(refusal(idle), HasSubstr("add 'progress;'")) << idle;
  }
  EXPECT_THAT(refusal("fn unused() { progress; }"), HasSubstr("nothing calls"));
  for (const char* goal : {"process p on h { }", "stream m: 1;", "service s on h { progress; }"}) {
    EXPECT_EQ(refusal(goal), "accepted") << goal;
  }
  EXPECT_THAT(refusal("service s on h { progress; } final true;"), HasSubstr("never be checked"));
}

TEST(Errors, SayWhatNamesAGoal) {
  const auto refusal = [](const std::string& more) {
    return refusal_of([&] { build("fabric { } host h { }\n" + more); });
  };
  EXPECT_THAT(refusal("service s on h { progress(); }"), HasSubstr("the name of one goal"));
  EXPECT_THAT(refusal("service s on h { progress(1); }"), HasSubstr("the name of one goal"));
  EXPECT_THAT(refusal("service s[i in 2] on h { progress(i); }"), HasSubstr("`progress(ring[i]);`"));
  EXPECT_THAT(refusal("service s on h { progress(a); abort for 1; }"), HasSubstr("`abort for ring;`"));
  EXPECT_THAT(refusal("service s on h { progress(a); abort for b; }"), HasSubstr("has `progress(b);`"));
  EXPECT_EQ(refusal("service s on h { progress(a); if (false) { abort for b; } }"), "accepted");
  EXPECT_EQ(refusal("service s on h { progress(a); progress(b); abort for b; } exempt b;"), "accepted");
  EXPECT_NE(refusal("service s on h { var n: 0..1; progress(lane[n]); }"), "accepted");
  EXPECT_EQ(refusal("fn progress(n: 0..1) { } process p on h { progress(1); }"), "accepted");
}

TEST(Errors, PutAMissingSemicolonOnItsOwnLine) {
  EXPECT_THAT(error_of("param N = 20\nfabric { }"), StartsWith("t.ring:1:13: error: expected ';'"));
}

TEST(Errors, CutALongLineAndEscapeControlCharacters) {
  const std::string message =
      error_of("/* \x1b[2J */" + std::string(5000, ' ') + "\x1b" + std::string(5000, ' '));
  EXPECT_THAT(message, StartsWith("t.ring:1:5011: error: unexpected character '\\x1b'"));
  EXPECT_LT(message.size(), 400);
  EXPECT_EQ(message.find('\x1b'), std::string::npos);
}

TEST(Errors, InTimersAssumptionsAndAtomicBlocks) {
  const auto error_in = [](const std::string& body) {
    return error_of(
        "fabric { } host h { mem w: bool; } fn calm() -> bool { return quiet(); }\n"
        "fn locked() -> bool { atomic { return w; } }\nprocess p on h { var v: bool; " +
        body + " }");
  };
  for (const char* misuse : {"if (quiet()) { }", "v = quiet();", "await (!quiet());", "await (v || quiet());",
                             "await (w && quiet());", "await (quiet() && quiet());", "await (quiet() == v);",
                             "await (v); assume(quiet());"}) {
    EXPECT_THAT(error_in(misuse), testing::ContainsRegex("^t.ring:3:.*'quiet' can only be waited for"))
        << misuse;
  }
  for (const auto& [body, message] : Cases{{"await (calm());", "'quiet' can only be waited for"},
                                           {"await (quiet(1));", "'quiet' takes 0 arguments, not 1"},
                                           {"quiet();", "'quiet' gives a value"},
                                           {"assume();", "'assume' takes 1 argument, not 0"},
                                           {"v = assume(true);", "'assume' gives no value"},
                                           {"await (locked());", "it can only load, test and compute"},
                                           {"atomic w = 1;", "'atomic' takes a block"},
                                           {"atomic (w) { }", "'w' is a word, not a lock"},
                                           {"assume w;", "'assume' takes its condition in parentheses"},
                                           {"forall (i in 0..1) { }", "to repeat statements, use `for"},
                                           {"await (exists i in 0..1: w);", "as in `exists (i in 0..3) E`"},
                                           {"atomc { }", "did you mean 'atomic'?"}}) {
    EXPECT_THAT(error_in(body), HasSubstr(message)) << body;
  }
}

TEST(Errors, InLocks) {
  const std::string start =
      "fabric { } host h { mem w: bool; } host g { }\nlock mine on h; lock lanes[2] on h; lock theirs on "
      "g;\n";
  for (const auto& [body, message] :
       Cases{{"atomic (mime) { }", "unknown lock 'mime'; did you mean 'mine'?"},
             {"atomic (theirs) { }", "'theirs' is on 'g', but this thread runs on 'h'"},
             {"atomic (lanes) { }", "'lanes' is an array, and needs one index"},
             {"atomic (lanes[2]) { }", "the index 2 is outside 'lanes'"},
             {"var i: 0..1; atomic (lanes[i]) { }", "a constant is needed here"},
             {"atomic (mine, theirs) { }", "expected ')'"},
             {"atomic () { }", "expected a name"},
             {"w = mine;", "'mine' is a lock"},
             {"mine = 1;", "'mine' is a lock"},
             {"var held: lock;", "only a routine's parameter can have the type lock"},
             {"lock local on h;", "belongs at top level"}}) {
    EXPECT_THAT(error_of(fmt::format("{}process p on h {{ {} }}", start, body)),
                testing::AllOf(StartsWith("t.ring:3:"), HasSubstr(message)));
  }
  for (const auto& [declaration, message] : Cases{{"lock mine on g;", "'mine' is already declared on line 2"},
                                                  {"lock w on h;", "'w' is already a word of 'h'"},
                                                  {"lock more;", "expected 'on'"},
                                                  {"lock more on w;", "unknown host 'w'"},
                                                  {"lock more[253] on h;", "limit of 256 locks"}}) {
    EXPECT_THAT(error_of(start + declaration), testing::AllOf(StartsWith("t.ring:3:"), HasSubstr(message)));
  }
}

TEST(Errors, SpareWhatIsNamedLock) {
  for (const char* text :
       {"host h { mem lock: bool; } process p on h { lock = cpu_compare_swap(lock, 0, 1); }",
        "host lock { } fn lock_it() { } process p on lock { var lock: bool; lock = true; }",
        "host h { } fn lock() { } fn atomic(a: bool) { } process p on h { lock(); atomic((true)); }",
        "enum lock { FREE, HELD } host h { } fn f(a: lock) { } process p on h { f(HELD); }",
        "host h { } lock lock on h; process p on h { atomic (lock) { atomic { } } }"}) {
    EXPECT_EQ(error_of(std::string("fabric { } ") + text), "accepted");
  }
}

TEST(Errors, SpareNamesThatOnlyLookLikeMisuse) {
  EXPECT_EQ(
      error_of("fabric { } host h { } fn forall(a: bool) -> bool { return a; } fn atomic(a: bool) { }"
               "process p on h { var in: bool; var assume: bool = forall(in); atomic(in); assume = 0; }"),
      "accepted");
}

TEST(Errors, InDeclarations) {
  const std::string hosts = "fabric { } host a { mem w: bool; } host b { } ";
  for (const auto& [text, message] : Cases{
           {"", "has no fabric block"},
           {"fabric { } fabric { }", "already has a fabric block"},
           {"fabric { los = 1; }", "unknown setting 'los'; did you mean 'loss'?"},
           {"fabric { loss = 1; loss = 2; }", "'loss' is set twice"},
           {"fabric { loss = -1; }", "'loss' is -1, but must be at least 0"},
           {"fabric { stores = 0; }", "'stores' is 0, but must be at least 1"},
           {"fabric { cpu = true ? sc : power; }", "expected tso, sc or arm"},
           {"fabric { ownership = true; frees = ack; } host h { mem w: bool; } host a { mem x: bool; } qp r: "
            "h <-> a; process p on h "
            "{ w = 1; "
            "write_from(r, a.x, w, signaled = false); }",
            "'ownership' needs frees = poll on 'r'"},
           {"fabric { ownership = true; frees = ack; } host h { mem w: bool; } host a { mem x: bool; } qp r: "
            "h <-> a; process p on h { w = 1; for (n in 1..2) { write_from(r, a.x, w, signaled = n == 2); } "
            "}",
            "'ownership' needs frees = poll on 'r'"},
           {"proces p on a { }", "did you mean 'process'?"},
           {"const A = B; const B = 1;", "unknown name 'B'"},
           {"const A = 1;\nparam A = 2;", "'A' is already declared on line 1"},
           {"const OK = 1;", "already declared by the language"},
           {"const A = 1 / 0;", "division by zero"},
           {"const A = 1 << 64;", "a shift by 64"},
           {"const A = 9223372036854775808;", "fits in 64 bits"},
           {"const A = 12ab;", "'12ab' is not a decimal"},
           {"const if = 1;", "'if' is a keyword"},
           {"/* open", "no closing '*/'"},
           {"import \"open;", "no closing quote"},
           {"const é = 1;", "only comments and strings"},
           {"param N = 3; require N % 2 == 0, \"N must be even\";", "break a requirement: N must be even"},
           {"host h { mem w: 2..1; }", "the type 2..1 is empty"},
           {"host h { mem w: mod 0; }", "the type mod 0 is empty"},
           {"host h { mem w: boll; }", "did you mean 'bool'?"},
           {"host h { mem w: qp; }", "only a routine's parameter"},
           {"host h { mem w: 0..1 = 2; }", "2 does not fit 'w'"},
           {"host h { mem w[0]: bool; }", "the size of 'w' is 0"},
           {"host h { mem w[1][1][1]: bool; }", "at most 2 dimensions"},
           {hosts + "process p on a { var v: bool device; }", "expected ';'"},
           {hosts + "qp q: a <-> c;", "unknown host 'c'"},
           {hosts + "qp q: a <-> b { depth = 0; }", "'depth' is 0"},
           {hosts + "qp q: a <-> b { placement = anny; }", "did you mean 'any'?"},
           {hosts + "completions c on a: 0;", "must be at least 1"},
           {hosts + "qp q: a <-> b { completions = a; }", "'a' is a host, not a completion queue"},
           {hosts + "host d { } completions c on d: 1; qp q: a <-> b { completions = c; }",
            "where 'q' has no end"},
           {hosts + "completions c on a: 1; completions d on a: 1; qp q: a <-> b { completions = {c, d}; }",
            "an end has only one"},
           {hosts + "completions c on a: 1; process p on a { poll(c); }", "no queue pair uses 'c'"},
           {hosts + "completions c on a: 1; process p on b { poll(c); }", "'c' is not on 'b'"},
           {hosts + "completions c on a: 1; qp q: a <-> b { completions = c; } process p on a { poll(q); }",
            "so write poll(c)"},
           {hosts + "region r on b { w }", "unknown word 'w'"},
           {hosts + "region r on a { w } region s on a { w }", "already in the region 'r'"},
           {hosts + "process p on a { } region r on a { w }", "must come before every process"},
           {hosts + "region r on a { w } process p on b { revoke(r); }", "only a region of 'b'"},
           {hosts + "qp q: a <-> b; process p on b { write(q, a.w, 1, key = 1); }", "'w' is in no region"},
           {hosts + "qp q: a <-> b { transport = uc; }", "only rc, srd and ud are modelled"},
           {hosts + "qp q: a <-> b { transport = ud; } process p on b { write(q, a.w, 1); }",
            "whose only verb is 'send'"},
           {hosts + "qp q: a <-> b { transport = ud; } process p on b { reset(q); }",
            "has no connection to reset"},
           {hosts + "region r on a { w } qp q: a <-> b { transport = ud; } process p on b { send(q, 1, "
                    "revoke = r); }",
            "cannot revoke a key"},
           {hosts + "qp q: a <-> b { transport = srd; } process p on a { flush(q); }",
            "no atomics and no flush"},
           {hosts + "qp q: a <-> b { transport = srd; } process p on a { send(q, 1, signaled = false); }",
            "every request is signaled"},
           {hosts + "qp q: a <-> b { transport = srd; } process p on a { reset(q); }",
            "'reset' is not modelled"},
           {hosts + "qp q: a <-> b; process p on a { reset(q, 1); }", "needs reuse = fresh"},
           {hosts + "stream s: -1;", "must be at least 0"},
           {hosts + "invariant w;", "did you mean 'a.w'?"},
           {hosts + "qp q: a <-> b; final failed(q);", "a property reads only words"},
           {hosts + "cover \"\": true;", "a cover needs a name"},
           {hosts + "fn poll() { }", "'poll' is built in"},
           {hosts + "fn f(v: bool, v: bool) { }", "'v' is already declared"},
           {hosts + "fn f(v: 1..0) { }", "is empty"},
           {hosts + "fn f() { f(); } process p on a { f(); }", "cannot be recursive"},
           {hosts + "fn f() { g(); } fn g() { } process p on a { f(); }", "unknown routine or verb 'g'"},
           {hosts + "fn f() { w = K; } const K = 1; process p on a { f(); }", "unknown name 'K'"},
           {hosts + "fn f() { v = 1; } process p on a { var v: bool; f(); }", "unknown name 'v'"},
           {hosts + "host c { } qp q: a <-> b; process p on c { close(q); }", "'q' has no end on 'c'"},
           {hosts + "process p on a { abort(); }", "write `abort;`"},
           {hosts + "qp q: a <-> b; process p on a { abort(q); }", "`may_abort link_failures > 1;`"},
           {hosts + "qp q: a <-> b { failover = false; }", "`may_abort link_failures > 0;`"},
           {hosts + "fn quit() { fair abort; } process p on a { quit(); }", "cannot stand in a routine"},
           {hosts + "process worker on a { } exempt wroker;", "'worker'"},
           {hosts + "service s on a { } exempt s;", "no goal, stream or process is called 's'"},
           {hosts + "process p on a { progress; } exempt p;", "`exempt process p` or `exempt goal p`"},
           {hosts + "process p[2] on a { } exempt p[i in 3];", "is called 'p[2]'"},
           {hosts + "process p on a { exempt p; }", "belongs at top level"},
           {"fabric { } host h { mem x: 0..2; } process p on h { x = 1; } exempt p when 1 / h.x;",
            "divide by zero"},
           {"fabric { } host h { mem x: bool; } process p on h { } exempt p when h.x; exempt p when !h.x;",
            "`||`"},
           {hosts + "may_abort;", "says after which faults"},
           {hosts + "may_abort loss >= 0;", "holds with no fault"},
           {hosts + "may_abort loss > 0 in nobody;", "'nobody'"},
           {hosts + "may_abort a.w > 0;", "constant"},
           {"fabric { loss = 2; } may_abort loss == 1;", "must also hold after 2 losses; write `loss >= 1`"},
           {"fabric { loss = 99; link_failures = 99; } may_abort faults > 1;", "limit of 4096 mixes"},
           {hosts + "process p on a { var v = 1; }", "'v' needs a type"},
           {hosts + "process p on a { w++; }", "there is no '++'"},
           {hosts + "process p on a { write_with_imm(q); }", "imm = E"},
           {hosts + "process p on a { loop {", "has no closing '}'"},
       }) {
    EXPECT_THAT(error_of(text), HasSubstr(message)) << text;
  }
}

TEST(Errors, InStatements) {
  for (const auto& [body, message] : Cases{
           {"rx.tail = 1;", "only a verb can reach the words of 'rx'"},
           {"x = rx.tial;", "did you mean 'tail'?"},
           {"x = buffer;", "'buffer' is an array, and needs one index"},
           {"x[0] = 1;", "'x' is not an array"},
           {"close(lane);", "needs one index"},
           {"close(lnik);", "unknown queue pair 'lnik'; did you mean 'link'?"},
           {"var link: bool; close(link);", "'link' is a variable, not a queue pair"},
           {"x = link;", "'link' is a queue pair, not a variable or a word"},
           {"OK = 1;", "'OK' is a constant"},
           {"var v: bool; var v: bool;", "already declared"},
           {"if (true) { var v: bool; } v = 1;", "unknown name 'v'"},
           {"var v: 0..0; var w: 0..v;", "a constant is needed"},
           {"for (i in 0..1) { i = 0; }", "read-only"},
           {"for (i in 0..1) { poll(link, i); }", "read-only"},
           {"break;", "outside any loop"},
           {"fn f() { continue; } loop { f(); }", "outside any loop"},
           {"if (x) x = 1;", "expected '{'"},
           {"if (x = 1) { }", "did you mean '=='?"},
           {"whlie (x) { }", "did you mean 'while'?"},
           {"choose { }", "expected 'when'"},
           {"await (poll(link) == OK);", "cannot stand in a guard"},
           {"await (cpu_fetch_add(buffer[0], 1) == 0);", "cannot stand in a guard"},
           {"cpu_fetch_add(rx.tail, 1);", "this thread's own host"},
           {"cpu_compare_swap(buffer[0], 1);", "takes 3 arguments, not 2"},
           {"choose { when (recv(link)) { } }", "cannot stand in a guard"},
           {"x = 1 + any(0, 1);", "cannot be part of an expression"},
           {"fn f() -> bool { return 1; } x = f() + 1;", "cannot be part of an expression"},
           {"fn f() { } x = f();", "'f' gives no value"},
           {"fn f(v: bool) { } f();", "takes 1 argument, not 0"},
           {"fn f() -> bool { return; } f();", "needs a value"},
           {"fn f() { later = 1; } var later: bool; f();", "unknown name 'later'"},
           {"return 1;", "a thread returns no value"},
           {"loop { fn f() { } }", "a routine belongs at top level"},
           {"failed(link);", "must be used"},
           {"x = flush(link);", "gives no value"},
           {"poll(link, x);", "needs a variable"},
           {"assert(x, 1);", "expected a string"},
           {"x = min(1, \"two\");", "found a string"},
           {"deliver(link, 1);", "not a stream"},
           {"wirte(link, rx.tail, 1);", "did you mean 'write'?"},
           {"write(link, rx.tail);", "expected write(q, remote, value)"},
           {"write(link, id = 1, rx.tail, 1);", "expected write(q, remote, value)"},
           {"write(link, x, 1);", "expected a word of 'rx'"},
           {"read(link, rx.tail, rx.tail);", "expected a word of 'tx'"},
           {"write(link, rx.tail, {1, 2});", "'tail' is a single word"},
           {"write(link, rx.slot[0], {1 for i in 1..0});", "this list is empty"},
           {"read(link, rx.slot[0], buffer[0], words = 0);", "'words' is 0"},
           {"read(link, rx.tail, x, imm = 1);", "'read' has no option 'imm'"},
           {"flush(link, signalled = false);", "did you mean 'signaled'?"},
           {"flush(link, id = 1, id = 2);", "given twice"},
           {"if (false) { nothing = 1; }", "unknown name 'nothing'"},
       }) {
    EXPECT_THAT(error_of(in_process(body)), HasSubstr(message)) << body;
  }
}

TEST(Errors, InDefines) {
  const std::string text =
      "enum Mode { blind, checked } param MODE = blind; param SLOTS: 1..8 = 2; fabric { }";
  EXPECT_EQ(error_of(text, {{"SLOT", "1"}}),
            "t.ring: error: -D names the unknown parameter 'SLOT'; did you mean 'SLOTS'?");
  EXPECT_THAT(error_of(text, {{"SLOTS", "two"}}), HasSubstr("must be a 64-bit integer"));
  EXPECT_THAT(error_of(text, {{"SLOTS", ""}}), HasSubstr("must be a 64-bit integer"));
  EXPECT_THAT(error_of(text, {{"SLOTS", "9"}}), HasSubstr("'SLOTS' is 9, outside its type 1..8"));
  EXPECT_THAT(error_of(text, {{"MODE", "cheked"}}), HasSubstr("did you mean 'checked'?"));
  EXPECT_THAT(error_of(text, {{"MODE", "2"}}), HasSubstr("outside its type"));
}

TEST(Limits, RefuseDeepNesting) {
  constexpr size_t kDeep = 20'000;
  for (const std::string& body : {
           "x = " + repeated("(", kDeep) + "1" + repeated(")", kDeep) + ";",
           "x = " + repeated("!", kDeep) + "1;",
           "x = " + repeated("+", kDeep) + "1;",
           "x = 1" + repeated(" + 1", kDeep) + ";",
           "x = " + repeated("1 ? 1 : ", kDeep) + "1;",
           "x = " + repeated("buffer[", kDeep) + "1" + repeated("]", kDeep) + ";",
           "x = " + repeated("min(1, ", kDeep) + "1" + repeated(")", kDeep) + ";",
           repeated("loop {", kDeep) + repeated("}", kDeep),
       }) {
    EXPECT_THAT(error_of(in_process(body)), HasSubstr("nested deeper than the limit")) << body.substr(0, 20);
  }
}

// Routines f0 to f`last`, each of which calls the one before.
std::string chain_of_routines(int last, int calls) {
  std::string text = "fn f0() { }\n";
  for (int i = 1; i <= last; ++i) {
    text += fmt::format("fn f{}() {{ {} }}\n", i, repeated(fmt::format("f{}();", i - 1), calls));
  }
  return text;
}

TEST(Limits, RefuseDeepOrExponentialInlining) {
  EXPECT_THAT(error_of(in_process("f500();", chain_of_routines(500, 1))), HasSubstr("nested deeper"));
  EXPECT_THAT(error_of(in_process("f60();", chain_of_routines(60, 2))),
              HasSubstr("limit of 100000 instructions"));
  EXPECT_THAT(error_of("fabric { } host h { } process p[256] on h { " +
                       repeated("if (1) { const K = 1" + repeated("+1", 150) + "; }", 20) + "}"),
              HasSubstr("limit of 1000000 terms"));
}

TEST(Limits, RefuseLargeSizes) {
  const std::string hosts = "fabric { } host a { } host b { } ";
  for (const std::string& text : {
           "fabric { } //" + std::string(1 << 20, ' '),
           "const " + std::string(129, 'n') + " = 1;",
           "require 1, \"" + std::string(1025, 's') + "\";",
           std::string("host h { mem w[1 << 40]: bool; }"),
           std::string("host h { mem w[16384][16384]: bool; }"),
           std::string("fabric { loss = 256; }"),
           hosts + "qp q[1 << 32]: a <-> b;",
           hosts + "qp q[200]: a <-> b; qp r[200]: a <-> b;",
           hosts + "qp q: a <-> b { depth = 4097; }",
           hosts + "process p[257] on a { }",
           hosts + "process p[2] on a { var v[10000]: bool; }",
           hosts + "stream s: 1 << 20 unordered;",
           in_process("write(link, rx.slot[0], {0 for i in -1 << 63..0x7fffffffffffffff});"),
           in_process("x = any(0, 1 << 24);"),
           in_process("choose {" + repeated("when (true) { }", 4097) + "}"),
       }) {
    EXPECT_THAT(error_of(text), HasSubstr("the limit of")) << text.substr(0, 80);
  }
}

TEST(Limits, AdmitLargeRealVariants) {
  EXPECT_EQ(error_of(R"(
    fabric { }
    host tx { } host rx { mem slot[16][256]: 0..100000; }
    qp link[64]: tx <-> rx { depth = 64; }
    stream messages[16]: 100000;
    process producer[i in 16] on tx { for (n in 1..100000) { write(link[i], rx.slot[i][n % 256], n); } })"),
            "accepted");
  EXPECT_EQ(error_of(in_process("if (x == 0) { }" + repeated(" else if (x == 1) { }", 1000))), "accepted");
  EXPECT_EQ(error_of(in_process(repeated("if (x) {", 190) + "x = x" + repeated(" & x", 190) + ";" +
                                repeated("}", 190))),
            "accepted");
}

}  // namespace
}  // namespace ringcheck::language_test
