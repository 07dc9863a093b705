#include "language/smaller_sizes.h"

#include <gmock/gmock.h>

#include "language/frontend.h"

namespace ringcheck {
namespace {

Program sized_program(const std::string& text, std::map<std::string, std::string> defines = {}) {
  return build_program(
      {{{"sized.ring", text + " host h { mem x: 0..1; } process last on h { x = 1; }"}}, std::move(defines)});
}

Sizes least_sizes(const std::string& text, std::map<std::string, std::string> defines = {}) {
  return smaller_sizes(sized_program(text, std::move(defines))).at(0).sizes;
}

TEST(SmallerSizes, EachCopyKeepsOrderDivisibilityAndDoubling) {
  const Sizes full = {{"LAZY", 32}, {"SIGNAL", 48}, {"DEPTH", 256}, {"SLOTS", 256}, {"MESSAGES", 1000}};
  std::string text = "fabric { }";
  for (const auto& [name, value] : full) text += "param " + name + " = " + std::to_string(value) + ";";
  const std::vector<SmallerSizes> copies = smaller_sizes(sized_program(text));
  ASSERT_GT(copies.size(), 5);
  EXPECT_LT(copies.front().sizes.at("MESSAGES"), 20);
  EXPECT_TRUE(std::ranges::is_sorted(copies, {}, &SmallerSizes::scale));
  for (const auto& [small, scale, repeats] : copies) {
    EXPECT_LT(scale, 0);
    for (const auto& [one, value] : full) {
      for (const auto& [other, its_value] : full) {
        EXPECT_EQ(small.at(one) < small.at(other), value < its_value);
        EXPECT_EQ(small.at(one) % small.at(other) == 0, value % its_value == 0);
        EXPECT_TRUE(value < 2 * its_value || small.at(one) >= 2 * small.at(other));
      }
    }
  }
}

TEST(SmallerSizes, SwitchesBudgetsAndFollowersAreNoSizes) {
  EXPECT_EQ(least_sizes(R"(
      param SLOTS = 64; param HALF = SLOTS / 2; param BUG = 7; param BUGS = 12; param FAULTS = 5; param FEW = 3;
      const ON = BUG == 7 || (BUGS & 4) != 0 || 9 % SLOTS == 2;
      fabric { loss = FAULTS; })"),
            (Sizes{{"SLOTS", 2}}));
}

TEST(SmallerSizes, AFollowerThatIsGivenShrinksByItself) {
  EXPECT_EQ(least_sizes("param SLOTS = 64; param WINDOW = SLOTS; fabric { }", {{"WINDOW", "32"}}),
            (Sizes{{"SLOTS", 4}, {"WINDOW", 2}}));
}

TEST(SmallerSizes, ACountOfThreadsShrinksApart) {
  EXPECT_EQ(
      least_sizes("param WARPS = 7; param SLOTS = 16; fabric { } host g { } process warp[WARPS] on g { }"),
      (Sizes{{"SLOTS", 2}, {"WARPS", 2}}));
}

TEST(SmallerSizes, AMaskKeepsItsPowerOfTwo) {
  const Program program = sized_program("param SLOTS = 64; const LAST = 77 & (SLOTS - 1); fabric { }");
  const std::vector<SmallerSizes> copies = smaller_sizes(program);
  ASSERT_GT(copies.size(), 2);
  for (const SmallerSizes& copy : copies)
    EXPECT_TRUE(std::has_single_bit(static_cast<uint64_t>(copy.sizes.at("SLOTS"))));
}

TEST(SmallerSizes, AWrapStillFitsTheNumbersInTheText) {
  for (const SmallerSizes& copy : smaller_sizes(sized_program(
           "param WRAP = 96; fabric { } host g { mem taken: mod WRAP; } const SLOT = 7 % 3;"))) {
    EXPECT_THAT(copy.sizes.at("WRAP"), testing::Gt(3));
    EXPECT_EQ(copy.sizes.at("WRAP") % 3, 0);
  }
  for (const SmallerSizes& copy :
       smaller_sizes(sized_program("param SLOTS = 64; fabric { } host g { mem taken: mod 256; }")))
    EXPECT_EQ(256 % copy.sizes.at("SLOTS"), 0);
}

TEST(SmallerSizes, ManyLapsCountAsRepeats) {
  const SmallerSizes largest =
      smaller_sizes(sized_program("param SLOTS = 8; param MESSAGES = 2408; fabric { } stream s: MESSAGES; "
                                  "host g { } process p on g { for (i in 1..MESSAGES) { deliver(s, i); } }"))
          .back();
  EXPECT_EQ(largest.sizes, (Sizes{{"MESSAGES", 32}, {"SLOTS", 8}}));
  EXPECT_EQ(largest.repeats, 100);
}

TEST(SmallerSizes, ACopyThatBreaksARequireIsNoVariant) {
  const Program program = sized_program("param SLOTS = 64; require SLOTS > 4; fabric { }");
  EXPECT_FALSE(program_at_sizes(program, {{"SLOTS", 4}}));
  EXPECT_TRUE(program_at_sizes(program, {{"SLOTS", 5}}));
}

TEST(SmallerSizes, ASmallVariantHasNone) {
  EXPECT_THAT(smaller_sizes(sized_program("param SLOTS = 2; param MESSAGES = 3; fabric { }")),
              testing::IsEmpty());
}

}  // namespace
}  // namespace ringcheck
