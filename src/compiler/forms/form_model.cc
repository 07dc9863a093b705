// A comparison across a far gap is in doubt unless the least difference already decides it. Native code notes
// each doubt in a comparison, `min`, `max`, a range or index check, `compare_swap`, `deliver` and the test
// for done. It also notes one when it asks whether a write changes a word, under `arm` or for a resend.
//
// The expander then discards what it got, splits one far gap (gaps.cc), and expands both cases. It raises an
// alarm after 4,096 cases of one form, and at a residue of an open end.
//
// Why nothing is missed. Take any state that a case stands for. If nothing was in doubt, each branch of
// native code goes the same way there as on the case, and each number that it computes is the same, shifted
// by the gaps below it. So that state has the case's steps, and each of its successors is a state of a
// successor's form. By induction every state of every length has a form among those searched, and a violation
// there is an alarm.
//
// The search for a way out runs from the case without normalising, and a step in doubt is not enabled there.
// So a way out that it finds is one for every state of the case. It never uses the edges between forms, where
// "the stream might end here" would hide a hang. A `final` in doubt fails.
//
// A way out also ends where a thread raises a count that it never lowers again. Every stuck state leads to a
// hang, whose states reach each other, so no hang has such a step. Without this, a variant whose only
// progress is its end would need a way out as long as N.
//
// Beside an avoidable end a hang can have such a step, so there it only ends the run, as an avoidable end
// does. If that leaves no way out, a second, short search goes past such steps, and counts only real
// progress. A step in doubt then leaves the state undecided. Forms keep each fair run once a fixed length has
// had to, or once the last refinement's alarm has been a hang.
//
// If there is no way out, or a `final` fails, the case is split and judged again, first at an open end, then
// into its turns, and then at its smallest far gap. It raises an alarm once no gap below 2G is left to split.
//
// Two guesses make a ring's first lap like any other, which saves a factor of its slots.
//
//   - If every load of an array leads to a `deliver`, and some load gives the message, a word is blanked once
//     its message is delivered.
//   - If one thread stores to an array and then posts it as a source, and nothing else reads it, a word is
//     blanked once no request has yet to fetch it, and the thread is not between the two.
//
// Native code raises an alarm if a load or a fetch gives a blank, and in the search for a way out that step
// is not enabled. Nothing else may read such an array. So a wrong guess hides no run. The guesses are off
// from the second refinement on.
//
// Of the other reductions:
//
//   - Small steps and dead values are on. Their analyses follow no count or phase value by value, and take
//     any expression with a count to be unknown. So they hold at every length, and after any turn.
//   - Pulled steps are on. The puller sees values only through native code, and by testing two for equality.
//     Equal numbers of a case are equal in all its states, and taking two to differ only adds histories.
//   - Those that work on the exact values of counts are off: value classes of counts and phases, delivered
//     messages of a stream that ends at N, outrun values and deferred polls.
//   - The sweep line is off, since normalising forgets how many messages were delivered. So are random runs,
//     which evaluate expressions on plain numbers.
//
// Coverage is that of the forms. A statement or cover that they never reach is unreachable at every length.
// They cannot tell whether a phase wraps, or whether a word that is blanked or moved is reused, so those
// count as reached.
#include "compiler/forms/form_model.h"

#include <algorithm>

#include "compiler/expander/way_search.h"
#include "compiler/forms/cases.h"
#include "compiler/wrapped_model.h"

namespace ringcheck::compiler {
namespace {

constexpr size_t kMostFormWords = 32 << 10;  // A call stops at the first case that passes this.
constexpr uint32_t kMostCases = 1 << 12;     // Of one form.

class FormModel final : public WrappedModel {
 public:
  FormModel(const Program& program, const CompileOptions& options, CodeSource source)
      : WrappedModel(program, options, std::move(source)),
        rotations(find_rotations(native)),
        blank_(native.layout.blank_state(program)) {}

  // No thread has run in it. Its successors are the forms of the initial states of all lengths.
  std::span<const uint64_t> initial_state() const override { return blank_; }
  std::optional<ViolationKind> initial_violation() const override { return std::nullopt; }
  std::span<const BitField> progress_fields() const override { return {}; }
  std::unique_ptr<Expander> expander() const override;

