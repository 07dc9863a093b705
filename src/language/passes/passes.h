// The passes from lowered declarations to a finished Program, in the order in which build_program() runs
// them.
#pragma once

#include <vector>

#include "language/lowering/program_builder.h"

namespace ringcheck::language {

// Fills Program::points, and turns each mark into its point. It leaves out the statements that only the
// parameters' values make unreachable.
void number_points(Program& program, const std::vector<Mark>& marks);

// Decides the branches, picks and indexes that constants decide, by whatever way they come there. The flow
// must not be simplified yet.
void settle_constants(Program& program);

// For OldRules::infers_intent: the same for a copy, by which to decide what each thread owes. There, a `var`
// is state. `program` must not be settled yet.
Program settled_for_duties(Program program);

// By pc: constants do not switch it off. What follows a wait is on. See waits.h.
std::vector<bool> switched_on(const Program& program, const Thread& thread);

// Adds the threads that find a timer which is held back for ever. The points must not be numbered yet.
// `settled` is a copy of the program that tells which timers are awaited.
void add_clock(ProgramBuilder& builder, const Program& settled);

// Fills Program::goals, gives each a point, and applies each `exempt`. Throws SourceError.
void find_duties(ProgramBuilder& builder, const std::vector<Declaration>& declarations);

// Refuses an `exempt` whose condition can fail. The ranges must be tight. Throws SourceError.
void check_exemptions(const Program& program);

// For OldRules::infers_intent, in place of find_duties(). It also settles the constants.
void infer_old_duties(Program& program, const Program& duties);

// Marks those that are fair. `length` names the parameter that is `any`, if one is. Throws SourceError.
void find_fair_goals(Program& program, std::string_view length);

// Takes the branches on constants, threads jumps, and removes what cannot be reached.
void simplify_flow(const Program& program, Thread& thread);

// Sets Points::Mod::is_computed. The flow must be simplified.
void find_computed_mods(Program& program);

// Of kWrapDefine or kModulusDefine, if it is given. Throws InputError.
std::optional<int64_t> wrap_number_of(const Variant& variant, std::string_view define);

// Heeds kWrapDefine. The flow must be simplified. Throws InputError.
void start_near_wraps(Program& program);
void start_near_old_wraps(Program& program, int64_t wrap);

// Sets Points::Remainder::statement. The flow must be simplified.
void place_remainders(Program& program);

// Sets Points::Mod::lowered_at. The flow must be simplified.
void find_hand_wraps(Program& program);

// Sets Instruction::is_avoidable. The flow must be simplified.
void find_avoidable_ends(Program& program);

// Beside an avoidable end, gives a goal to each process and stream that has none.
void ask_for_each_duty(Program& program);

// For fabric 6: puts a kLeave ahead of each end of a service that could hide a hang of its goal.
void add_leaves(Program& program);

// For `cpu = arm`: adds the ways in which a store passes earlier loads. Values must be apart. The flow must
// be simplified, and stays so.
void let_stores_pass_loads(Program& program);

// Lowers, and runs all of the above. The result means what build_program()'s does, and owes nothing to range
// analysis, so tests use it as the judge of the passes below. Throws InputError.
Program build_loose_program(const Variant& variant);

// Narrows each variable's type to the values that it can be given. The flow must be simplified.
// Unless it `follows_posts`, a notice or a completion's id can have any value.
void infer_ranges(Program& program, bool follows_posts = true);

// Rebuilds the expressions with their ranges, folding what those decide, and drops the checks, results and
// variables that are not needed.
void tighten(Program& program);

// Drops the ids that a pick's index cannot select, and renumbers the rest. It is part of tighten().
void narrow_picks(Program& program, Thread& thread);

// The same instructions at the same places, each with only the ids that its index can select,
// whatever is posted.
Program with_narrow_picks(Program program);

// Turns the counters of the loops that take a step in every round into jumps. The flow must be simplified.
void drop_needless_counters(Thread& thread);

// For OldRules::signals_fence_as_written: turns the waits of which no other thread can tell into jumps.
void drop_needless_waits(Program& program);

// Beside a clock: copies the code from an `any` to its assumptions, and sets Instruction::follows_pick there.
// It must follow the passes that drop or move code.
void set_picks_apart(Program& program);

// Sets DeclaredTimer::holders and Instruction::left_timers. The code must be final.
void find_left_timers(Program& program);

// Turns `post_recv` into a store, where QueuePair::late_receives asks for that.
void buffer_receives(Program& program);

// Makes each other `post_recv` wait for the buffered stores that it could pass, which no real one does. That
// leaves out some real runs, so it sets SharedQueue::waits_for_stores. The flow must be simplified, and stays
// so.
void keep_receives_behind_stores(Program& program, Thread& thread);

// For `cpu = arm`. It must follow let_stores_pass_loads(), which needs the code in the order of its text.
void let_tests_pass_loads(Program& program);

// Makes a `close` wait for the stores before it, and fills Thread::buffered_calls.
// It must follow the passes that move stores.
void keep_verbs_behind_stores(Program& program);
// All that OldRules::verbs_pass_stores has of that. It follows buffer_receives().
void keep_closes_behind_receives(Program& program);

// Fills Program::doorbells. It must come before buffer_receives().
void find_outrun_doorbells(Program& program);

// For `cpu = arm`: sets Thread::dates and their uses. It must follow the passes that copy code.
void date_loads(Program& program);
// By pc: it is a test, and the index of its end would have a date.
std::vector<bool> find_dependent_tests(const Program& program, const Thread& thread);

// Sets QueuePair::strays.
void find_strays(Program& program);

// By thread and pc: it writes a word that something else can touch.
std::vector<std::vector<bool>> find_shared_writes(const Program& program);

// Sets Thread::stores_privately.
void find_private_stores(Program& program);

// Gives a kEnd to each endless thread that a crash can end or start. No code leads there, so it comes last.
// A `recover` block also gets a first step that does nothing, so that a crash itself runs none of its code.
void add_ends_for_crashes(Program& program);

}  // namespace ringcheck::language
