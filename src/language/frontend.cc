#include "language/frontend.h"

#include <algorithm>

#include "base/error.h"
#include "language/excluded.h"
#include "language/length/length.h"
#include "language/length/mark_sequences.h"
#include "language/limits.h"
#include "language/lowering/lowering.h"
#include "language/passes/passes.h"
#include "language/syntax/diagnostics.h"
#include "language/syntax/imports.h"

namespace ringcheck {
namespace language {
namespace {

Program lowered(const Variant& variant, bool keeps_values_apart,
                const std::optional<Narrowing>& narrowing = {}) {
  Program program{.variant = variant, .old = old_rules_of(variant.fabric)};
  try {
    std::vector<Declaration> declarations = gather_declarations(program.variant);
    if (is_near_wrap(variant)) open_sizes(declarations);
    ProgramBuilder builder(program);
    builder.keeps_values_apart = keeps_values_apart;
    builder.narrowing = narrowing;
    lower_declarations(builder, declarations);
    if (narrowing) narrowing->finish(program);
    if (!builder.length.name.empty()) {
      program.sequences = {{.least_length = builder.length.least()}};
    }
    if (program.old.infers_intent) {
      const Program duties = settled_for_duties(program);
      add_clock(builder, duties);
      number_points(program, builder.marks);
      infer_old_duties(program, duties);
    } else {
      if (!program.timers.empty()) {
        Program settled = program;
        settle_constants(settled);
        add_clock(builder, settled);
      }
      number_points(program, builder.marks);
      find_duties(builder, declarations);
      find_fair_goals(program, builder.length.name);
      settle_constants(program);
    }
    if (program.old.signals_fence_as_written) drop_needless_waits(program);
    find_outrun_doorbells(program);
    buffer_receives(program);
    if (program.old.verbs_pass_stores) {
      keep_closes_behind_receives(program);
    }
  } catch (const BrokenRequirement& error) {
    throw Excluded(render(program.variant, error));
  } catch (const SourceError& error) {
    throw InputError(render(program.variant, error));
  }
  for (Thread& thread : program.threads) simplify_flow(program, thread);
  for (Thread& thread : program.threads) keep_receives_behind_stores(program, thread);
  return program;
}

Program analysed(const Variant& variant) {
  if (variant.files.empty()) {
    throw InputError("the variant has no files");
  }
  for (const Variant::File& file : variant.files) {
    if (std::ssize(file.name) > limits::kStringBytes) {
      throw InputError(
          fmt::format("a file's name is longer than the limit of {} bytes", limits::kStringBytes));
    }
  }
  std::optional<Narrowing> narrowing;
  if (const std::optional<int64_t> least = wrap_number_of(variant, kModulusDefine))
    narrowing.emplace(wide_counters(variant), *least);
  Program program = lowered(variant, false, narrowing);
  find_computed_mods(program);
  find_hand_wraps(program);
  // The fabric block may come after the threads, so only now is the CPU known.
  const bool has_late_loads = program.cpu == Cpu::kArm && !program.old.stores_follow_loads;
  if (has_late_loads) {
    std::vector<Points::Mod> mods = std::move(program.points.mods);
    program = lowered(variant, true, narrowing);
    program.points.mods = std::move(mods);
  }
  start_near_wraps(program);
  place_remainders(program);
  find_avoidable_ends(program);
  ask_for_each_duty(program);
  find_strays(program);
  if (has_late_loads) {
    let_stores_pass_loads(program);
    let_tests_pass_loads(program);
    if (!program.old.loads_have_no_dates) {
      date_loads(program);
    }
  }
  if (!program.old.verbs_pass_stores) {
    keep_verbs_behind_stores(program);
  }
  add_leaves(program);
  return program;
}

}  // namespace

Program build_loose_program(const Variant& variant) {
  Program program = analysed(variant);
  set_picks_apart(program);
  add_ends_for_crashes(program);
  find_left_timers(program);
  return program;
}

}  // namespace language

WideCounters wide_counters(const Variant& variant) {
  const Program program = language::lowered(variant, false);
  return language::CounterFlow(program).found();
}

Program build_program(const Variant& variant) {
  Program program = language::analysed(variant);
  // The second round sees only the code that the first found reachable.
  for (int round = 0; round < 2; ++round) {
    language::infer_ranges(program);
    language::tighten(program);
  }
  for (Thread& thread : program.threads) {
    language::drop_needless_counters(thread);
    language::simplify_flow(program, thread);
  }
  language::find_private_stores(program);
  language::set_picks_apart(program);
  language::add_ends_for_crashes(program);
  language::find_left_timers(program);
  try {
    language::check_exemptions(program);
    if (has_any_length(program)) {
      language::mark_sequences(program);
    }
  } catch (const language::SourceError& error) {
    throw InputError(language::render(program.variant, error));
  }
  return program;
}

void require_goal(const Program& program) {
  const auto owes_no_work = [](const Thread& thread) { return thread.is_service || thread.is_clock; };
  const auto is_lifted = [&](uint32_t exemption) {
    return exemption != kNone && program.exprs[program.exemptions[exemption].holds].range.low > 0;
  };
  const auto owes_no_message = [&](const Stream& stream) {
    return stream.messages == 0 || is_lifted(stream.exemption);
  };
  const auto is_statement = [&](const ProgressGoal& goal) {
    return goal.stream == kNone && !goal.is_end && !is_lifted(goal.exemption);
  };
  const bool has_goal =
      program.old.infers_intent ? program.has_progress : std::ranges::any_of(program.goals, is_statement);
  if (!has_goal && std::ranges::all_of(program.threads, owes_no_work) &&
      std::ranges::all_of(program.streams, owes_no_message)) {
    const Location where = program.threads.empty() ? Location{0, 1, 1} : program.threads[0].code[0].where;
    throw InputError(language::render(
        program.variant,
        {where,
         "nothing in this variant has to happen, so no hang could be found; add 'progress;' where a service "
         "has done a piece of its work, or a process that must end, or a stream with messages"}));
  }
}

}  // namespace ringcheck
