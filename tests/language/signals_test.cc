#include <gmock/gmock.h>

#include "language/build.h"

namespace ringcheck::language_test {
namespace {

// `more` is its third line.
std::string beside_a_timer(const std::string& more) {
  return "param N = 1; fabric { } host tx { } host rx { } timer lease on tx; stream s: N;\n"
         "completions cq on tx: 4; qp q: tx <-> rx { completions = cq; }\n" +
         more;
}

TEST(Signals, BadUsesAreRefusedWithTheirLines) {
  for (const auto& [use, message, defines] : std::vector<std::tuple<std::string, std::string, Defines>>{
           {"process p on rx { start(lease); }", "'lease' is on 'tx'", {}},
           {"process p on tx { start(q); }", "not a timer", {}},
           {"process p on tx { stop(); }", "takes 1 argument", {}},
           {"process p on tx { if (expired(lease)) { } }", "can only be waited for", {}},
           {"process p on tx { await (!expired(lease)); }", "can only be waited for", {}},
           {"process p on tx { expired(lease); }", "must be used", {}},
           {"timer t[i in 2] on tx outlasts t[i];", "'t", {}},
           {"timer t on tx outlasts lease, q;", "not a timer", {}},
           {"process p on tx { arm(q); }", "so write arm(cq)", {}},
           {"process p on tx { arm(cq, notices); }", "not a queue pair", {}},
           {"process p on tx { arm(q, 1); }", "expected 'notices'", {}},
           {"process p on rx { arm(cq); }", "is not on 'rx'", {}},
           {"process p on tx { await (get_event(cq)); }", "gives no value", {}},
           {"process p on tx { arm(cq); }", "use cpu = tso", {{"fabric.cpu", "arm"}}},
           {"process p on tx { start(lease); }", "use cpu = tso", {{"fabric.cpu", "arm"}}},
           {"process p on tx { arm(cq); }", "cannot be 'any'", {{"N", "any"}}},
           {"process p on tx { start(lease); }", "cannot be 'any'", {{"N", "any"}}},
       }) {
    EXPECT_THAT(error_of(beside_a_timer(use), defines),
                testing::AllOf(testing::StartsWith("t.ring:3:"), testing::HasSubstr(message)));
  }
}

TEST(Signals, TheirWordsCanStillBeNames) {
  EXPECT_NO_THROW(build(beside_a_timer(
      "fn start() { } fn expired(outlasts: bool) -> bool { return outlasts; } fn renew(t: timer) { stop(t); }"
      "process timer on tx { start(); var arm: bool = expired(true); renew(lease); }")));
}

}  // namespace
}  // namespace ringcheck::language_test
