// A reader that never lags fills other queues than one that does. But the argument holds at any bounds. If no
// step of the proof waited for a bound, more room gives the same proof, so the variant is safe with it too.
#include "compiler/marks/marked_model.h"

#include "compiler/expander/record_by_record.h"
#include "compiler/marks/marker.h"
#include "compiler/marks/scouting.h"
#include "compiler/pull/pulled_expander.h"

namespace ringcheck::compiler {
namespace {

class MarkedExpander final : public RecordByRecord<Expander> {
 public:
  MarkedExpander(const MarkTable& table, size_t words)
      : table_(table),
        native_words_(table.model.state_words()),
        words_(words),
        marker_(std::make_unique<Marker>(table)),
        inner_(pulled_expander(table.model, true)),
        coverage_(table.model.program.points.count) {}

  Expansion resume() override {
    constexpr size_t kMostWordsOfACall = 32 << 10;
    written_ = 0;
    findings_.clear();
    origins_.clear();
    work_ = sum_ = 0;
    const auto has_more = [&] { return record_ * words_ < records_.size(); };
    while (has_more() && work_ < Stepper::kSliceWork && written_ < kMostWordsOfACall) {
      is_inside_ ? take(inner_->resume()) : open_record();
      record_ += is_inside_ ? 0 : 1;
    }
    return {{successors_.data(), written_}, findings_, has_more(), work_, origins_, {}, sum_};
  }

  std::optional<Suspect> suspect() const override { return std::nullopt; }
  void begin_levels(bool /*undecided*/) override {}

  std::span<const uint8_t> coverage() const override {
    for (const std::span<const uint8_t> part : {inner_->coverage(), marker_->stepper().coverage()}) {
      std::ranges::transform(coverage_, part, coverage_.begin(), std::bit_or());
    }
    return coverage_;
  }

 private:
  void leave_record() override { is_inside_ = false; }

  void open_record() {
    // One that was thrown out of, for want of memory, may have been left in any state.
    if (std::exchange(is_marking_, true)) [[unlikely]] {
      coverage();
      marker_ = std::make_unique<Marker>(table_);
    }
    const std::span<const uint64_t> state = records_.subspan(record_ * words_, native_words_);
    const uint64_t work_before = marker_->stepper().work();
    marks_.unpack(state.data() + native_words_);
    if (marker_->open(state.data(), marks_)) raise_alarm();
    const std::span<const uint64_t> at_once =
        task_ == Task::kCheck ? std::span<const uint64_t>() : marker_->take_at_once();
    is_marking_ = false;
    work_ += marker_->stepper().work() - work_before;
    if (at_once.empty()) {
      return take(task_ == Task::kExpand  ? inner_->expand(state)
                  : task_ == Task::kCheck ? inner_->check_states(state)
                                          : inner_->take_steps(state));
    }
    give(at_once, sum_of(at_once));
    for (size_t step = 0; task_ == Task::kTakeSteps && step * native_words_ < at_once.size(); ++step) {
      origins_.push_back({record_, pulled_step_id(step)});
    }
  }

  void take(const Expansion& part) {
    give(part.records, part.sum);
    for (const Finding& finding : part.findings) findings_.push_back({record_, finding.kind, finding.step});
    for (const Origin& origin : part.origins) origins_.push_back({record_, origin.step});
    work_ += part.work;
    is_inside_ = part.unfinished;
    if (!is_inside_ && inner_->suspect()) {
      raise_alarm(inner_->suspect()->stuck ? ViolationKind::kStuck : ViolationKind::kAssertion);
      inner_->begin_levels(false);
    }
  }

  // Their sum is passed on as it was first taken, so one check covers their whole way.
  void give(std::span<const uint64_t> states, uint64_t sum) {
    sum_ += sum;
    for (size_t at = 0; at < states.size(); at += native_words_) {
      const Marks& marks = marker_->marks_after(&states[at]);
      if (native_words_ + marks.all.size() >= words_) raise_alarm();
      if (written_ + words_ > successors_.size()) successors_.resize(2 * written_ + words_);
      const std::span<uint64_t> record = std::span(successors_).subspan(written_, words_);
      written_ += words_;
      std::copy_n(&states[at], native_words_, record.begin());
      if (native_words_ + marks.all.size() < words_) marks.pack(record.subspan(native_words_));
      sum_ += sum_of(record.subspan(native_words_, std::min(1 + marks.all.size(), words_ - native_words_)));
      work_ += words_;
    }
  }

  // One that may be false passes for an assertion.
  void raise_alarm(ViolationKind kind = ViolationKind::kAssertion) {
    findings_.push_back({record_, kind, 0});
  }

  const MarkTable& table_;
  size_t native_words_;
  size_t words_;
  std::unique_ptr<Marker> marker_;
  bool is_marking_ = false;
  std::unique_ptr<Expander> inner_;
  mutable std::vector<uint8_t> coverage_;

  // Of the current record.
  Marks marks_;
  bool is_inside_ = false;  // The inner expander has more of the record to give.

  // Of the current call.
  std::vector<uint64_t> successors_;
  size_t written_ = 0;
  std::vector<Finding> findings_;
  std::vector<Origin> origins_;
  uint64_t work_ = 0;
  uint64_t sum_ = 0;
};

class MarkedModel final : public Model {
 public:
  MarkedModel(std::shared_ptr<const NativeModel> native, const Scouted& scouted)
      : native_(std::move(native)),
        table_(*native_, scouted.trust.within(*native_)),
        initial_(native_->initial_state().begin(), native_->initial_state().end()) {
    initial_.resize(initial_.size() + 1 + scouted.most_marks);
  }

  size_t state_words() const override { return initial_.size(); }
  std::span<const uint64_t> initial_state() const override { return initial_; }
  std::optional<ViolationKind> initial_violation() const override { return std::nullopt; }
  std::span<const BitField> progress_fields() const override { return native_->progress_fields(); }
  uint64_t most_progress(size_t field) const override { return native_->most_progress(field); }
  std::span<const BitField> fault_fields() const override { return native_->fault_fields(); }
  void optimise() const override { native_->optimise(); }
  std::unique_ptr<Expander> expander() const override {
    return std::make_unique<MarkedExpander>(table_, state_words());
  }
  const Model& for_runs() const override { return *native_; }

 private:
  std::shared_ptr<const NativeModel> native_;
  MarkTable table_;
  std::vector<uint64_t> initial_;
};

}  // namespace

std::shared_ptr<const Model> with_marks(std::shared_ptr<const NativeModel> native) {
  if (!native->plan.reductions.applies(Reduction::kMarks) || native->initial_violation()) return native;
  const Scouted scouted = native->options.marks ? *native->options.marks : scout_marks(*native);
  return with_marks(std::move(native), scouted);
}

std::shared_ptr<const Model> with_marks(std::shared_ptr<const NativeModel> native, const Scouted& scouted) {
  const size_t words = native->state_words() + 1 + scouted.most_marks;
  if (scouted.trust.loads.empty() || words * sizeof(uint64_t) > kMaxStateBytes) return native;
  return std::make_shared<MarkedModel>(std::move(native), scouted);
}

}  // namespace ringcheck::compiler
