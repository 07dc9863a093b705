#include <gmock/gmock.h>

#include "language/build.h"

namespace ringcheck::language_test {
namespace {

// `more` is its fourth line.
std::string beside_a_crash(const std::string& more) {
  return "param N = 1; fabric { crashes = 1; } host tx { }\n"
         "host rx crashes { mem log[2]: bool persistent; mem keyed: bool persistent; mem x: bool; }\n"
         "region r on rx { keyed } qp q: tx <-> rx;\n" +
         more;
}

TEST(Crashes, BadUsesAreRefusedWithTheirLines) {
  for (const auto& [use, message] : std::vector<std::pair<std::string, std::string>>{
           {"recover on tx { }", "'tx' never crashes"},
           {"final crashed(tx);", "'tx' never crashes"},
           {"recover on rx { reset(q); }", "needs reuse = fresh"},
           {"recover on rx { persist(x); }", "'x' is not persistent"},
           {"recover on rx { flush(q, type = persistent); }", "'tx' has no persistent word"},
           {"process p on tx { flush(q, rx.x, type = persistent); }", "'x' is not persistent"},
           {"process p on tx { flush(q, rx.keyed, type = persistent); }", "is in a region"},
           {"process p on tx { flush(q, type = 1); }", "visible or persistent"},
           {"process p on tx { flush(q, words = 2); }", "needs the start of a range"},
           {"process p on tx { var n: 1..2; flush(q, rx.log[0], words = n); }", "must be a constant"},
           {"process p on tx { await (crashed(rx)); }", "only a property"},
           {"process p on tx { await (!suspects(rx)); }", "can only be waited for"},
           {"process p on tx { if (suspects(rx)) { } }", "can only be waited for"},
           {"host gpu { mem x: bool device persistent; }", "expected ';'"},
       }) {
    EXPECT_THAT(error_of(beside_a_crash(use)),
                testing::AllOf(testing::StartsWith("t.ring:4:"), testing::HasSubstr(message)));
  }
  EXPECT_THAT(error_of("fabric { crashes = 1; } host h { }"), testing::HasSubstr("no host can crash"));
  EXPECT_THAT(error_of(beside_a_crash("stream s: N;"), {{"N", "any"}}),
              testing::HasSubstr("a host can crash"));
}

TEST(Crashes, ARecoverBlockMustEndUnlessItIsAService) {
  EXPECT_EQ(verdict_of(beside_a_crash("recover on rx { await (x); }")), "stuck");
  EXPECT_EQ(verdict_of(beside_a_crash("recover service on rx { await (x); }")), "safe");
  EXPECT_EQ(verdict_of(beside_a_crash("recover again[i in 2] on rx { assert(i == 0); }")), "assertion");
  EXPECT_EQ(verdict_of(beside_a_crash("recover on rx { assert(false); }"), {{"fabric.crashes", "0"}}),
            "safe");
}

TEST(Crashes, TheirWordsStayFreeAsNames) {
  EXPECT_EQ(verdict_of("fabric { } host crashes { mem persistent: bool; }\n"
                       "fn persist() { persistent = true; } fn crashed() -> bool { return persistent; }\n"
                       "fn suspects() -> bool { return false; }\n"
                       "process recover on crashes { persist(); await (crashed() && !suspects()); }"),
            "safe");
}

}  // namespace
}  // namespace ringcheck::language_test
