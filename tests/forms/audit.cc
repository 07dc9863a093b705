#include "forms/audit.h"

#include <fmt/format.h>

#include <random>

#include "base/error.h"
#include "compiler/forms/cases.h"
#include "compiler/wrapped_model.h"
#include "forms/whole_search.h"
#include "language/frontend.h"
#include "random/mutants.h"
#include "support/expectations.h"

namespace ringcheck {
namespace {

using State = std::vector<uint64_t>;

constexpr std::array<int64_t, 6> kLengthsPastLeast = {0, 1, 2, 3, 6, 13};

// Takes small steps at one length, with every number at level 0, where nothing is in doubt.
class FormFinder {
 public:
  FormFinder(const compiler::NativeModel& model, std::span<const uint64_t> records)
      : model_(model),
        words_(model.state_words()),
        stepper_(model.table, words_, model.program.points.count),
        rotations_(find_rotations(model)),
        cases_(model, rotations_, stepper_),
        census_(model, stepper_,
                cases_.blanks() ? compiler::Census::Of::kCountsWithBlanks : compiler::Census::Of::kCounts) {
    stepper_.kernel = &model.kernel();
    for (size_t at = words_; at < records.size(); at += words_) {
      State form(&records[at], &records[at] + words_);
      census_.take(form.data());
      for (const compiler::Numbers& numbers : census_.classes) {
        is_unique_ = is_unique_ && std::ranges::count_if(numbers, [](const compiler::Number& number) {
                                     return compiler::level_of(number.value) == kOpenLevel;
                                   }) <= 1;
      }
      forms_.insert(std::move(form));
    }
  }

  // Gives false at a state whose form is missing.
  bool finds_all(int64_t length, uint64_t max_states, uint64_t& found) {
    State first = model_.layout.blank_state(model_.program);
    for (const compiler::Column& column : model_.layout.lengths) {
      column.place().write(first.data(), length);
    }
    model_.layout.blanks.initialise(first, cases_.blanks() ? 1 : 0);
    stepper_.run(stepper_.kernel->start, first.data());
    stepper_.forget(first.data());
    const std::unique_ptr<Expander> expander = model_.small_expander();
    std::set<State> seen;
    for (std::vector<State> work = {first}; is_unique_ && !work.empty() && seen.size() < max_states;) {
      State state = std::move(work.back());
      work.pop_back();
      census_.take(state.data());
      if (!seen.insert(state).second) {
        continue;
      }
      State form;
      ++found;
      if (!cases_.add_forms(state, form) || !forms_.contains(form)) {
        return false;
      }
      finish_batch(*expander, expander->take_steps(state), [&](const Expansion& part) {
        for (size_t at = 0; at < part.records.size(); at += words_) {
          work.emplace_back(&part.records[at], &part.records[at] + words_);
        }
      });
    }
    return true;
  }

 private:
  const compiler::NativeModel& model_;
  size_t words_;
  compiler::Stepper stepper_;
  std::vector<compiler::Rotation> rotations_;
  compiler::Cases cases_;
  compiler::Census census_;
  std::set<State> forms_;
  bool is_unique_ = true;  // A number that lies beyond an open end gives a state more than one form.
};

std::vector<Variant> originals() {
  const std::filesystem::path root = RINGCHECK_SOURCE_DIR;
  std::set<std::filesystem::path> files;
  for (const char* folder : {"tests/forms", "examples", "bench/coupled-night"}) {
    files.insert(std::filesystem::directory_iterator(root / folder), {});
  }
  std::vector<Variant> all;
  for (const std::filesystem::path& file : files) {
    for (Expectation& line :
         file.extension() == ".ring" ? read_expectations(file) : std::vector<Expectation>()) {
      line.defines["MESSAGES"] = "any";
      try {
        all.push_back(build_program(load_variant(file, line.defines)).variant);
      } catch (const InputError&) {
        continue;  // It is refused.
      }
    }
  }
  return all;
}

}  // namespace

FormAudit::FormAudit(const Variant& variant, uint32_t refinement, uint64_t max_states) {
  const Program program = build_program(variant);
  const WholeSearch proof(*compile(program, {.refinement = refinement}), {.max_states = max_states});
  outcome = proof.violation ? name_of(*proof.violation) : proof.finished ? "safe" : "too large";
  forms = proof.states;
  if (outcome != "safe") {
    return;
  }
  const auto small = compile(program, {kSmallSteps, refinement});
  const WholeSearch small_proof(*small, {.max_states = max_states});
  FormFinder finder(dynamic_cast<const compiler::WrappedModel&>(*small).native, small_proof.records);
  for (const int64_t more : kLengthsPastLeast) {
    const int64_t length = program.sequences[0].least_length + more;
    Variant fixed = variant;
    fixed.defines["MESSAGES"] = std::to_string(length);
    if (const WholeSearch plain(*compile(build_program(fixed)), {.max_states = max_states});
        plain.violation) {
      disagreement =
          fmt::format("safe, but MESSAGES={} has the violation {}", length, name_of(*plain.violation));
      return;
    }
    if (small_proof.finished && !finder.finds_all(length, max_states, states_found)) {
      disagreement = fmt::format("a state of MESSAGES={} has no form", length);
      return;
    }
  }
}

Variant mutant_of_any_length(uint64_t seed) {
  static const std::vector<Variant> kOriginals = originals();
  std::mt19937_64 dice(seed);
  const Variant& original = kOriginals[seed % kOriginals.size()];
  while (seed >= kOriginals.size()) {
    try {
      return build_program(mutated(original, dice)).variant;
    } catch (const InputError&) {
      continue;  // The change broke the variant.
    }
  }
  return original;
}

}  // namespace ringcheck
