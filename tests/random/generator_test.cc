#include "random/generator.h"

#include <gtest/gtest.h>

#include <set>

#include "language/frontend.h"
#include "random/crashes.h"
#include "random/reorderings.h"
#include "random/signals.h"
#include "reference/checker/checker.h"

namespace ringcheck {
namespace {

Program program_of(const std::string& text) { return build_program({{{"random.ring", text}}, {}}); }

TEST(Generator, GivesTheSameTextForTheSameSeed) {
  EXPECT_EQ(random_variant(7), random_variant(7));
  EXPECT_NE(random_draft(7), random_draft(8));
}

TEST(Generator, DraftsAreValidAndUseEveryInstructionAndVerb) {
  std::set<Code> codes;
  std::set<Verb> verbs;
  std::vector<std::string> texts;
  texts.reserve(1110);
  for (uint64_t seed = 0; seed < 1000; ++seed) texts.push_back(random_draft(seed));
  // Timers and assumptions have drafts of their own. Every fourth has datagrams, and takes no time to make.
  for (uint64_t seed = 0; seed < 100; ++seed) texts.push_back(random_timed(4 * seed));
  // So have Arm's locks, which are taken by an instruction of their own.
  for (uint64_t seed = 0; seed < 10; ++seed) texts.push_back(random_dated_loads(seed));
  const auto note = [&](const Program& program) {
    for (const Thread& thread : program.threads) {
      for (const Instruction& instruction : thread.code) {
        codes.insert(instruction.code);
        verbs.insert(instruction.post.verb);
      }
    }
  };
  for (const std::string& text : texts) {
    SCOPED_TRACE(text);
    note(program_of(text));
  }
  for (uint64_t seed = 0; seed < 50; ++seed) note(build_program(random_crashes(seed)));
  for (uint64_t seed = 0; seed < 50; ++seed) note(build_program(random_signals(seed)));
  EXPECT_EQ(verbs.size(), 7);
  for (auto code = static_cast<int>(Code::kLoad); code <= static_cast<int>(Code::kChoose); ++code) {
    // Only old traces have a kLeave.
    EXPECT_TRUE(codes.contains(static_cast<Code>(code)) || static_cast<Code>(code) == Code::kLeave) << code;
  }
}

TEST(Generator, VariantsAreSmallAndHaveBothVerdicts) {
  constexpr int kVariants = 16;
  int safe = 0;
  for (int seed = 0; seed < kVariants; ++seed) {
    const Program program = program_of(random_variant(seed));
    const ReferenceResult result = check_reference(*literal_semantics(program), {.max_states = 100'000});
    ASSERT_NE(result.verdict, ReferenceResult::kIncomplete) << seed;
    safe += result.verdict == ReferenceResult::kSafe ? 1 : 0;
  }
  EXPECT_GE(safe, kVariants / 4);
  EXPECT_LE(safe, kVariants * 3 / 4);
}

}  // namespace
}  // namespace ringcheck
