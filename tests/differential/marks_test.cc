#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "compiler/marks/scouting.h"
#include "compiler/native_model.h"
#include "differential/comparison.h"
#include "language/frontend.h"
#include "random/races.h"

namespace ringcheck {
namespace {

// 0 after an alarm, or past 100,000.
size_t states_of_proof(const Program& program, Reductions reductions) {
  const std::shared_ptr<const Model> model = compile(program, {for_proof(reductions)});
  const std::unique_ptr<Expander> expander = model->expander();
  std::vector<std::vector<uint64_t>> open = {{model->initial_state().begin(), model->initial_state().end()}};
  std::set<std::vector<uint64_t>> seen = {open[0]};
  bool has_alarm = false;
  while (!open.empty() && !has_alarm) {
    const std::vector<uint64_t> state = std::move(open.back());
    open.pop_back();
    finish_batch(*expander, expander->expand(state), [&](const Expansion& part) {
      has_alarm = has_alarm || !part.findings.empty() || seen.size() > 100'000;
      for (auto at = part.records.begin(); at != part.records.end(); at += std::ssize(state)) {
        if (const auto [next, is_new] = seen.emplace(at, at + std::ssize(state)); is_new)
          open.push_back(*next);
      }
    });
  }
  return has_alarm ? 0 : seen.size();
}

size_t states_of_ring_proof(const std::string& text, int slots, Reductions reductions) {
  return states_of_proof(build_program({{{"a.ring", text}}, {{"SLOTS", std::to_string(slots)}}}), reductions);
}

std::string ring_with(const char* publish, const char* wait, const char* credit) {
  return fmt::format(R"(
      param SLOTS = 2;
      fabric {{ depth = 64; unplaced = 64; stores = 32; signaled = false; frees = ack; }}
      host tx {{ mem head: 0..40; }}
      host rx {{ mem slot[SLOTS]: 0..40; mem tail: 0..40; mem full[SLOTS]: bool; mem stop: bool; }}
      qp q: tx <-> rx {{ }} stream s: 40;
      process producer on tx {{
        for (sent in 0..39) {{
          await (sent - head < SLOTS); write(q, rx.slot[sent % SLOTS], sent + 1); {}
        }}
        await (head == 40); write(q, rx.stop, true);
      }}
      process consumer on rx {{
        for (taken in 0..39) {{ {} deliver(s, slot[taken % SLOTS]); {} write(q, tx.head, taken + 1); }}
      }})",
                     publish, wait, credit);
}

TEST(Marks, ARingsStatesDoNotGrowWithItsSlots) {
  const char* by_tail = "write(q, rx.tail, sent + 1);";
  for (const std::string& text :
       {ring_with(by_tail, "await (tail > taken);", ""),
        ring_with(by_tail, "choose { when (tail != taken) { } when (stop) { return; } }", ""),
        ring_with("send(q, 0);", "recv(q);", ""),
        ring_with("send(q, 0);", "await (has_notice(q)); recv(q);", ""),
        ring_with("write(q, rx.full[sent % SLOTS], true);", "await (full[taken % SLOTS]);",
                  "full[taken % SLOTS] = false; mfence;")}) {
    const size_t states = states_of_ring_proof(text, 16, {});
    EXPECT_GT(states, 0U) << text;
    EXPECT_LT(2 * states, states_of_ring_proof(text, 16, careful({}))) << text;
  }
}

TEST(Marks, AStateForgetsWhatAReplayWrote) {
  const std::string text = R"(
      param SLOTS = 2;
      fabric { link_failures = 1; cpu = arm; depth = 4; unplaced = 64; stores = 32; signaled = false; frees = ack; }
      host tx { mem head: 0..40; }
      host rx { mem slot[SLOTS]: 0..40; mem lap[SLOTS]: bool; }
      qp link[i in 2]: tx <-> rx { path = i; }
      qp back: tx <-> rx { path = 2; reliable = true; }
      qp control: tx <-> rx { path = 2; reliable = true; }
      stream s: 40;
      process producer on tx {
        var active: 0..1;
        for (sent in 0..39) {
          await (sent - head < SLOTS);
          loop {
            write(link[active], rx.slot[sent % SLOTS], sent + 1);
            write(link[active], rx.lap[sent % SLOTS], sent / SLOTS % 2 == 0, signaled = true);
            if (poll(link[active]) == OK) { break; }
            send(control, 0); recv(control); active = 1;
          }
        }
      }
      service manager on rx { recv(control); close(link[0]); settle(link[0]); close(link[0]); send(control, lap[0]); }
      process consumer on rx {
        for (taken in 0..39) {
          await (lap[taken % SLOTS] == (taken / SLOTS % 2 == 0)); load_fence;
          deliver(s, slot[taken % SLOTS]); write(back, tx.head, taken + 1);
        }
      })";
  const size_t states = states_of_ring_proof(text, 16, {});
  EXPECT_GT(states, 0U);
  EXPECT_LE(states, states_of_ring_proof(text, 4, {}));
}