  // Forms cannot tell whether a phase wraps.
  std::vector<uint8_t> unknown_points() const {
    const Program& program = native.program;
    std::vector<uint8_t> points(program.points.count);
    const int64_t modulus = rotations[0].modulus_of_phases();
    for (const Expr& expr : program.exprs) {
      if (expr.op == Op::kWrap && modulus > 1 && expr.value == modulus) {
        points[program.points.wrapped(expr.mod)] = 1;
      }
    }
    for (const Array& array : program.arrays) {
      const Type& type = array.type;
      if (type.wraps && modulus > 1 && type.high + 1 == modulus) {
        points[program.points.wrapped(type.mod)] = 1;
      }
    }
    return points;
  }

  const std::vector<Rotation> rotations;

 private:
  std::vector<uint64_t> blank_;
};

// Gives each case of a form to the ordinary expander, and splits it if anything was in doubt there.
class FormExpander final : public Expander {
 public:
  explicit FormExpander(const FormModel& model)
      : model_(model),
        program_(model.native.program),
        words_(model.state_words()),
        inner_(model.native.expander()),
        reached_(const_cast<uint8_t*>(inner_->coverage().data())),
        stepper_(model.native.table, words_, program_.points.count),
        cases_(model.native, model.rotations, stepper_) {
    std::ranges::copy(model.unknown_points(), reached_);
  }

  Expansion expand(std::span<const uint64_t> records) override { return begin(records, true, true); }
  Expansion take_steps(std::span<const uint64_t> records) override { return begin(records, true, false); }
  Expansion check_states(std::span<const uint64_t> records) override { return begin(records, false, true); }

  Expansion resume() override {
    stepper_.kernel = &model_.native.kernel();
    forms_.clear();
    uint64_t sum = 0;
    findings_.clear();
    origins_.clear();
    const uint64_t work_before = stepper_.work();
    const auto is_unfinished = [&] { return !tasks_.empty() || next_record_ * words_ < records_.size(); };
    while (is_unfinished() && stepper_.work() < work_before + Stepper::kSliceWork &&
           forms_.size() < kMostFormWords) {
      const size_t first = forms_.size();
      tasks_.empty() ? begin_form() : work_on_case();
      sum += sum_of(std::span(forms_).subspan(first));
    }
    return {forms_, findings_, is_unfinished(), stepper_.work() - work_before, origins_, {}, sum};
  }

  std::optional<Suspect> suspect() const override { return suspect_; }
  void begin_levels(bool /*undecided*/) override { suspect_.reset(); }
  std::span<const uint8_t> coverage() const override { return inner_->coverage(); }

 private:
  struct Task {
    Case of;
    bool takes_steps = false;  // Otherwise they have been taken for a case that includes this one.
  };

  Expansion begin(std::span<const uint64_t> records, bool takes_steps, bool judges) {
    records_ = records;
    takes_steps_ = takes_steps;
    judges_ = judges;
    next_record_ = 0;
    tasks_.clear();
    is_running_ = false;
    return resume();
  }

  void begin_form() {
    form_ = records_.subspan(next_record_++ * words_, words_);
    cases_tried_ = 0;
    is_start_ = model_.native.layout.lengths[0].read(form_.data()) < 0;
    if (is_start_) {
      parts_ = cases_.of_start();
      add_tasks(takes_steps_);
    } else {
      tasks_.push_back({Case(form_.begin(), form_.end()), takes_steps_});
    }
  }

  void add_tasks(bool takes_steps) {
    for (Case& part : parts_) {
      tasks_.push_back({std::move(part), takes_steps});
    }
    parts_.clear();
  }

  // Only the least suspect of a level counts, so a form of a higher rank is spared the long searches.
  bool may_be_least_suspect() const { return !suspect_ || StateHash(form_).rank <= suspect_->rank; }

  void work_on_case() {
    if (!std::exchange(is_running_, true)) {
      successors_.clear();
      steps_.clear();
      failure_.reset();
      is_unsure_ = false;
      clear_doubts();
      record_ = tasks_.back().of;
      is_start_ ? start_threads() : collect(begin_inner());
    } else {
      collect(inner_->resume());
    }
    if (!is_running_) {
      finish_case();
      clear_doubts();  // They are no part of the search's coverage.
    }
  }

  void clear_doubts() { std::fill(reached_ + first_doubt(program_), reached_ + program_.points.count, 0); }

  Expansion begin_inner() {
    inner_->begin_levels(!may_be_least_suspect());
    return !judges_                    ? inner_->take_steps(record_)
           : tasks_.back().takes_steps ? inner_->expand(record_)
                                       : inner_->check_states(record_);
  }

  void start_threads() {
    const int64_t status = stepper_.kernel->start(record_.data(), reached_, 0, stepper_.candidates.data());
    if (status == kTaken) {
      stepper_.forget(record_.data());
      successors_ = record_;
      steps_.push_back(0);
    } else {
      failure_ = {0, violation_of(status), 0};
    }
    is_running_ = false;
  }

