#include "compiler/stubborn/forgetful.h"

#include "compiler/stubborn/dead_words.h"
#include "compiler/stubborn/stubborn.h"
#include "compiler/stubborn/wrapped_model.h"

namespace ringcheck {
namespace compiler {
namespace {

class ForgetfulExpander final : public Expander {
 public:
  ForgetfulExpander(const NativeModel& native, const DeadWords& dead_words)
      : inner_(native.expander()), dead_words_(dead_words), stride_(native.state_words() + 1) {}

  Expansion expand(std::span<const uint64_t> records) override { return forget(inner_->expand(records)); }
  Expansion take_steps(std::span<const uint64_t> records) override {
    return forget(inner_->take_steps(records));
  }
  Expansion resume() override { return forget(inner_->resume()); }
  std::optional<Suspect> suspect() const override { return inner_->suspect(); }
  void begin_levels(bool undecided) override { inner_->begin_levels(undecided); }
  void order_for(std::span<const uint64_t> projection) override { inner_->order_for(projection); }
  std::span<const uint8_t> coverage() const override { return inner_->coverage(); }

 private:
  Expansion forget(Expansion part) {
    records_.assign(part.records.begin(), part.records.end());
    for (size_t first = 0; first < records_.size(); first += stride_) {
      dead_words_.forget(&records_[first], scratch_);
    }
    part.records = records_;
    return part;
  }

  std::unique_ptr<Expander> inner_;
  const DeadWords& dead_words_;
  size_t stride_;
  std::vector<uint64_t> records_;
  std::vector<uint64_t> scratch_;
};

class ForgetfulModel final : public WrappedModel<Model> {
 public:
  ForgetfulModel(const Program& program, CodeSource source)
      : WrappedModel(program, kForgetfulCode, std::move(source)), dead_words_(native.plan, native.layout) {}

  std::unique_ptr<Expander> expander() const override {
    return std::make_unique<ForgetfulExpander>(native, dead_words_);
  }

 private:
  const DeadWords dead_words_;
};

}  // namespace
}  // namespace compiler

// What the run-ahead does not know might read a buffer.
bool has_dead_words(const Program& program) {
  return why_no_stubborn_sets(program).empty() &&
         std::ranges::count(compiler::find_buffers(Plan(program, {})), true) != 0;
}

std::shared_ptr<const Model> compile_forgetful(const Program& program, CodeSource source) {
  return has_dead_words(program) ? std::make_shared<compiler::ForgetfulModel>(program, std::move(source))
                                 : compile(program, kForgetfulCode, std::move(source));
}

}  // namespace ringcheck
