// A verdict does not depend on how a variant is spelled: each litmus test keeps its own when it is rewritten.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <regex>
#include <set>

#include "language/syntax/lexer.h"
#include "reference/merged/merged.h"
#include "reference/variants.h"
#include "support/expectations.h"

namespace ringcheck {
namespace {

using language::Token;

// It makes four changes. Each parameter comes to its tests through a routine, a `?:` and a variable. Each
// thread runs in a loop of one round, behind a dead copy of its neighbour's code. And each host gets an idle
// thread.
class Rewriter {
 public:
  explicit Rewriter(const Program& program)
      : program_(program), tokens_(language::tokenize(program.variant.files[0].text, 0)) {}

  std::string text() const {
    std::string text;
    std::map<std::string, std::string> neighbours;  // By host, the last body that names no index.
    for (size_t at = 0; tokens_[at].kind != Token::kEnd;) {
      const bool is_thread = (is(at, "process") && (at == 0 || !is(at - 1, "exempt"))) || is(at, "service");
      if (!is_thread && !is(at, "fn")) {
        text += spelling(at++);
        continue;
      }
      bool is_single = true;
      for (; !is(at, "{"); text += spelling(at++)) is_single = is_single && !is(at, "[");
      const std::string own = body(at);
      if (is_thread && own.find("fn ") == std::string::npos) {  // No block can hold a routine.
        std::string& neighbour = neighbours[tokens_[at - 1].text];
        text += fmt::format(
            "{{ var off_: bool = same_(false, 1); if (off_) {{ {} }} for (once_ in 0..0) {{ {} }} }}\n",
            neighbour, own);
        // Even a dead `progress` would give its thread a goal.
        if (is_single)
          neighbour = std::regex_replace(own, std::regex("(^|[{}] |\\n)(fair )?progress ;"), "$1mfence ;");
      } else {
        text += fmt::format("{{ {} }}\n", own);
      }
      at = closer_of(at) + 1;
    }
    for (size_t host = 0; host < program_.hosts.size(); ++host) {
      text += fmt::format("service idle{}_ on {} {{ await (false); }}\n", host, program_.hosts[host]);
    }
    return "fn same_(on_: bool, value_: -9999..9999) -> -9999..9999 { return on_ ? value_ : 0; }\n" + text;
  }

 private:
  bool is(size_t at, std::string_view text) const {
    return tokens_[at].kind != Token::kString && tokens_[at].text == text;
  }

  std::string spelling(size_t at) const {
    return tokens_[at].kind == Token::kString ? fmt::format("{:?} ", tokens_[at].text)
                                              : tokens_[at].text + (is(at, ";") ? "\n" : " ");
  }

  size_t closer_of(size_t at) const {
    for (int depth = 0;; ++at) {
      depth += is(at, "{") || is(at, "(") ? 1 : is(at, "}") || is(at, ")") ? -1 : 0;
      if (depth == 0) return at;
    }
  }

  bool is_small_parameter(size_t at) const {
    return std::ranges::any_of(program_.params, [&](const auto& param) {
      return is(at, param.first) && std::abs(language::parse_integer(param.second).value_or(0) / 10'000) == 0;
    });
  }

  // The bounds of `i in K..K`, and a timer's index, must stay constants.
  std::string body(size_t open) const {
    std::set<std::string> passed;
    std::string statements;
    size_t end_of_test = 0;
    bool is_fixed = false;
    for (size_t at = open + 1, end = closer_of(open); at < end; ++at) {
      if (is(at, "if") || is(at, "while") || is(at, "when") || is(at, "await"))
        end_of_test = closer_of(at + 1);
      is_fixed = at < end_of_test &&
                 (is(at, "in") || is(at, "expired") || (is_fixed && !is(at, ":") && !is(at, ")")));
      const bool passes = at < end_of_test && !is_fixed && is_small_parameter(at);
      if (passes) passed.insert(tokens_[at].text);
      statements += passes ? tokens_[at].text + "_ " : spelling(at);
    }
    std::string text;
    for (const std::string& name : passed)
      text += fmt::format("var {0}_: -9999..9999 = same_(true, {0});\n", name);
    return text + statements;
  }

  const Program& program_;
  std::vector<Token> tokens_;
};

class Rewritten : public testing::TestWithParam<Expectation> {};

TEST_P(Rewritten, KeepsItsVerdict) {
  Variant variant = load_variant(GetParam().file, GetParam().defines);
  variant.files[0].text = Rewriter(build_program(variant)).text();
  const Program program = build_program(variant);
  const ReferenceResult found = check_reference(*merged_semantics(program));
  ASSERT_EQ(found.verdict, GetParam().safe ? ReferenceResult::kSafe : ReferenceResult::kViolation)
      << variant.files[0].text;
  if (!GetParam().kinds.empty()) {
    EXPECT_TRUE(GetParam().kinds.contains(found.traces.at(0).violation.kind));
  }
}

INSTANTIATE_TEST_SUITE_P(Files, Rewritten, testing::ValuesIn(all_expectations()),
                         [](const auto& test) { return test.param.name(); });

}  // namespace
}  // namespace ringcheck
