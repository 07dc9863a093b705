#include "job/errands.h"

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
#include "merge/parts.h"
#include "report/weakenings.h"

namespace ringcheck {
namespace {

// All that a child needs to build the program of a search.
struct Recipe {
  Variant variant;
  uint32_t part = kNone;
  Reductions reductions;

  Program build() const {
    Program whole = build_program(variant);
    return part == kNone ? whole : independent_parts(whole).at(part);
  }
};

Recipe recipe_of(const Search& search) {
  return {search.program->variant, search.part, search.compile.reductions};
}

struct CodeRequest {
  Recipe program;
  CodeEffort effort{};
};

struct CodeReply {
  std::string object;
  std::string refusal;
};

struct ReplayRequest {
  Variant written;
  Recipe program;
  FoundViolation found;
};

struct EndlessRequest {
  Variant written;
  std::string bound;
};

struct PilotRequest {
  Variant written;
  Bounds raised;
};

struct QueuesRequest {
  Recipe program;
};

struct WeighingRequest {
  Recipe program;
};

struct PriceRequest {
  Recipe program;
};

struct WrapRequest {
  Variant written;
};

struct SurveyRequest {
  Variant written;
};

struct InductionRequest {
  Variant written;
  Induction proof;
};

struct SampleRequest {
  Variant variant;
  uint32_t depth = 0;
  std::optional<Variant> only;
};

struct SearchRequest {
  Variant written;
  Recipe program;
  CompileOptions compile;
  SearchLimits limits;
};

struct NumberedRequest {
  Recipe program;
  SearchLimits limits;
};

struct ConfirmRequest {
  Variant variant;
  std::vector<uint32_t> points;
};

struct ProfileRequest {
  Variant variant;
};

using ProfileReply = std::variant<Profile, std::string>;  // Or why there is none.

struct PassRequest {
  Variant variant;
  Profile sample;
};

using ChildRequest =
    std::variant<CodeRequest, ReplayRequest, EndlessRequest, SampleRequest, SearchRequest, ProfileRequest,
                 PassRequest, CycleRequest, PilotRequest, NumberedRequest, WeighingRequest, ConfirmRequest,
                 QueuesRequest, PriceRequest, SurveyRequest, WrapRequest, InductionRequest>;

CodeReply reply_to(const CodeRequest& request) {
  const Program program = request.program.build();
  try {
    return {.object = generate_code(program, request.program.reductions, request.effort)};
  } catch (const InputError& error) {
    return {.refusal = error.what()};
  }
}

Replayed reply_to(const ReplayRequest& request) {
  return replay_found(build_program(request.written), request.program.build(), request.program.reductions,
                      request.found);
}

bool reply_to(const EndlessRequest& request) {
  try {
    return is_endless(build_program(request.written), request.bound);
  } catch (const InputError&) {
    return true;  // A run passes a limit of the language, so the job is not safe either.
  }
}

Piloted reply_to(const PilotRequest& request) {
  return fly_pilot(build_program(request.written), request.raised);
}

QueueWidths reply_to(const QueuesRequest& request) {
  return measure_queues(request.program.build(), request.program.reductions);
}

WeighedMarks reply_to(const WeighingRequest& request) {
  return weigh_marks(request.program.build(), request.program.reductions);
}

uint64_t reply_to(const PriceRequest& request) {
  constexpr uint64_t kWorkOfPricing = 1'000'000'000;
  try {
    const auto model = compile(request.program.build(), {request.program.reductions});
    const CountedLevels levels = count_levels(*model, {.work = kWorkOfPricing});
    return levels.work / levels.states + 1;
  } catch (const InputError&) {
    return 1;  // The search will meet that limit of the language too.
  }
}

std::optional<SmallerViolation> reply_to(const WrapRequest& request) {
  return violation_near_wrap(build_program(request.written));
}

Survey reply_to(const SurveyRequest& request) { return survey_sizes(build_program(request.written)); }

Confirmed reply_to(const InductionRequest& request) {
  return confirm_induction(build_program(request.written), request.proof);
}

std::vector<uint8_t> reply_to(const SampleRequest& request) {
  const Program program = build_program(request.variant);
  return request.only ? sample_points(program, build_program(*request.only))
                      : sample_points(program, request.depth);
}

SmallOutcome reply_to(const SearchRequest& request) {
  try {
    const Program program = request.program.build();
    SearchOutcome outcome = search_on_threads(compile(program, request.compile), {.limits = request.limits});
    if (outcome.violation && request.limits.traces &&
        !replay_found(build_program(request.written), program, request.compile.reductions, *outcome.violation)
             .violation) {
      return {};
    }
    return outcome;
  } catch (const InputError&) {
    return {};
  } catch (const std::bad_alloc&) {
    return SearchOutcome{.cause = Cause::kNoRoom};
  }
}

SearchOutcome reply_to(const NumberedRequest& request) {
  return search_numbered(request.program.build(), request.program.reductions, request.limits);
}

UnconfirmedPoints reply_to(const ConfirmRequest& request) {
  return find_unconfirmed(build_program(request.variant), request.points);
}

ProfileReply reply_to(const ProfileRequest& request) {
  try {
    return profile_states(build_program(request.variant));
  } catch (const InputError& error) {
    return error.what();
  }
}

std::optional<uint64_t> reply_to(const PassRequest& request) {
  constexpr uint64_t kLeastGain = 2;
  try {
    return states_to_pass(build_program(request.variant), request.sample, request.sample.states / kLeastGain);
  } catch (const InputError&) {
    return {};
  }
}

CyclesJudged reply_to(const CycleRequest& request) { return judge_cycles(request); }

std::string reply_to_bytes(std::string_view request) {
  return std::visit([](const auto& chosen) { return wire::encode(reply_to(chosen)); },
                    wire::decode<ChildRequest>(request).value());
}

std::string bytes_of(const ChildRequest& request) { return wire::encode(request); }

// The searches of one job run the same code, so it is compiled once for all of them.
CodeSource code_from_child(const Recipe& program, const ChildControl& control) {
  const auto code = [&](CodeEffort effort) {
    return SharedReply::to("compiling the variant", bytes_of(CodeRequest{program, effort}));
  };
  return [quick = code(CodeEffort::kQuickToCompile), optimised = code(CodeEffort::kQuickToRun),
          control](CodeEffort effort) {
    // A search can do without optimised code, so that never waits long.
    const std::string bytes =
        effort == CodeEffort::kQuickToRun ? optimised->get({control.stop}) : quick->get(control);
    CodeReply reply = wire::decode<CodeReply>(bytes).value();
    if (!reply.refusal.empty()) throw InputError(reply.refusal);
    return std::move(reply.object);
  };
}

}  // namespace

std::string Errands::ask(std::string_view what, const std::string& request) const {
  return control_ ? call_child(what, request, *control_) : reply_to_bytes(request);
}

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

Replayed Errands::replay(const Search& search, const FoundViolation& found) const {
  const ReplayRequest request{search.written->variant, recipe_of(search), found};
  return wire::decode<Replayed>(ask("replaying it", bytes_of(request))).value();
}

bool Errands::is_endless(const Variant& written, const std::string& bound) const {
  return wire::decode<bool>(ask("trying a bound", bytes_of(EndlessRequest{written, bound}))).value();
}

Piloted Errands::fly_pilot(const Variant& written, const Bounds& raised) const {
  return wire::decode<Piloted>(ask("sizing the queues", bytes_of(PilotRequest{written, raised}))).value();
}

QueueWidths Errands::measure_queues(const Search& search) const {
  return wire::decode<QueueWidths>(ask("sizing the queues", bytes_of(QueuesRequest{recipe_of(search)})))
      .value();
}

WeighedMarks Errands::weigh_marks(const Search& proof) const {
  return wire::decode<WeighedMarks>(ask("preparing a proof", bytes_of(WeighingRequest{recipe_of(proof)})))
      .value();
}

uint64_t Errands::price_states(const Search& search) const {
  const PriceRequest request{recipe_of(search)};
  return wire::decode<uint64_t>(ask("sampling the states", bytes_of(request))).value();
}

std::vector<uint8_t> Errands::sample_points(const Variant& variant, uint32_t depth,
                                            std::optional<Variant> only) const {
  return wire::decode<std::vector<uint8_t>>(
             ask("sampling runs", bytes_of(SampleRequest{variant, depth, std::move(only)})))
      .value();
}

std::optional<SmallerViolation> Errands::try_near_wrap(const Variant& written) const {
  return wire::decode<std::optional<SmallerViolation>>(
             ask("trying counters near their wrap", bytes_of(WrapRequest{written})))
      .value();
}

Survey Errands::survey(const Variant& written) const {
  return wire::decode<Survey>(ask("trying smaller sizes", bytes_of(SurveyRequest{written}))).value();
}

induction::Attempt Errands::induce(const induction::Request& request) const {
  return wire::decode<induction::Attempt>(call_child("the proof by induction", wire::encode(request),
                                                     control_.value_or(ChildControl()),
                                                     induction::kProverProgram))
      .value();
}

Confirmed Errands::confirm(const Variant& written, const Induction& proof) const {
  return wire::decode<Confirmed>(
             ask("checking the proof by induction", bytes_of(InductionRequest{written, proof})))
      .value();
}

CyclesJudged Errands::judge_cycles(CycleRequest request) const {
  if (control_) request.room = control_->room;
  return wire::decode<CyclesJudged>(ask("the search for fair cycles", bytes_of(request))).value();
}

SearchOutcome Errands::search_numbered(const Search& search) const {
  const NumberedRequest request{recipe_of(search), search.limits};
  return wire::decode<SearchOutcome>(ask("the search with sequence numbers", bytes_of(request))).value();
}

SmallOutcome Errands::search_or_fail(const Search& search) const {
  const SearchRequest request{search.written->variant, recipe_of(search), search.compile, search.limits};
  return wire::decode<SmallOutcome>(ask("searching it with other settings", bytes_of(request))).value();
}

SmallOutcome Errands::search(const Search& search) const {
  return unless_cut_short([&] { return search_or_fail(search); });
}

std::optional<UnconfirmedPoints> Errands::find_unconfirmed(const Variant& variant,
                                                           const std::vector<uint32_t>& points) const {
  return unless_too_large([&] {
    return wire::decode<UnconfirmedPoints>(
        ask("confirming its coverage", bytes_of(ConfirmRequest{variant, points})));
  });
}

Profile Errands::profile_or_fail(const Variant& variant) const {
  ProfileReply reply =
      wire::decode<ProfileReply>(ask("sampling the states", bytes_of(ProfileRequest{variant}))).value();
  if (const auto* refusal = std::get_if<std::string>(&reply)) throw InputError(*refusal);
  return std::get<Profile>(std::move(reply));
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
    PassRequest request{program.variant, profile};
    request.variant.defines[name] = value;
    const std::optional<uint64_t> states = unless_cut_short([&] {
      return wire::decode<std::optional<uint64_t>>(ask("sampling the states", bytes_of(request))).value();
    });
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
    return compile(*search.program, search.compile, code_from_child(recipe_of(search), control));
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
  call_child("compiling a test variant", bytes_of(CodeRequest{{least}}), {});
}

void serve_job_child() { serve_as_child(reply_to_bytes); }

}  // namespace ringcheck
