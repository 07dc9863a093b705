#include <gmock/gmock.h>

#include "language/build.h"

namespace ringcheck::language_test {
namespace {

using testing::HasSubstr;
using Cases = std::vector<std::pair<std::string, std::string>>;

std::string with_entries(const std::string& body, const std::string& more = "") {
  return "struct Entry { length: 1..3; lap: mod 2; delta: -1..1; } fabric { }\n"
         "host a { mem e: Entry = Entry(delta = 1); mem plain: bool; } host b { mem inbox[2]: Entry; }\n"
         "qp link: a <-> b;\n" +
         more + "process p on a { " + body + " }";
}

TEST(Records, KeepTheirFieldsApart) {
  for (const char* body : {
           "var v: Entry; assert(v.length == 1 && v.lap == 0 && v.delta == -1 && e.delta == 1 && a.e.length "
           "== 1);",
           "e.length = 3; e.lap += 3; e.delta -= 1; assert(e == Entry(lap = 1, delta = 0, length = 3));",
           "var v[2]: Entry = e; v[1].lap = -1; assert(v[0].lap == 0 && v[1].lap == 1 && v[1].delta == 1);",
           "fn grown(v: Entry) -> Entry { v.length += 1; return v; } e = grown(e); await (e.length == 2);",
           "var v: Entry; fn f() -> 0..1 { v.lap = 1; return 1; } v.length += f(); assert(v.lap && v.length "
           "== 2);",
           "var b: Entry = Entry(length = 2, lap = plain + 1); assert(b.length == 2 && b.lap == 1);",
           "var b: bool; write(link, b.inbox[0], e);",
           "assert(Entry(length = 2, lap = 1, delta = 0) == 1 + 3 + 6);",
       }) {
    EXPECT_EQ(verdict_of(with_entries(body)), "safe") << body;
  }
  for (const char* body : {"e.length = 4;", "e.delta += 1;", "e = Entry(length = plain);", "e = 18;"}) {
    EXPECT_EQ(verdict_of(with_entries(body)), "range") << body;
  }
  EXPECT_EQ(verdict_of(with_entries("write(link, b.inbox[1], e);", "invariant b.inbox[1].delta < 1;")),
            "invariant");
}

TEST(Records, NeverHideTheWordOfAHost) {
  const std::string lap = "host c[2] { mem lap: mod 2 = 1; }";
  EXPECT_THAT(error_of(with_entries("var c[2]: Entry; c[0].lap = 1;", lap)), HasSubstr("is both a word"));
  EXPECT_THAT(error_of("struct S { f: bool; } fabric { } host h { mem h: S; mem f: bool; } process p on h { "
                       "assert(h.f); }"),
              HasSubstr("is both a word"));
  EXPECT_EQ(verdict_of(with_entries("var a: Entry; a.plain = true; a.lap = 1; assert(plain && a.lap == 1);")),
            "safe");
}

TEST(Records, LoadAWordAgainToSetAFieldWhateverIsAdded) {
  for (const std::string right : {"1", "plain", "recv(link)", "one()"}) {
    const auto loads = [&](const std::string& statement) {
      const Program program = build(with_entries(statement, "fn one() -> 0..1 { return 1; }"));
      return std::ranges::count(program.threads[0].code, Code::kLoad, &Instruction::code);
    };
    EXPECT_EQ(loads("e.lap += " + right + ";"), loads("var r: 0..1 = " + right + "; e.lap = e.lap + r;"))
        << right;
  }
}

TEST(Records, RefuseOneWhereAnotherBelongs) {
  for (const char* body : {"e = S();", "var s: S = e;", "fn f(s: S) { } f(a.e);",
                           "fn f() -> S { return e; } f();", "fn f() -> S { return S(); } e = f();",
                           "write(link, b.inbox[0], {e, S()});", "var s: S; write(link, b.inbox[0], s);"}) {
    EXPECT_THAT(error_of(with_entries(body, "struct S { f: bool; }")), HasSubstr("this is the record '"))
        << body;
  }
}

TEST(Records, RefuseMisuse) {
  for (const auto& [body, message] : Cases{
           {"e.lenght = 1;", "did you mean 'length'?"},
           {"plain.lap = 1;", "'plain' is not a record"},
           {"e.lap[0] = 1;", "'lap' is not an array"},
           {"e.lap.lap = 1;", "'lap' is a field"},
           {"const K = Entry(); plain = K.lap;", "only a word or variable has fields"},
           {"e = Entry(1);", "a field is given by name"},
           {"e = Entry(lap = 1, lap = 0);", "given twice"},
           {"const K = Entry(length = 0);", "0 does not fit 'length'"},
           {"write(link, b.inbox[0].lap, 1);", "the whole of 'inbox' is needed"},
           {"plain = b.inbox[0].lap;", "only a verb can reach"},
           {"var v: Entri;", "did you mean 'Entry'?"},
           {"plain = recv(link).lap;", "assign this value to a variable first"},
           {"struct S { f: bool; }", "'struct' belongs at top level"},
       }) {
    EXPECT_THAT(error_of(with_entries(body)), HasSubstr(message)) << body;
  }
  for (const auto& [more, message] : Cases{
           {"struct S { }", "expected a name"},
           {"struct S { f: bool; f: bool; }", "already declared"},
           {"struct S { f: Entry; }", "a field cannot be a record"},
           {"struct S { f: 0..1 << 31; g: 0..1 << 31; }", "limit of 62 bits"},
           {"struct poll { f: bool; }", "'poll' is built in"},
       }) {
    EXPECT_THAT(error_of(with_entries("", more)), HasSubstr(message)) << more;
  }
}

}  // namespace
}  // namespace ringcheck::language_test
