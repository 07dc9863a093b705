#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "compiler/compile.h"
#include "compiler/native_model.h"
#include "compiler/pull/puller.h"
#include "differential/comparison.h"
#include "language/frontend.h"
#include "random/consumers.h"
#include "random/event_loops.h"
#include "random/gates.h"
#include "random/idlers.h"
#include "random/ticket_draws.h"
#include "random/ways_out.h"

namespace ringcheck {
namespace {

void expect_agreement(std::string (*text_of)(uint64_t), bool PulledRules::* rule) {
  constexpr int kSeeds = 60;
  int reached = 0;
  for (int seed = 0; seed < kSeeds; ++seed) {
    const std::string text = text_of(seed);
    const Comparison result =
        compare_pulled_steps(build_program(Variant{{{"random.ring", text}}, {}}), 10'000);
    EXPECT_EQ(result.disagreement, "") << text;
    reached += result.reached.*rule ? 1 : 0;
  }
  EXPECT_GT(reached, kSeeds / 10);
}

TEST(PulledRules, DeferredPollsAgreeWithSmallSteps) {
  expect_agreement(random_event_loop, &PulledRules::deferred_polls);
}

TEST(PulledRules, OutrunValuesAgreeWithSmallSteps) {
  expect_agreement(random_ticket_draws, &PulledRules::outrun_values);
}

TEST(PulledRules, ProofsMeetTheHangsOfIdlers) {
  for (int seed = 1; seed <= 30; ++seed) {
    EXPECT_EQ(compare_pulled_steps(build_program(random_idlers(seed)), 5'000).disagreement, "") << seed;
  }
}

TEST(PulledRules, ProofsMeetTheHangsOfWatchers) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    EXPECT_EQ(compare_first_proof(build_program(random_watchers(seed)), 5'000).disagreement, "") << seed;
  }
}

TEST(PulledRules, ReadsOfDeviceMemoryAgreeWithSmallSteps) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    EXPECT_EQ(compare_pulled_steps(build_program(random_read_backs(seed)), 5'000).disagreement, "") << seed;
  }
}

TEST(PulledRules, SamplesThatAnErrorCutsOffAgreeWithSmallSteps) {
  for (uint64_t seed = 0; seed < 15; ++seed) {
    EXPECT_EQ(compare_pulled_steps(build_program(random_cut_samples(seed)), 5'000).disagreement, "") << seed;
  }
}

TEST(PulledRules, ProofsMeetTheHangsOfStandoffs) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    EXPECT_EQ(compare_first_proof(build_program(random_standoffs(seed)), 5'000).disagreement, "") << seed;
  }
}

TEST(PulledRules, AProofFindsTheHangBesideEachHeartbeat) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    const Comparison proof = compare_first_proof(build_program(random_heartbeats(seed)), 5'000);
    EXPECT_EQ(proof.disagreement, "") << seed;
    EXPECT_FALSE(proof.safe) << seed;
  }
}

TEST(PulledRules, DueDeliveriesPutOffNoViolation) {
  for (int seed = 1; seed <= 30; ++seed) {
    EXPECT_EQ(compare_pulled_steps(build_program(random_consumers(seed)), 5'000).disagreement, "") << seed;
  }
}

TEST(PulledRules, GatedCommitsAgreeWithSmallSteps) {
  for (int seed = 1; seed <= 20; ++seed) {
    EXPECT_EQ(compare_pulled_steps(build_program(random_gates(seed)), 5'000).disagreement, "") << seed;
  }
}

// The writes of `r` are accepted at once, and that of `q` can be lost.
TEST(PulledRules, AStateWithADueDeliveryHasNoRests) {
  const auto has_rests = [](const char* way) {
    const std::string text = fmt::format(R"(
        fabric {{ loss = 1; arrival = ordered; }}
        host a {{ }} host b {{ mem sure: bool; mem unsure: bool; mem undone: bool; }}
        qp q: a <-> b; qp r: a <-> b {{ path = 1; reliable = true; }} stream s: 1;
        service writer on a {{
          write(r, b.sure, true); write(r, b.undone, true); write(r, b.undone, false); write(q, b.unsure, true);
        }}
        process reader on b {{ {} deliver(s, 1 + unsure); }})",
                                         way);
    const compiler::NativeModel model(build_program({{{"a.ring", text}}, {}}), {}, {});
    compiler::Stepper stepper(model.table, model.state_words(), model.program.points.count);
    stepper.kernel = &model.kernel();
    compiler::Puller puller(model.pulls, stepper, false);
    puller.expand(model.initial_state().data());
    return puller.rests().size() != 0;
  };
  EXPECT_FALSE(has_rests("for (i in 0..2) { assert(!unsure); }"));
  EXPECT_FALSE(has_rests("await (sure);"));
  EXPECT_TRUE(has_rests("await (unsure);"));
  EXPECT_TRUE(has_rests("await (undone);"));
  EXPECT_TRUE(has_rests("while (!unsure) { }"));
}

TEST(PulledRules, LoopsBesideAnAbortGetTheVerdictOfTheReference) {
  for (int seed = 1; seed <= 10; ++seed) {
    EXPECT_EQ(compare_engines(build_program(random_quitters(seed)), 5'000, false).disagreement, "") << seed;
  }
}

TEST(PulledRules, UnreadRacesHideNoHang) {
  for (int seed = 1; seed <= 20; ++seed) {
    EXPECT_EQ(compare_pulled_steps(build_program(random_last_writes(seed)), 5'000).disagreement, "") << seed;
  }
}

TEST(PulledRules, TheCoverOfALargeRingIsReachedBeforeTheSearch) {
  const Variant variant =
      load_variant(RINGCHECK_SOURCE_DIR "/bench/wide-night/credit-ring.ring", {{"SLOTS", "64"},
                                                                               {"WINDOW", "32"},
                                                                               {"WORDS", "4"},
                                                                               {"MESSAGES", "160"},
                                                                               {"BUG", "ONE_TOO_MANY"},
                                                                               {"fabric.stores", "8"},
                                                                               {"fabric.unplaced", "164"}});
  EXPECT_FALSE(compiler::NativeModel(build_program(variant), {}, {}).pulls.watches);
}

// A time-out can cut the writes in more than 36 ways.
TEST(PulledRules, AProofLeavesOutTheRestsThatAThreadGoesOnFrom) {
  const auto rests = [](const char* sequel, uint8_t waived) {
    const std::string text = fmt::format(R"(
        fabric {{ link_failures = 1; }}
        host a {{ mem y: bool; }} host b {{ mem x[8]: bool; }} qp q: a <-> b {{ depth = 16; unplaced = 8; }}
        process writer on a {{
          fn two(i: 0..6) {{ write(q, b.x[i], true); write(q, b.x[i + 1], true); }}
          two(0); two(2); two(4); two(6); {} await (y); poll(q);
        }}
        process reader on b {{ for (i in 0..7) {{ await (x[i]); }} write(q, a.y, true); }})",
                                         sequel);
    const compiler::NativeModel model(build_program({{{"a.ring", text}}, {}}), {{.waived = waived}}, {});
    compiler::Stepper stepper(model.table, model.state_words(), model.program.points.count);
    stepper.kernel = &model.kernel();
    compiler::Puller puller(model.pulls, stepper, false);
    puller.expand(model.initial_state().data());
    return puller.rests().size();
  };
  EXPECT_GT(rests("await (!y);", 0), 36U);
  EXPECT_EQ(rests("await (!y);", Preserved::kLeastDepth), 0U);
  EXPECT_EQ(rests("await (failed(q));", Preserved::kLeastDepth), 1U);
  EXPECT_GT(rests("", Preserved::kLeastDepth), 36U);
}

// After the `close`, the writer times out for free. The rests meet the failure too, so only a successor shows
// that the search goes on from it. The second queue pair keeps the path from being forgotten.
TEST(PulledRules, ALinkCanFailBeforeItsResponderCloses) {
  const Program program = build_program(Variant{{{"a.ring", R"(
      fabric { link_failures = 1; }
      host a { mem y: bool; } host b { mem x: bool; } qp q: a <-> b { path = 0; } qp r: b <-> a { path = 0; }
      process writer on a { write(q, b.x, true); }
      process closer on b { close(q); write(r, a.y, true); })"}},
                                                {}});
  const std::shared_ptr<const Model> model = compile(program);
  const std::unique_ptr<Expander> expander = model->expander();
  std::vector<uint64_t> record(model->initial_state().begin(), model->initial_state().end());
  const compiler::Layout& layout = dynamic_cast<const compiler::NativeModel&>(*model).layout;
  std::set<uint64_t> failed_paths;
  finish_batch(*expander, expander->expand(record), [&](const Expansion& part) {
    for (size_t first = 0; first < part.records.size(); first += record.size()) {
      failed_paths.insert(layout.failed_paths.read(&part.records[first]));
    }
  });
  EXPECT_EQ(failed_paths, (std::set<uint64_t>{0, 1}));
}

// The `send` can only time out. No verdict shows this rule, since the rests meet such a hang before the poll.
TEST(PulledRules, NoPollIsDeferredThatClosesItsArmBeforeAnError) {
  constexpr auto kText = R"(
      fabric {{ loss = 1; }}
      host a {{ }} host b {{ mem x: bool; }} receives none on b: 1 = 0; qp q: a <-> b {{ receives = none; }}
      service writer on a {{
        var polled: 0..3;
        write(q, b.x, true); send(q, 1, signaled = {});
        loop {{ choose {{ when ({}) {{ if (poll(q) != OK) {{ break; }} polled += 1; }} }} }}
      }})";
  for (const bool signaled : {false, true}) {
    const auto defers = [&](const char* guard) {
      const Variant variant{{{"a.ring", fmt::format(kText, signaled, guard)}}, {}};
      return pulled_rules_reached(*compile(build_program(variant))).deferred_polls;
    };
    EXPECT_TRUE(defers("polled < 2 && has_completion(q)")) << signaled;
    EXPECT_FALSE(defers("polled < 1 && has_completion(q)")) << signaled;
    EXPECT_FALSE(defers("has_completion(q) && polled < 1")) << signaled;
  }
}

// Only the poll of the first queue turns the arm to the second, where the error is.
TEST(PulledRules, APollThatTurnsItsArmToAnotherQueueIsAStep) {
  const Program program = build_program(Variant{{{"a.ring", R"(
      fabric { loss = 1; }
      host a { } host b { mem x[2]: bool; } qp q[i in 2]: a <-> b { reliable = i == 0; }
      service writer on a {
        var turn: mod 2;
        write(q[0], b.x[0], true); write(q[1], b.x[1], true);
        loop { choose { when (has_completion(q[turn])) { assert(poll(q[turn]) == OK); turn += 1; } } }
      })"}},
                                                {}});
  const Comparison result = compare_pulled_steps(program, 10'000);
  EXPECT_EQ(result.disagreement, "");
  EXPECT_TRUE(result.judged && !result.safe);
}

TEST(PulledRules, APostThatLendsABufferedWordHidesNoHang) {
  const Program program = build_program(Variant{{{"a.ring", R"(
      fabric { ownership = true; }
      host a { mem y: bool; } host b { mem x: bool; } qp q: a <-> b;
      process reader on a { read(q, b.x, a.y); }
      process storer on a { a.y = true; }
      process waiter on b { recv(q); })"}},
                                                {}});
  const Comparison result = compare_pulled_steps(program, 10'000);
  EXPECT_EQ(result.disagreement, "");
  EXPECT_TRUE(result.judged && !result.safe);
}

}  // namespace
}  // namespace ringcheck
