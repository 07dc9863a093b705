#include "job/errands.h"

#include <algorithm>
#include <array>
#include <tuple>

#include "base/error.h"
#include "base/interruption.h"
#include "base/memory_limit.h"
#include "base/wire.h"
#include "compiler/profile/counted_levels.h"
#include "job/filling_runs.h"
#include "job/length/points.h"
#include "job/numbered_search.h"
#include "job/shared_reply.h"
#include "job/sizes/survey.h"
#include "job/threads.h"
#include "language/frontend.h"
#include "merge/dead/recent_prospects.h"
#include "merge/parts.h"
#include "report/weakenings.h"

namespace ringcheck {
namespace {

// All that a child needs to build a program.
struct Recipe {
  Variant variant;
  uint32_t part = kNone;

  Program build() const {
    Program whole = build_program(variant);
    return part == kNone ? whole : independent_parts(whole).at(part);
  }
};

Recipe recipe_of(const Search& search) { return {search.program->variant, search.part}; }

struct Refusal {
  std::string why;
};
template <class T>
using OrRefusal = std::variant<T, Refusal>;

template <class T>
T unless_refused(OrRefusal<T> reply) {
  if (const auto* refusal = std::get_if<Refusal>(&reply)) throw InputError(refusal->why);
  return std::get<T>(std::move(reply));
}

OrRefusal<std::string> code_of(const Program& program, Reductions reductions, CodeEffort effort) try {
  return generate_code(program, reductions, effort);
} catch (const InputError& error) {
  return Refusal{error.what()};
}

bool is_endless_or_refused(const Variant& written, const std::string& bound) try {
  return is_endless(build_program(written), bound);
} catch (const InputError&) {
  return true;  // A run passes a limit of the language, so the job is not safe either.
}

// The proof needs the prospects that the weighing has just found.
std::pair<WeighedMarks, RecentProspects> marks_and_prospects(const Program& program, Reductions proof) {
  return {weigh_marks(program, proof), recent_prospects()};
}

uint64_t price_of_states(const Recipe& program, Reductions reductions) try {
  constexpr uint64_t kWorkOfPricing = 100'000'000;  // Ten times as much changes the price by under a tenth.
  const CountedLevels levels =
      count_levels(*compile(program.build(), {reductions}), {.work = kWorkOfPricing});
  return levels.work / levels.states + 1;
} catch (const InputError&) {
  return 1;  // The search will meet that limit of the language too.
}

SmallOutcome small_search(const Variant& written, const Recipe& searched, const CompileOptions& options,
                          const SearchLimits& limits) try {
  const Program program = searched.build();
  SearchOutcome outcome = search_on_threads(compile(program, options), {.limits = limits});
  if (outcome.violation && limits.traces &&
      !replay_found(build_program(written), program, options.reductions, *outcome.violation).violation) {
    return {};
  }
  return outcome;
} catch (const InputError&) {
  return {};
} catch (const std::bad_alloc&) {
  return SearchOutcome{.cause = Cause::kNoRoom};
}

OrRefusal<Profile> profile_of(const Variant& variant) try {
  return profile_states(build_program(variant));
} catch (const InputError& error) {
  return Refusal{error.what()};
}

std::optional<uint64_t> fewer_states_to_pass(const Variant& variant, const Profile& sample) try {
  constexpr uint64_t kLeastGain = 2;
  return states_to_pass(build_program(variant), sample, sample.states / kLeastGain);
} catch (const InputError&) {
  return {};
}

// A request is the number of a function, and then its arguments. A program goes as its recipe.
template <class T>
using Sent = std::conditional_t<std::is_same_v<T, const Program&>, Recipe, std::decay_t<T>>;

template <class T>
decltype(auto) received(Sent<T>& argument) {
  if constexpr (std::is_same_v<T, const Program&>) {
    return argument.build();
  } else {
    return std::move(argument);
  }
}

using Answer = std::string (*)(wire::Reader& arguments);
size_t number_of(Answer answer);

template <auto kFunction>
struct ChildCall;

template <class Result, class... Parameters, Result (*kFunction)(Parameters...)>
struct ChildCall<kFunction> {
  static std::string request(const Sent<Parameters>&... arguments) {
    return wire::encode(number_of(answer), arguments...);
  }

  static std::string answer(wire::Reader& reader) {
    std::tuple<Sent<Parameters>...> arguments;
    std::apply(reader, arguments);
    ensure(reader.ok(), "a child's request is whole");
    return wire::encode(
        std::apply([](auto&... each) { return kFunction(received<Parameters>(each)...); }, arguments));
  }

