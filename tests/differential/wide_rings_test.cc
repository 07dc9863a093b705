// The counted work of a state where a ring is wide. Each limit lies between the work with its rule
// and without.
#include <gtest/gtest.h>

#include "compiler/compile.h"
#include "language/frontend.h"

namespace ringcheck {
namespace {

// The mean along a run of the proof that always takes its first successor. That is a step of the
// producer if it has one, so the window stays full.
uint64_t work_of_a_state(const std::string& file, const std::map<std::string, std::string>& defines,
                         int steps) {
  const Program program = build_program(load_variant(RINGCHECK_SOURCE_DIR "/bench/" + file, defines));
  const std::shared_ptr<const Model> model = compile(program, {careful(for_proof(kHopeful))});
  const std::unique_ptr<Expander> expander = model->expander();
  std::vector<uint64_t> state(model->initial_state().begin(), model->initial_state().end());
  uint64_t work = 0;
  for (int step = 0; step < steps; ++step) {
    std::vector<uint64_t> next;
    finish_batch(*expander, expander->expand(state), [&](const Expansion& part) {
      work += part.work;
      EXPECT_TRUE(part.findings.empty());
      if (next.empty() && !part.records.empty())
        next.assign(part.records.begin(), part.records.begin() + std::ssize(state));
    });
    if (next.empty()) {
      ADD_FAILURE() << "the run ends after " << step << " steps";
      break;
    }
    state = next;
  }
  return work / steps;
}

TEST(WideRings, EachDeferredPollIsTakenOnce) {
  EXPECT_LT(work_of_a_state(
                "wide-night/fetch-add-tail.ring",
                {{"SLOTS", "40"}, {"WINDOW", "40"}, {"MESSAGES", "60"}, {"fabric.unplaced", "100"}}, 60),
            75'000);
}

TEST(WideRings, NoTimeOutIsTriedWhileAThreadMustWake) {
  EXPECT_LT(
      work_of_a_state("failover-ring.ring",
                      {{"SLOTS", "32"}, {"DEPTH", "64"}, {"MESSAGES", "60"}, {"fabric.unplaced", "80"}}, 60),
      15'000);
}

TEST(WideRings, AWalkEndsOnceItHasMadeHeadway) {
  EXPECT_LT(work_of_a_state("coupled-night/stripes-flush.ring",
                            {{"SLOTS", "12"}, {"WINDOW", "12"}, {"MESSAGES", "25"}}, 40),
            1'000'000);
}

}  // namespace
}  // namespace ringcheck
