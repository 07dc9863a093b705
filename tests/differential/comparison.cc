#include "differential/comparison.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <random>
#include <set>
#include <stdexcept>

#include "compiler/compile.h"
#include "compiler/expander/late_hangs.h"
#include "compiler/native_model.h"
#include "compiler/pull/spell_out.h"
#include "differential/pulled.h"
#include "differential/situations.h"
#include "reference/checker/checker.h"
#include "reference/merged/merged.h"
#include "reference/trace/numbering.h"

namespace ringcheck {
namespace {

using Words = std::vector<uint64_t>;

// A thread's eager step can meet a violation before others have had the time to meet theirs.
const Reductions kAllKinds = Reductions().without(Reduction::kEagerSteps);

const compiler::NativeModel& native(const Model& model) {
  return dynamic_cast<const compiler::NativeModel&>(model);
}

std::mt19937 random_for(const Program& program) {
  std::string key = program.variant.files[0].text;
  for (const auto& [name, value] : program.variant.defines) key += value;
  std::seed_seq seed(key.begin(), key.end());
  return std::mt19937(seed);
}

Reductions with_random_switches(const Program& program, Reductions reductions) {
  std::mt19937 random = random_for(program);
  for (const Reduction reduction : kReductions) {
    // Those that others rest on are spared more often.
    if (random() % (reduction == Reduction::kEagerSteps || reduction == Reduction::kPulledSteps ? 8 : 3) ==
        0) {
      reductions = reductions.without(reduction);
    }
  }
  return reductions;
}

template <typename... Arguments>
void expect(bool holds, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!holds) {
    throw std::logic_error(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
}

std::set<std::string_view> kinds_of(const ReferenceResult& result) {
  std::set<std::string_view> kinds;
  for (const Trace& trace : result.traces) {
    kinds.insert(name_of(trace.violation.kind));
  }
  return kinds;
}

// Which bounds wait depends on the steps. The other points do not.
template <typename Flags>
void expect_same_points(const Program& program, const std::vector<bool>& literal, const Flags& other,
                        std::string_view name) {
  std::vector<uint32_t> points = {Points::kDone, Points::kProgress, Points::kAborted, Points::kDrainedTrue,
                                  Points::kNicFailure};
  std::ranges::transform(program.points.statements, std::back_inserter(points), &Points::Statement::point);
  std::ranges::transform(program.points.goals, std::back_inserter(points), &Points::Goal::point);
  std::ranges::transform(program.goals, std::back_inserter(points), &ProgressGoal::point);
  for (uint32_t index = 0; index < program.points.assumptions.size(); ++index) {
    points.insert(points.end(), {program.points.assumed(index, true), program.points.assumed(index, false)});
  }
  for (const uint32_t point : points) {
    expect(literal[point] == (other[point] != 0), "{} steps differ on coverage point {}", name, point);
  }
}

struct TooLarge {};

// A plain search over whole packed states, with the reference checker's rules for depth.
class NativeSearch {
 public:
  NativeSearch(const Model& model, std::unique_ptr<Expander> expander, bool may_be_undecided = false,
               uint64_t most_states = UINT64_MAX)
      : expander_(std::move(expander)), words_(model.state_words()), may_be_undecided_(may_be_undecided) {
    kind = model.initial_violation();
    Words frontier(model.initial_state().begin(), model.initial_state().end());
    parents_[frontier] = {};
    levels.push_back(kind ? 0 : 1);
    first_levels.resize(coverage().size());
    while (!kind && !frontier.empty()) {
      if (parents_.size() > most_states) throw TooLarge();
      frontier = expand(frontier);
      for (size_t point = 0; point < first_levels.size(); ++point)
        first_levels[point] += 1 - coverage()[point];
    }
  }

  std::span<const uint8_t> coverage() const { return expander_->coverage(); }

  std::vector<uint64_t> levels;
  std::vector<uint32_t> first_levels;
  std::optional<ViolationKind> kind;
  std::vector<StepId> path;
  bool is_undecided = false;

 private:
  Words state_at(std::span<const uint64_t> records, size_t index) const {
    const auto state = records.subspan(index * words_, words_);
    return {state.begin(), state.end()};
  }

  Words expand(const Words& frontier) {
    Words next;
    std::optional<std::pair<Finding, Words>> least;
    for (size_t first = 0; first < frontier.size(); first += words_) {
      const Words parent = state_at(frontier, first / words_);
      const auto take = [&](const Expansion& expansion) {
        for (const Finding& finding : expansion.findings) {
          if (!least || (finding.step == 0 && least->first.step != 0)) {
            least = {finding, parent};
          }
        }
        for (size_t index = 0; index < expansion.records.size() / words_; ++index) {
          if (parents_.try_emplace(state_at(expansion.records, index), parent).second) {
            std::ranges::copy(expansion.records.subspan(index * words_, words_), std::back_inserter(next));
          }
        }
      };
      finish_batch(*expander_, expander_->expand(std::span(frontier).subspan(first, words_)), take);
    }
    if (const std::optional<Suspect> suspect = expander_->suspect()) {
      is_undecided = !suspect->stuck;
      expect(suspect->stuck || may_be_undecided_, "a search for progress was undecided");
      if (is_undecided) return {};
      least = {{.kind = ViolationKind::kStuck}, suspect->state};
    }
    if (least ? least->first.step != 0 : !next.empty()) {
      levels.push_back(next.size() / words_);
    }
    if (least) {
      kind = least->first.kind;
      walk_back(least->second, least->first.step);
    }
    return next;
  }

  void walk_back(Words state, StepId failing) {
    if (failing != 0) {
      path.push_back(failing);
    }
    for (; !parents_.at(state).empty(); state = parents_.at(state)) {
      path.push_back(
          std::ranges::min(steps_to(*expander_, parents_.at(state), state), {}, &Origin::step).step);
    }
    std::ranges::reverse(path);
  }

  std::unique_ptr<Expander> expander_;
  size_t words_;
  bool may_be_undecided_;
  std::map<Words, Words> parents_;
};

// A bound that a safe search does not name has changed nothing, so a larger one must give the same levels.
template <typename Flags>
Program with_more_room(const Program& program, const Flags& reached) {
  Program roomier = program;
  roomier.stores += reached[Points::kStoresFull] ? 0 : 1;
  for (uint32_t pair = 0; pair < program.queue_pairs.size(); ++pair) {
    const auto named = [&](Points::Queue queue) { return reached[program.points.full(pair, queue)]; };
    roomier.queue_pairs[pair].depth +=
        named(Points::kSendQueue) || named(Points::kNoticeQueue) || named(Points::kStaleRequests) ? 0 : 1;
    roomier.queue_pairs[pair].unplaced += named(Points::kPlacementQueue) ? 0 : 1;
  }
  // More steps are eager if a shared completion queue cannot overrun, so that must stay as it is.
  for (uint32_t queue = 0; queue < program.completion_queues.size(); ++queue) {
    roomier.completion_queues[queue].size +=
        can_overrun(program, queue) ? 0 : program.completion_queues[queue].ends.size();
  }
  return roomier;
}

// Such a buffer is never named, though its size shows in the counts. compare_pulled() still holds the verdict
// against a larger one.
bool fills_a_private_buffer(Program program, const ReferenceOptions& options) {
  if (std::ranges::none_of(program.threads, &Thread::stores_privately)) return false;
  for (Thread& thread : program.threads) thread.stores_privately = !thread.stores_privately;
  return check_reference(*merged_semantics(program), options).coverage[Points::kStoresFull];
}

template <typename Flags>
void expect_bounds_named(const Program& program, const std::vector<uint64_t>& levels, const Flags& reached,
                         std::string_view name) {
  Program roomier = with_more_room(program, reached);
  const ReferenceOptions options{.max_states = std::reduce(levels.begin(), levels.end())};
  if (fills_a_private_buffer(program, options)) roomier.stores = program.stores;
  expect(check_reference(*merged_semantics(roomier), options).levels == levels,
         "{} steps do not name a bound that matters", name);
}

void compare_native(const Program& program, const Semantics& semantics, const ReferenceResult& merged,
                    const Model& model, std::string_view name, bool names_bounds = false) {
  const NativeSearch small(model, model.small_expander());
  expect(small.levels == merged.levels, "{} native code has the levels {}, not {}", name, small.levels,
         merged.levels);
  expect(small.kind.has_value() == !merged.traces.empty(), "{} native code gives another verdict", name);
  if (small.kind) {
    make_trace(semantics, small.path, *small.kind);
  } else {
    expect_same_points(program, merged.coverage, small.coverage(), name);
    if (names_bounds) {
      expect_bounds_named(program, merged.levels, small.coverage(), name);
    }
  }
}

// Gives the coverage of the search by pulled steps, or nothing if that is undecided.
std::optional<std::vector<uint8_t>> compare_verdicts(const Program& program, const Semantics& semantics,
                                                     const Model& model, bool has_violation,
                                                     size_t small_depth, const std::vector<bool>& coverage) {
  const NativeSearch pulled(model, model.expander(),
                            may_hide_hangs(program, native(model).options.reductions));
  if (pulled.is_undecided) return std::nullopt;
  expect(pulled.kind.has_value() == has_violation, "pulled steps give another verdict");
  if (pulled.kind) {
    // An old value can keep a hang from showing until a load has ended it, and a step that follows at once
    // can leave a quiet state behind. The search must then say so.
    const bool may_be_deeper = pulled.coverage()[Points::kHangMayShowLate] != 0;
    expect(may_be_deeper || pulled.path.size() <= small_depth,
           "pulled steps meet a violation at depth {}, and small ones at {}", pulled.path.size(),
           small_depth);
    if (const size_t least = least_depth_of_late_hang(pulled.coverage(), pulled.first_levels);
        may_be_deeper && pulled.coverage()[Points::kHangMayShowMuchLater] == 0) {
      const ReferenceResult every_step = check_reference(
          *merged_semantics(program, Reductions().without(Reduction::kEagerSteps)), {.max_states = 20'000});
      expect(every_step.traces.empty() || every_step.traces[0].depth() >= std::min(least, pulled.path.size()),
             "a hang shows later than its deliveries allow");
    }
    TraceMaker maker(semantics);
    spell_out(model, pulled.path, *pulled.kind, std::ref(maker));
    maker.finish(*pulled.kind);
  } else {
    expect_same_points(program, coverage, pulled.coverage(), "pulled");
  }
  return std::vector(pulled.coverage().begin(), pulled.coverage().end());
}

void compare_pulled(const Program& program, const Semantics& semantics, const ReferenceResult& merged,
                    const Model& model, uint64_t max_states) {
  compare_futures(model, max_states);
  const std::vector<uint8_t> reached =
      compare_verdicts(program, semantics, model, !merged.traces.empty(),
                       merged.traces.empty() ? 0 : merged.traces[0].depth(), merged.coverage)
          .value();
  if (merged.traces.empty()) {
    const ReferenceResult roomier =
        check_reference(*merged_semantics(with_more_room(program, reached)), {.max_states = max_states});
    expect(roomier.traces.empty(), "pulled steps do not name a bound that matters");
    if (roomier.verdict == ReferenceResult::kSafe) {
      expect_same_points(program, roomier.coverage, reached, "with more room, pulled");
    }
  }
}

// Beside an avoidable `abort` the searches above took every step. A hasty one takes the usual steps, and may
// be undecided.
void compare_hasty(const Program& program, const ReferenceResult& merged, uint64_t max_states,
                   Comparison& comparison) {
  if (!may_hide_hangs(program, kHasty)) return;
  const std::shared_ptr<const Model> model = compile(program, {kHasty});
  const NativeSearch small(*model, model->small_expander(), true);
  const std::unique_ptr<Semantics> semantics = merged_semantics(program, kHasty);
  expect(small.is_undecided || small.kind.has_value() == !merged.traces.empty(),
         "hasty steps give another verdict");
  if (small.kind) make_trace(*semantics, small.path, *small.kind);
  const Compared futures = compare_futures(*model, max_states);
  const auto reached = compare_verdicts(program, *semantics, *model, !merged.traces.empty(),
                                        small.kind ? small.path.size() : SIZE_MAX, merged.coverage);
  const bool is_decided = reached && !small.is_undecided && futures != Compared::kUndecided;
  comparison.haste = is_decided ? Haste::kDecided : Haste::kUndecided;
  comparison.reached = pulled_rules_reached(*model);
  compare_verdicts(program, *merged_semantics(program, kHopeful), *compile(program, {kHopeful}),
                   !merged.traces.empty(), merged.traces.empty() ? 0 : merged.traces[0].depth(),
                   merged.coverage);
  const std::shared_ptr<const Model> proving = compile(program, {careful(for_proof(kHopeful))});
  const NativeSearch proof(*proving, proving->expander(), true);
  expect(proof.is_undecided || proof.kind.has_value() == !merged.traces.empty(),
         "a hopeful proof gives another verdict");
  if (merged.traces.empty() || !Plan(program, for_proof(kHopeful)).reductions.applies(Reduction::kMarks))
    return;
  const std::shared_ptr<const Model> marking = compile(program, {for_proof(kHopeful)});
  const NativeSearch bold(*marking, marking->expander(), true);
  expect(bold.is_undecided || bold.kind, "a hopeful proof with marks misses a violation");
}

// Sure steps leave out only rests, so a bound that held up the way to one is all that they may fail to name.
// With early credits that can be any bound, but no fault, missed receive or stray.
void expect_all_points(const Program& program, std::span<const uint8_t> levels,
                       std::span<const uint8_t> proof, bool places_credits) {
  std::set<uint32_t> spared = {Points::kOverBudget};  // Rests count towards it.
  if (places_credits || program.cpu == Cpu::kArm)
    spared.insert(Points::kStoresFull);  // A write there can push out an old value.
  for (uint32_t point = Points::kHangMayShowLate; point < Points::kAborted; ++point) spared.insert(point);
  for (uint32_t pair = 0; pair < program.queue_pairs.size(); ++pair) {
    spared.insert(program.points.full(pair, Points::kPlacementQueue));
    for (uint32_t queue = 0; places_credits && queue < Points::kEmptyPool; ++queue)
      spared.insert(program.points.full(pair, static_cast<Points::Queue>(queue)));
  }
  for (uint32_t point = 0; point < levels.size(); ++point) {
    expect(spared.contains(point) || levels[point] == proof[point], "sure steps differ on point {}", point);
  }
}

// So such a bound has changed nothing in a safe proof that does not name it. Under `srd` and `ud` it can have
// added steps.
void expect_same_proof_with_more_places(Program program, Reductions reductions, const NativeSearch& levels,
                                        const NativeSearch& proof) {
  if (levels.coverage()[Points::kStoresFull] != proof.coverage()[Points::kStoresFull]) program.stores += 4;
  for (uint32_t pair = 0; pair < program.queue_pairs.size(); ++pair) {
    if (proof.coverage()[program.points.full(pair, Points::kPlacementQueue)] == 0 &&
        !program.queue_pairs[pair].has_pieces())
      program.queue_pairs[pair].unplaced += 4;
  }
  const std::shared_ptr<const Model> model = compile(program, {reductions});
  const NativeSearch roomier(*model, model->expander(), true);
  expect(!roomier.kind && roomier.levels == proof.levels,
         "with more places a proof has the levels {}, not {}", roomier.levels, proof.levels);
}

// A proof may raise a false alarm only where it over-approximates, and gives the coverage of levels.
// Gives whether it has shown `safe`.
bool compare_proof(const Program& program, Reductions reductions, uint64_t max_states,
                   bool only_first = false, uint64_t most_states = UINT64_MAX) {
  Reductions waiving = reductions;
  waiving.waived |= Preserved::kLeastDepth;
  const Plan plan(program, waiving);
  uint32_t own_rows = 0;
  Reductions careful = reductions;
  for (const Reduction reduction : kReductions) {
    if (!plan.reductions.applies(reduction)) continue;
    own_rows |= (kReductions[reduction].preserves & Preserved::kLeastDepth) == 0 ? bit_of(reduction) : 0;
    if (kReductions[reduction].over_approximates) careful = careful.without(reduction);
  }
  if (!has_avoidable_end(program)) own_rows &= ~bit_of(Reduction::kFiniteRuns);
  if (own_rows == 0) return false;
  if (careful != reductions && !only_first) compare_proof(program, careful, max_states);
  const std::shared_ptr<const Model> usual = compile(program, {reductions});
  const std::shared_ptr<const Model> model = compile(program, {waiving});
  const bool keeps_steps = (own_rows & ~bit_of(Reduction::kSubsumedSteps) &
                            ~bit_of(Reduction::kEarlyCredits)) == bit_of(Reduction::kSureSteps);
  const NativeSearch levels(*usual, usual->expander(), true, most_states);
  if (keeps_steps) compare_futures(*model, max_states);
  const NativeSearch proof(*model, model->expander(), true);
  if (levels.is_undecided || proof.is_undecided) return false;
  expect(proof.kind || !levels.kind, "a proof misses a violation");
  expect(!proof.kind || levels.kind || careful != reductions, "a proof raises a false alarm");
  if (proof.kind) return false;
  const std::vector<bool> reached(levels.coverage().begin(), levels.coverage().end());
  expect_same_points(program, reached, proof.coverage(), "a proof's");
  if (keeps_steps)
    expect_all_points(program, levels.coverage(), proof.coverage(), native(*model).pulls.credits.has_value());
  if (std::ranges::equal(levels.coverage(), proof.coverage())) return true;
  const std::shared_ptr<const Model> roomier =
      compile(with_more_room(program, proof.coverage()), {reductions});
  const NativeSearch with_room(*roomier, roomier->expander(), true);
  expect(!with_room.kind, "a proof does not name a bound that matters");
  if (!with_room.is_undecided)
    expect_same_points(program, reached, with_room.coverage(), "with more room, a proof's");
  if (keeps_steps) expect_same_proof_with_more_places(program, waiving, levels, proof);
  return true;
}

struct Expanded {
  std::set<Words> successors;
  std::set<std::pair<bool, ViolationKind>> findings;  // With whether each is of a step.
};

Expanded expand_one(Expander& expander, const Words& state) {
  Expanded all;
  expander.begin_levels(false);
  finish_batch(expander, expander.expand(state), [&](const Expansion& part) {
    for (const Finding& finding : part.findings) all.findings.emplace(finding.step != 0, finding.kind);
    for (auto at = part.records.begin(); at != part.records.end(); at += std::ssize(state))
      all.successors.emplace(at, at + std::ssize(state));
  });
  if (expander.suspect().value_or(Suspect()).stuck) all.findings.emplace(false, ViolationKind::kStuck);
  return all;
}

// The row leaves out only rests and keeps the least depth, so each state has the findings that it has without
// it.
void compare_findings(const Model& model, Reduction row, uint64_t max_states) {
  const Plan& plan = native(model).plan;
  if (!plan.reductions.applies(row) || (row == Reduction::kDueDeliveries && plan.program.streams.empty()) ||
      model.initial_violation())
    return;
  const std::shared_ptr<const Model> other =
      compile(plan.program, {native(model).options.reductions.without(row)});
  const std::unique_ptr<Expander> with = model.expander();
  const std::unique_ptr<Expander> without = other->expander();
  std::vector<Words> states = {{model.initial_state().begin(), model.initial_state().end()}};
  std::set<Words> seen = {states[0]};
  for (size_t index = 0; index < std::min<uint64_t>(states.size(), max_states); ++index) {
    const Expanded all = expand_one(*without, states[index]);
    expect(expand_one(*with, states[index]).findings == all.findings, "{} hides a violation of state {}",
           kReductions[row].name, index);
    std::ranges::copy_if(all.successors, std::back_inserter(states),
                         [&](const Words& next) { return seen.insert(next).second; });
  }
}

void compare_rests(const Model& model, uint64_t max_states) {
  compare_findings(model, Reduction::kDueDeliveries, max_states);
  // With one goal, the futures tell if a race is left wrongly.
  if (native(model).program.goals.size() > 1) compare_findings(model, Reduction::kUnreadRaces, max_states);
}

// Runs one more comparison, and names the switches if it fails.
void compare_switched(const Program& program, Reductions usual, const auto& compare) {
  const Reductions reductions = with_random_switches(program, usual);
  if (reductions == usual) return;
  try {
    compare(reductions);
  } catch (const std::exception& error) {
    std::vector<std::string_view> names;
    for (const Reduction reduction : kReductions) {
      if (reductions.is_off(reduction)) names.push_back(kReductions[reduction].name);
    }
    expect(false, "without {}: {}", fmt::join(names, " and "), error.what());
  }
}

// `usual` is the search of merged steps with every reduction.
void compare_without(const Program& program, Reductions reductions, const ReferenceResult& usual,
                     uint64_t max_states) {
  const std::unique_ptr<Semantics> semantics = merged_semantics(program, reductions);
  const ReferenceResult merged = check_reference(*semantics, {.max_states = max_states});
  if (merged.verdict == ReferenceResult::kIncomplete || merged.undecided_depth) return;
  expect(merged.verdict == usual.verdict, "merged steps give another verdict");
  const std::shared_ptr<const Model> model = compile(program, {reductions});
  compare_native(program, *semantics, merged, *model, "plain");
  compare_futures(*model, max_states);
  compare_verdicts(program, *semantics, *model, !merged.traces.empty(),
                   merged.traces.empty() ? 0 : merged.traces[0].depth(), usual.coverage);
  compare_proof(program, reductions, max_states);
}

void compare_situations(const Program& program, Reductions reductions, const ReferenceOptions& all_kinds) {
  const SituationRecorder literal(literal_semantics(program), program, reductions);
  const SituationRecorder merged(merged_semantics(program, reductions), program, reductions);
  check_reference(literal, all_kinds);
  check_reference(merged, all_kinds);
  expect(literal.situations() == merged.situations(), "merged steps reach {} situations, not {}",
         merged.situations().size(), literal.situations().size());
}

// An eager post can skip the expiry that would have made room for a copy. No such search decides a job.
bool lacks_copies(const Program& program, const ReferenceResult& found) {
  for (uint32_t pair = 0; pair < program.queue_pairs.size(); ++pair) {
    if (program.queue_pairs[pair].copies != 0 &&
        found.coverage.at(program.points.full(pair, Points::kCopies)))
      return true;
  }
  return false;
}

// Neither a merged step nor a key may lose a run that has sequence numbers for one that has none.
void compare_numbered(const Program& program, bool is_safe, ReferenceOptions all_kinds) {
  if (!has_sequence_numbers(program)) return;
  all_kinds.numbered = true;
  const ReferenceResult literal = check_reference(*literal_semantics(program), all_kinds);
  if (!literal.reason.empty()) return;
  expect(check_reference(*merged_semantics(program), {.numbered = true}).verdict == literal.verdict,
         "with sequence numbers, merged steps give another verdict");
  all_kinds.max_states = UINT64_MAX;
  compare_situations(program, is_safe ? Reductions() : kAllKinds, all_kinds);
}

void compare_all(const Program& program, uint64_t max_states, bool optimise, Comparison& comparison) {
  const ReferenceOptions all_kinds{.max_states = max_states, .all_kinds = true};
  const ReferenceResult literal = check_reference(*literal_semantics(program), all_kinds);
  const std::unique_ptr<Semantics> semantics = merged_semantics(program);
  const ReferenceResult merged = check_reference(*semantics, {.max_states = max_states});
  comparison = {
      {}, literal.reason.empty(), merged.verdict == ReferenceResult::kSafe, literal.states, merged.states};
  const bool is_cut = lacks_copies(program, comparison.safe ? merged : literal);
  comparison.judged &= !is_cut;
  expect(!comparison.safe || is_cut || literal.traces.empty(), "merged steps miss {}", kinds_of(literal));
  if (comparison.judged) {
    expect(merged.verdict == literal.verdict, "merged steps give another verdict");
    const ReferenceResult kept = check_reference(*merged_semantics(program, kAllKinds), all_kinds);
    expect(kinds_of(kept) == kinds_of(literal), "merged steps reach {}, not {}", kinds_of(kept),
           kinds_of(literal));
    expect_same_points(program, literal.coverage, kept.coverage, "partly merged");
    compare_situations(program, comparison.safe ? Reductions() : kAllKinds, all_kinds);
    compare_numbered(program, comparison.safe, all_kinds);
    if (comparison.safe) {
      expect_same_points(program, literal.coverage, merged.coverage, "merged");
      expect_bounds_named(program, merged.levels, merged.coverage, "merged");
    }
  }
  // Native code may decide a search for progress that the reference gave up at `max_states`.
  if (merged.verdict == ReferenceResult::kIncomplete || merged.undecided_depth) {
    return;
  }
  const std::shared_ptr<const Model> model = compile(program);
  if (optimise) {
    compare_native(program, *semantics, merged, *model, "unoptimised");
    model->optimise();
  }
  compare_native(program, *semantics, merged, *model, optimise ? "optimised" : "plain", true);
  compare_pulled(program, *semantics, merged, *model, max_states);
  comparison.reached = pulled_rules_reached(*model);
  compare_rests(*model, max_states);
  compare_hasty(program, merged, max_states, comparison);
  compare_proof(program, kHasty, max_states);
  compare_switched(program, {}, [&](Reductions some) { compare_without(program, some, merged, max_states); });
}

// Until a queue outgrows its width, the search is the same.
void compare_narrow(const Program& program, const Model& wide, Reductions reductions, bool is_hasty) {
  std::mt19937 random = random_for(program);
  if (random() % 3 != 0) return;
  for (uint16_t& entries : reductions.widths.entries) entries = random() % 5;
  const std::shared_ptr<const Model> model = compile(program, {reductions});
  const NativeSearch whole(wide, wide.expander(), is_hasty);
  const NativeSearch narrow(*model, model->expander(), is_hasty);
  if (narrow.coverage()[Points::kTooNarrow] != 0) return;
  // The limit of a short search for a way out, and so whether it casts doubt, goes by the hash of packed
  // bits.
  const auto sure_points = [](const NativeSearch& search) {
    std::vector<uint8_t> points(search.coverage().begin(), search.coverage().end());
    for (uint32_t point = Points::kHangMayShowLate; point < Points::kAborted; ++point) points.at(point) = 0;
    points.at(Points::kOverBudget) = 0;  // And the budget by their number.
    return points;
  };
  expect(narrow.levels == whole.levels && narrow.kind.has_value() == whole.kind.has_value() &&
             sure_points(narrow) == sure_points(whole),
         "narrow queues change the search");
}

Comparison compare_with_small_steps(const Program& program, Reductions reductions, uint64_t max_states) {
  const bool is_hasty = may_hide_hangs(program, reductions);
  const std::shared_ptr<const Model> model = compile(program, {reductions});
  const Compared futures = compare_futures(*model, max_states);
  if (futures == Compared::kUndecided && is_hasty) return {.haste = Haste::kUndecided};
  if (futures != Compared::kAll) return {};
  compare_rests(*model, max_states);
  const NativeSearch small(*model, model->small_expander(), is_hasty);
  if (small.is_undecided) return {.haste = Haste::kUndecided};
  const auto reached =
      compare_verdicts(program, *merged_semantics(program, reductions), *model, small.kind.has_value(),
                       small.path.size(), {small.coverage().begin(), small.coverage().end()});
  compare_proof(program, reductions, max_states);
  compare_narrow(program, *model, reductions, is_hasty);
  return {.judged = true,
          .safe = !small.kind,
          .merged_states = std::reduce(small.levels.begin(), small.levels.end()),
          .reached = pulled_rules_reached(*model),
          .haste = !is_hasty ? Haste::kNone
                   : reached ? Haste::kDecided
                             : Haste::kUndecided};
}

}  // namespace

Comparison compare_first_proof(const Program& program, uint64_t max_states, uint64_t most_states) {
  try {
    Reductions partly = kHasty;
    partly.unmarked = random_for(program)();
    compare_proof(program, partly, max_states, true, most_states);
    return {.judged = true, .safe = compare_proof(program, kHasty, max_states, true, most_states)};
  } catch (const TooLarge&) {
    return {};
  } catch (const std::exception& error) {
    return {.disagreement = error.what()};
  }
}

Comparison compare_pulled_steps(const Program& program, uint64_t max_states) {
  Comparison comparison;
  try {
    comparison = compare_with_small_steps(program, kHasty, max_states);
    compare_switched(program, kHasty, [&](Reductions some) {
      if (!comparison.judged || !Plan(program, some).reductions.applies(Reduction::kPulledSteps)) return;
      const Comparison other = compare_with_small_steps(program, some, max_states);
      expect(!other.judged || other.safe == comparison.safe, "small steps give another verdict");
    });
  } catch (const std::exception& error) {
    comparison.disagreement = error.what();
  }
  return comparison;
}

Comparison compare_engines(const Program& program, uint64_t max_states, bool optimise) {
  Comparison comparison;
  try {
    compare_all(program, max_states, optimise, comparison);
  } catch (const std::exception& error) {
    comparison.disagreement = error.what();
  }
  return comparison;
}

}  // namespace ringcheck
