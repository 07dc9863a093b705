#include "cycles/starvation.h"

#include "base/memory_limit.h"
#include "language/signals.h"
#include "merge/fair_goals.h"
#include "reference/trace/numbering.h"

namespace ringcheck::cycles {
namespace {

class Finder {
 public:
  Finder(const Program& program, Reductions reductions, const Limits& limits)
      : program_(program), asked_(reductions), limits_(limits), open_(fair_goals(program)) {
    found_.outcome.reached.resize(program.points.count);
  }

  Starvation run(bool has_no_hang) {
    if (has_no_hang && !has_clock(program_) &&
        Plan(program_, for_moves(asked_)).reductions.applies(Reduction::kPulledSteps) &&
        !search_each_goal(Starvation::kMoves))
      return found_;
    if (!open_.empty() && has_native_duties(program_) && !search_each_goal(Starvation::kDuties))
      return found_;
    if (!open_.empty()) return {search_cycles(program_, asked_, limits_.max_states), Starvation::kReference};
    found_.outcome.saw_all = true;
    return found_;
  }

 private:
  // Takes those that do not starve out of `open_`. False if that ends the search.
  bool search_each_goal(Starvation::By by) {
    found_.by = by;
    const Reductions reductions = by == Starvation::kMoves ? for_moves(asked_) : for_duties(asked_);
    const compiler::NativeModel model(program_, {reductions}, {});
    if (model.initial_violation()) open_.clear();  // No run goes on.
    for (const uint32_t goal : std::vector(open_)) {
      const auto fresh_steps = by == Starvation::kMoves ? steps_with_moves : steps_with_duties;
      std::unique_ptr<Steps> steps = fresh_steps(model);
      Limits limits = counting_on();
      Searched searched = search(*steps, goal, limits);
      if (searched.has_large_region) {
        steps = fresh_steps(model);
        release_spare_memory();
        limits.by_depth = true;
        searched = search(*steps, goal, limits);
      }
      found_.outcome.states += searched.states;
      switch (searched.end) {
        case Searched::kNoCycle:
          std::erase(open_, goal);
          for (uint32_t point = 0; const uint8_t is_reached : steps->coverage()) {
            if (is_reached != 0) found_.outcome.reached[point] = true;
            ++point;
          }
          break;
        case Searched::kCycle:
          if (by == Starvation::kDuties && ends_with(reductions, *steps, searched)) return false;
          break;
        case Searched::kTooNarrow:
          asked_.widths = {};
          return search_each_goal(by);
        case Searched::kNoRoom:
        case Searched::kStateLimit:
          found_.lacks_room = searched.end == Searched::kNoRoom;
          return false;
      }
    }
    return true;
  }

  Limits counting_on() const {
    Limits limits = limits_;
    if (limits_.progress)
      limits.progress = [this](uint64_t states) { limits_.progress(found_.outcome.states + states); };
    return limits;
  }

  // False if the cycle is not fair in literal steps.
  bool ends_with(Reductions reductions, Steps& steps, const Searched& searched) {
    release_spare_memory();
    std::vector<StepId> path;
    try {
      path = path_to(steps, searched.start, counting_on());
    } catch (const std::bad_alloc&) {
      return found_.lacks_room = found_.lacks_path = true;
    }
    std::optional<Trace> trace = search_cycles_along(program_, reductions, path, searched.cycle);
    if (trace && why_misnumbered(program_, *trace).empty()) found_.outcome.trace = std::move(trace);
    return found_.outcome.trace.has_value();
  }

  const Program& program_;
  Reductions asked_;
  const Limits& limits_;
  std::vector<uint32_t> open_;  // The goals that may starve.
  Starvation found_;
};

}  // namespace

Starvation find_starvation(const Program& program, Reductions reductions, bool has_no_hang,
                           const Limits& limits) {
  return Finder(program, reductions, limits).run(has_no_hang);
}

}  // namespace ringcheck::cycles