  void collect(const Expansion& part) {
    stepper_.count_work(part.work);
    successors_.insert(successors_.end(), part.records.begin(), part.records.end());
    std::ranges::transform(part.origins, std::back_inserter(steps_), &Origin::step);
    for (const Finding& finding : part.findings) {
      if (finding.kind == ViolationKind::kStuck || finding.kind == ViolationKind::kFinal) {
        is_unsure_ = true;
      } else if (!failure_) {
        failure_ = finding;
      }
    }
    is_running_ = part.unfinished;
    is_unsure_ = is_unsure_ || (!is_running_ && inner_->suspect());
  }

  // One that a split can settle comes before one that none can.
  std::optional<std::pair<Doubt, uint32_t>> find_doubt() const {
    for (uint32_t kind = 0; kind < kDoubts; ++kind) {
      for (uint32_t sequence = 0; sequence < program_.sequences.size(); ++sequence) {
        const auto doubt = static_cast<Doubt>(kind);
        if (reached_[point_of(program_, sequence, doubt)] != 0) {
          return std::pair(doubt, sequence);
        }
      }
    }
    return std::nullopt;
  }

  // What native code does in doubt is right for the states whose far gaps are huge, so a failure stands.
  void finish_case() {
    Task task = std::move(tasks_.back());
    tasks_.pop_back();
    const bool may_split = ++cases_tried_ < kMostCases;
    if (failure_) {
      return raise_alarm(failure_->kind, failure_->step);
    }
    if (const auto doubt = find_doubt()) {
      return may_split && cases_.split_for(doubt->first, doubt->second, task.of, parts_)
                 ? add_tasks(task.takes_steps)
                 : raise_alarm(ViolationKind::kRange, 0);
    }
    if (task.takes_steps && !add_successors()) {
      return raise_alarm(ViolationKind::kRange, 0);
    }
    // The judge takes a step in doubt to be disabled, so a case may be stuck though none of its parts is.
    if (is_unsure_ && may_be_least_suspect()) {
      if (may_split && cases_.split_any(task.of, parts_)) {
        return add_tasks(false);
      }
      const Suspect found{StateHash(form_).rank, {form_.begin(), form_.end()}, true};
      suspect_ = suspect_ ? std::min(*suspect_, found) : found;
      std::erase_if(tasks_, [](const Task& other) { return !other.takes_steps; });
    }
  }

  bool add_successors() {
    for (size_t index = 0; index * words_ < successors_.size(); ++index) {
      const bool fits = cases_.add_forms(std::span(successors_).subspan(index * words_, words_), forms_);
      if (!judges_) {
        origins_.resize(forms_.size() / words_, {next_record_ - 1, steps_[index]});
      }
      if (!fits) {
        return false;
      }
    }
    return true;
  }

  void raise_alarm(ViolationKind kind, StepId step) {
    findings_.push_back({next_record_ - 1, kind, step});
    tasks_.clear();
  }

  const FormModel& model_;
  const Program& program_;
  size_t words_;
  std::unique_ptr<Expander> inner_;
  uint8_t* reached_;  // Its coverage, whose points of doubt are cleared for each case.
  Stepper stepper_;
  Cases cases_;
  std::optional<Suspect> suspect_;

  // The batch, and what the current call gives.
  std::span<const uint64_t> records_;
  bool takes_steps_ = false;
  bool judges_ = false;
  uint32_t next_record_ = 0;
  std::vector<uint64_t> forms_;
  std::vector<Finding> findings_;
  std::vector<Origin> origins_;

  // The form in hand.
  std::span<const uint64_t> form_;
  bool is_start_ = false;
  std::vector<Task> tasks_;
  std::vector<Case> parts_;
  uint32_t cases_tried_ = 0;

  // The last of its tasks.
  bool is_running_ = false;
  std::vector<uint64_t> record_;
  std::vector<uint64_t> successors_;
  std::vector<StepId> steps_;
  std::optional<Finding> failure_;
  bool is_unsure_ = false;  // Of `stuck` or `final`.
};

std::unique_ptr<Expander> FormModel::expander() const { return std::make_unique<FormExpander>(*this); }

}  // namespace

std::shared_ptr<const Model> compile_forms(const Program& program, const CompileOptions& options,
                                           CodeSource source) {
  return std::make_shared<FormModel>(program, options, std::move(source));
}

}  // namespace ringcheck::compiler