  static Result result(std::string_view reply) { return wire::decode<Result>(reply).value(); }
};

template <auto... kFunctions>
constexpr std::array<Answer, sizeof...(kFunctions)> kAnswersOf = {ChildCall<kFunctions>::answer...};

// All that a child can be asked.
constexpr auto kAnswers =
    kAnswersOf<code_of, replay_found, is_endless_or_refused, fly_pilot, measure_queues, marks_and_prospects,
               price_of_states, sample_points, seek_covers, try_wraps, survey_sizes, induction::answer,
               confirm_induction, judge_cycles, search_numbered, small_search, find_unconfirmed, profile_of,
               fewer_states_to_pass>;

size_t number_of(Answer answer) { return std::ranges::find(kAnswers, answer) - kAnswers.begin(); }

std::string reply_to(std::string_view request) {
  wire::Reader reader(request);
  size_t number = 0;
  reader(number);
  return kAnswers.at(number)(reader);
}

// What a child process is sent.
struct ChildBrief {
  std::string request;
  RecentProspects prospects;
};

std::string brief_of(const std::string& request) {
  return wire::encode(ChildBrief{request, recent_prospects()});
}

std::string reply_to_brief(std::string_view bytes) {
  ChildBrief brief = wire::decode<ChildBrief>(bytes).value();
  inherit_prospects(std::move(brief.prospects));
  return reply_to(brief.request);
}

template <auto kFunction>
auto ask_child(const std::optional<ChildControl>& control, std::string_view what, const auto&... arguments) {
  const std::string request = ChildCall<kFunction>::request(arguments...);
  return ChildCall<kFunction>::result(control ? call_child(what, brief_of(request), *control)
                                              : reply_to(request));
}

// The searches of one job run the same code, so it is compiled once for all of them.
CodeSource code_from_child(const Search& search, const ChildControl& control) {
  const auto code = [&](CodeEffort effort) {
    return SharedReply::to("compiling the variant",
                           ChildCall<code_of>::request(recipe_of(search), search.compile.reductions, effort));
  };
  return [quick = code(CodeEffort::kQuickToCompile), optimised = code(CodeEffort::kQuickToRun),
          control](CodeEffort effort) {
    // A search can do without optimised code, so that never waits long.
    return unless_refused(ChildCall<code_of>::result(effort == CodeEffort::kQuickToRun
                                                         ? optimised->get({control.stop}, brief_of)
                                                         : quick->get(control, brief_of)));
  };
}

}  // namespace

template <typename Ask>
auto Errands::unless_too_large(const Ask& ask) const -> decltype(ask()) {
  try {
    return ask();
  } catch (const ChildTooLarge&) {
    if (!control_.value().alone) throw;  // It is tried again once the search has given back its memory.
  }
  return {};
}

template <typename Ask>
auto Errands::unless_cut_short(const Ask& ask) const -> decltype(ask()) {
  try {
    return unless_too_large(ask);
  } catch (const ChildFailed&) {
    if (!control_.value().stop.stop_requested()) throw;  // A failing machine must not shape the result.
  }
  return {};
}

// What stops the job is no failure of the try, and nor is what another machine may do better.
std::optional<std::string> Errands::failure_of(const std::function<void()>& attempt) const {
  try {
    attempt();
    return {};
  } catch (const InputError& error) {
    return error.what();
  } catch (const ChildKilled&) {
    throw;
  } catch (const ChildLate&) {
    throw;
  } catch (const ChildFailed& failure) {
    const bool is_large = dynamic_cast<const ChildTooLarge*>(&failure) != nullptr;
    if (control_ && (control_->stop.stop_requested() || (is_large && !control_->alone))) throw;
    return failure.what();
  }
}

Replayed Errands::replay(const Search& search, const FoundViolation& found) const {
  return ask_child<replay_found>(control_, "replaying it", Recipe{search.written->variant}, recipe_of(search),
                                 search.compile.reductions, found);
}

bool Errands::is_endless(const Variant& written, const std::string& bound) const {
  return ask_child<is_endless_or_refused>(control_, "trying a bound", written, bound);
}

Piloted Errands::fly_pilot(const Variant& written, const Bounds& raised) const {
  return ask_child<ringcheck::fly_pilot>(control_, "sizing the queues", Recipe{written}, raised);
}

QueueWidths Errands::measure_queues(const Search& search, uint64_t states) const {
  return ask_child<ringcheck::measure_queues>(control_, "sizing the queues", recipe_of(search),
                                              search.compile.reductions, states);
}

WeighedMarks Errands::weigh_marks(const Search& proof) const {
  auto [marks, prospects] = ask_child<marks_and_prospects>(control_, "preparing a proof", recipe_of(proof),
                                                           proof.compile.reductions);
  inherit_prospects(std::move(prospects));
  return marks;
}

uint64_t Errands::price_states(const Search& search) const {
  return ask_child<price_of_states>(control_, "sampling the states", recipe_of(search),
                                    search.compile.reductions);
}

std::vector<uint8_t> Errands::sample_points(const Variant& variant, uint32_t depth) const {
  return ask_child<ringcheck::sample_points>(control_, "sampling runs", Recipe{variant}, depth);
}

std::vector<uint32_t> Errands::seek_covers(const Variant& variant, const Variant& fixed,
                                           const std::vector<uint32_t>& covers) const {
  return ask_child<ringcheck::seek_covers>(control_, "sampling runs", Recipe{variant}, Recipe{fixed}, covers);
}

WrapTry Errands::try_wraps(const Variant& written, uint64_t max_states, bool is_last) const {
  WrapTry tried;
  const std::optional<std::string> failure = failure_of([&] {
    tried = ask_child<ringcheck::try_wraps>(control_, "trying counters near their wrap", Recipe{written},
                                            max_states, is_last);
  });
  return failure ? WrapTry{.undecided = *failure, .is_worth_repeating = true} : tried;
}

Survey Errands::survey(const Variant& written) const {
  return ask_child<survey_sizes>(control_, "trying smaller sizes", Recipe{written});
}

induction::Attempt Errands::induce(const induction::Request& request) const {
  return ask_child<induction::answer>(control_, "the proof by induction", request);
}

Confirmed Errands::confirm(const Variant& written, const Induction& proof) const {
  return ask_child<confirm_induction>(control_, "checking the proof by induction", Recipe{written}, proof);
}

CyclesJudged Errands::judge_cycles(CycleRequest request) const {
  if (control_) request.room = control_->room;
  return ask_child<ringcheck::judge_cycles>(control_, "the search for fair cycles", request);
}

SearchOutcome Errands::search_numbered(const Search& search) const {
  return ask_child<ringcheck::search_numbered>(control_, "the search with sequence numbers",
                                               recipe_of(search), search.compile.reductions, search.limits);
}

SmallOutcome Errands::search_or_fail(const Search& search) const {
  return ask_child<small_search>(control_, "searching it with other settings", search.written->variant,
                                 recipe_of(search), search.compile, search.limits);
}

SmallOutcome Errands::search(const Search& search) const {
  return unless_too_large([&] { return search_or_fail(search); });
}

std::optional<UnconfirmedPoints> Errands::find_unconfirmed(const Variant& variant,
                                                           const std::vector<uint32_t>& points) const {
  return unless_too_large([&] {
    return std::optional(
        ask_child<ringcheck::find_unconfirmed>(control_, "confirming its coverage", Recipe{variant}, points));
  });
}

Profile Errands::profile_or_fail(const Variant& variant) const {
  return unless_refused(ask_child<profile_of>(control_, "sampling the states", variant));
}

std::optional<Profile> Errands::profile(const Variant& variant) const {
  try {
    return unless_cut_short([&] { return std::optional(profile_or_fail(variant)); });
  } catch (const InputError&) {
    return {};
  }
}

std::vector<CheaperSetting> Errands::cheaper_settings(const Program& program, const Profile& profile) const {
  std::vector<CheaperSetting> cheaper;
  for (const auto& [name, value] : strengthenings_of(program)) {
    Variant stronger = program.variant;
    stronger.defines[name] = value;
    const std::optional<uint64_t> states = unless_cut_short(
        [&] { return ask_child<fewer_states_to_pass>(control_, "sampling the states", stronger, profile); });
    if (states) cheaper.push_back({name, value, *states});
  }
  return cheaper;
}

std::vector<ReductionOff> Errands::reductions_off(std::span<const Program> programs,
                                                  Reductions reductions) const {
  std::vector<ReductionOff> all;
  try {
    const Interruptible analysis(control_ ? control_->stop : std::stop_token());
    const Refusable refusable;
    for (const Program& program : programs) {
      for (ReductionOff& off : ringcheck::reductions_off(program, reductions)) add_to(all, std::move(off));
    }
    return all;
  } catch (const Interrupted&) {
    return {};
  } catch (const std::bad_alloc&) {
    return {};
  } catch (const InputError&) {
    return {};  // The verdict says why it cannot be compiled.
  }
}

std::shared_ptr<const Model> compile_search(const Search& search, const ChildControl& control) {
  try {
    const Interruptible analysis(control.stop);
    return compile(*search.program, search.compile, code_from_child(search, control));
  } catch (const Interrupted&) {
    throw ChildFailed("analysing the variant was stopped");
  }
}

void explain_cost(JobVerdict& verdict, const Errands& errands) {
  if (verdict.engine != Engine::kFast || verdict.is_by_induction()) return;
  verdict.reductions_off =
      verdict.outcome.parts > 1
          ? errands.reductions_off(independent_parts(*verdict.program).programs, verdict.reductions)
          : errands.reductions_off({verdict.program.get(), 1}, verdict.reductions);
  if (const auto& reached = verdict.outcome.coverage;
      reached.size() > Points::kOverBudget && reached[Points::kOverBudget] != 0) {
    add_to(verdict.reductions_off, {std::string(kReductions[Reduction::kPulledSteps].name),
                                    "in some states too many requests were under way, in too many orders"});
  }
  const Cause cause = verdict.outcome.cause;
  const bool is_limit = cause == Cause::kStateLimit || cause == Cause::kDepthLimit ||
                        cause == Cause::kNoRoom || is_time_limit(cause);
  if (is_limit && verdict.is(Verdict::kIncomplete) && !verdict.length && !verdict.awaits_cycles)
    verdict.profile = errands.profile(verdict.program->variant);
}

void test_children() {
  const Variant least{{{"test.ring", "fabric { } host h { mem x: 0..1; } process p on h { x = 1; }"}}};
  call_child("compiling a test variant",
             wire::encode(ChildBrief{ChildCall<code_of>::request({least}, {}, {})}), {});
}

void serve_job_child() { serve_as_child(reply_to_brief); }

}  // namespace ringcheck
