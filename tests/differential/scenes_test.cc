// The engines share the front end and copy each other's rules, so no comparison of them finds a run that the
// literal fabric lacks. These tests hold the literal fabric against itself.
#include "random/scenes.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <optional>

#include "differential/comparison.h"
#include "differential/sights.h"
#include "language/frontend.h"

namespace ringcheck {
namespace {

constexpr uint64_t kMostStatesOfAScene = 20'000;
constexpr uint32_t kWordsOfAScene = 12;
using SceneDefines = std::map<std::string, std::string>;

Program program_of_scene(const std::string& text, const SceneDefines& defines = {}) {
  return build_program({{{"scene.ring", text}}, defines});
}

// Nothing if it is too large.
std::optional<Sights> sights_of_scene(const Program& program, uint32_t words, bool sees_errors = true) {
  const SightRecorder recorder(program, words, sees_errors);
  const ReferenceResult result = check_reference(
      recorder, {.max_states = kMostStatesOfAScene, .all_kinds = true, .judges_states = false});
  return result.reason.empty() ? std::optional(recorder.sights()) : std::nullopt;
}

class Scenes : public testing::TestWithParam<int> {
 protected:
  // `judge` gives whether the scene was small enough. Most must be.
  static void for_each_scene(uint64_t count, std::string (*draw)(uint64_t),
                             const std::function<bool(const std::string&)>& judge) {
    uint64_t judged = 0;
    for (uint64_t seed = GetParam() * count; seed < (GetParam() + 1) * count; ++seed) {
      const std::string text = draw(seed);
      SCOPED_TRACE(text);
      judged += judge(text) ? 1 : 0;
    }
    EXPECT_GT(2 * judged, count);
  }
};
INSTANTIATE_TEST_SUITE_P(Differential, Scenes, testing::Range(0, 2));

TEST_P(Scenes, ThreadsThatNeverWakeChangeNoRun) {
  const auto judge = [](const std::string& text) {
    const SceneDefines late = {{"fabric.late_receives.q", "1"}};
    const auto alone = sights_of_scene(program_of_scene(text, late), kWordsOfAScene);
    if (!alone) return false;
    const auto watched = sights_of_scene(program_of_scene(with_sleepers(text), late), kWordsOfAScene);
    EXPECT_TRUE(!watched || watched == alone);
    return watched.has_value();
  };
  for_each_scene(10, random_shared_end, judge);
  for_each_scene(30, random_troubled_pair, judge);
}

TEST_P(Scenes, AWeakerCpuOnlyAddsRuns) {
  for_each_scene(12, random_shared_end, [](const std::string& text) {
    Sights stronger;
    for (const char* cpu : {"sc", "tso", "arm"}) {
      const auto sights = sights_of_scene(
          program_of_scene(text, {{"fabric.cpu", cpu}, {"fabric.late_receives.q", "1"}}), kWordsOfAScene);
      if (!sights) return false;
      EXPECT_TRUE(std::ranges::includes(*sights, stronger)) << cpu;
      stronger = *sights;
    }
    return true;
  });
}

TEST_P(Scenes, AResponderCannotTellThatItsRequesterHasLeft) {
  for_each_scene(10, random_parting, [](const std::string& text) {
    const auto sights = [&](const char* leaves) {
      return sights_of_scene(program_of_scene(text, {{"LEAVES", leaves}}), kWordsOfResponder, false);
    };
    const auto stays = sights("0");
    return stays && std::ranges::all_of(std::array{"1", "2"}, [&](const char* leaves) {
             const auto left = sights(leaves);
             EXPECT_TRUE(!left || std::ranges::includes(*left, *stays)) << "LEAVES=" << leaves;
             return left.has_value();
           });
  });
}

TEST_P(Scenes, EnginesAgree) {
  for_each_scene(24, random_scene, [](const std::string& text) {
    const Comparison result = compare_engines(program_of_scene(text), kMostStatesOfAScene, false);
    EXPECT_EQ(result.disagreement, "");
    return result.judged;
  });
}

}  // namespace
}  // namespace ringcheck
