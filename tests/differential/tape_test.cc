// A puller that plays what it has recorded must give what one that records nothing gives.
#include <gtest/gtest.h>

#include <set>

#include "compiler/native_model.h"
#include "compiler/pull/puller.h"
#include "language/frontend.h"
#include "random/event_loops.h"
#include "random/generator.h"
#include "random/mutants.h"

namespace ringcheck::compiler {
namespace {

using Words = std::vector<uint64_t>;

class Side {
 public:
  Side(const NativeModel& model, bool keeps_paths)
      : stepper_(model.table, model.state_words(), model.program.points.count),
        puller_(model.pulls, stepper_, keeps_paths) {
    stepper_.kernel = &model.kernel();
  }

  // All that comes of the state, in a row.
  Words expand(const Words& state) {
    Words all = {static_cast<uint64_t>(puller_.expand(state.data())), stepper_.work()};
    all.insert(all.end(), puller_.plain_actions().begin(), puller_.plain_actions().end());
    all.insert(all.end(), stepper_.coverage().begin(), stepper_.coverage().end());
    for (const Runs* runs : {&puller_.steps(), &puller_.rests()}) {
      all.push_back(runs->size());
      for (size_t run = 0; run < runs->size(); ++run) {
        all.push_back(runs->status(run));
        all.insert(all.end(), runs->state(run),
                   runs->state(run) + (runs->status(run) == kTaken ? state.size() : 0));
      }
    }
    return all;
  }

 private:
  Stepper stepper_;
  Puller puller_;
};

// Gives how many states it has compared.
size_t compare_on(const Variant& variant, size_t most_states) {
  const std::shared_ptr<const Model> model = compile(build_program(variant));
  const auto& native = dynamic_cast<const NativeModel&>(*model);
  Side playing(native, false);
  Side plain(native, true);
  const std::unique_ptr<Expander> expander = model->expander();
  std::vector<Words> states = {{model->initial_state().begin(), model->initial_state().end()}};
  std::set<Words> seen(states.begin(), states.end());
  size_t compared = 0;
  for (; !model->initial_violation() && compared < std::min(states.size(), most_states); ++compared) {
    Words record = states[compared];
    if (playing.expand(record) != plain.expand(record)) {
      ADD_FAILURE() << "state " << compared << " of\n" << variant.files[0].text;
      break;
    }
    finish_batch(*expander, expander->take_steps(record), [&](const Expansion& part) {
      for (auto at = part.records.begin(); at != part.records.end(); at += std::ssize(record)) {
        if (const auto [state, is_new] = seen.emplace(at, at + std::ssize(record)); is_new) {
          states.push_back(*state);
        }
      }
    });
  }
  return compared;
}

TEST(Tape, PlaysWhatThePullerWouldDoOnRandomVariants) {
  size_t compared = 0;
  for (uint64_t seed = 0; seed < 8; ++seed) {
    for (const auto generate : {random_variant, random_pending, random_event_loop, random_timed}) {
      compared += compare_on({{{"random.ring", generate(seed)}}, {}}, 2'000);
    }
  }
  EXPECT_GT(compared, 4'000);
}

// States differ only in whether the fourth and fifth writes go to the word of the first three.
TEST(Tape, TellsApartTheLaterEventsOnAWord) {
  const Variant variant{{{"a.ring", R"(
      fabric { }
      host a { } host b { mem x[2]: 0..5; } qp q: a <-> b { depth = 8; unplaced = 8; signaled = false; }
      process writer on a {
        write(q, b.x[0], 1); write(q, b.x[0], 2); write(q, b.x[0], 3);
        for (n in 4..5) { var slot: 0..1 = any(0, 1); write(q, b.x[slot], n); }
      }
      process reader on b { var seen: 0..5 = x[0]; x[0] = 0; assert(x[1] + seen != 11); x[0] = x[1]; })"}},
                        {}};
  EXPECT_GT(compare_on(variant, 2'000), 15);
}

TEST(Tape, PlaysWhatThePullerWouldDoOnProtocols) {
  size_t compared = 0;
  for (uint64_t seed = 0; seed < 12; ++seed) {
    compared += compare_on(mutant_of_protocol(seed), 10'000);
  }
  const auto wide = [](const char* name, std::map<std::string, std::string> defines) {
    return load_variant(RINGCHECK_SOURCE_DIR "/bench/wide-night/" + std::string(name), std::move(defines));
  };
  compared +=
      compare_on(wide("credit-ring.ring", {{"SLOTS", "6"}, {"WINDOW", "6"}, {"MESSAGES", "9"}}), 10'000);
  compared +=
      compare_on(wide("cursor-rewind.ring", {{"SLOTS", "6"}, {"WINDOW", "6"}, {"MESSAGES", "9"}}), 10'000);
  compared += compare_on(wide("standby-replay.ring", {{"BUG", "NO_CLOSE"}, {"MESSAGES", "6"}}), 10'000);
  EXPECT_GT(compared, 20'000);
}

}  // namespace
}  // namespace ringcheck::compiler