// Its reader can go on at once only after it has lagged by a window, which uniform choices seldom let it.
TEST(Marks, NoSizeOfAPipelinedRingLosesThemByLuck) {
  for (const int slots : {60, 64}) {
    const Program program = build_program(load_variant(RINGCHECK_SOURCE_DIR "/bench/failover-ring.ring",
                                                       {{"SLOTS", std::to_string(slots)},
                                                        {"MESSAGES", std::to_string(2 * slots + 1)},
                                                        {"DEPTH", "8"},
                                                        {"fabric.unplaced", "162"}}));
    EXPECT_GT(states_of_proof(program, {}), 0U) << slots;
  }
}

// A worker takes the choice from the job's plan.
TEST(Marks, AChoiceThatIsHandedInIsCutDownToWhatIsSound) {
  const Program program = build_program({{{"a.ring", R"(
      fabric { } host h { mem x: 0..1; mem y: 0..1 device; }
      service reader on h { await (x == 1); await (y == 1); }
      process writer on h { x = 1; })"}}});
  const compiler::NativeModel model(program, {for_proof({})}, {});
  const std::vector<uint8_t> all(program.arrays.size(), 1);
  const compiler::Trust cut = compiler::Trust{{all}, all, all}.within(model);
  EXPECT_EQ(cut.loads.at(0), (std::vector<uint8_t>{1, 0}));
  EXPECT_EQ(cut.early.at(1), 0);
  EXPECT_EQ((compiler::Trust{{all, all}, all, all}.within(model).loads.at(0)), (std::vector<uint8_t>{0, 0}));
}

TEST(Marks, ProofsMeetTheWritesThatAFreshConnectionPasses) {
  for (int seed = 0; seed < 20; ++seed) {
    EXPECT_EQ(compare_first_proof(build_program(random_reconnections(seed)), 5'000).disagreement, "") << seed;
  }
}

TEST(Marks, ARingThatSettlesBeforeItReconnectsKeepsItsEarlyWrites) {
  const Program program = build_program(load_variant(
      RINGCHECK_SOURCE_DIR "/bench/coupled-night/failback-arm.ring", {{"SLOTS", "4"}, {"MESSAGES", "8"}}));
  const compiler::NativeModel model(program, {for_proof({})}, {});
  const auto tail = std::ranges::find(program.arrays, "tail", &Array::name) - program.arrays.begin();
  EXPECT_EQ(compiler::scout_marks(model).trust.early.at(tail), 1);
}

TEST(Marks, ProofsMeetEveryOutcomeOfARace) {
  int proved = 0;
  for (int seed = 1; seed <= 60; ++seed) {
    const Comparison comparison = compare_first_proof(build_program(random_races(seed)), 5'000);
    EXPECT_EQ(comparison.disagreement, "") << seed;
    proved += comparison.safe ? 1 : 0;
  }
  EXPECT_GE(proved, 45);
}

}  // namespace
}  // namespace ringcheck
