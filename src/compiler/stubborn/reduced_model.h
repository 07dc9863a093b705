// The Model that compile_stubborn() gives.
#pragma once

#include "compiler/expander/native_model.h"
#include "compiler/stubborn/dead_words.h"
#include "compiler/stubborn/rank.h"
#include "compiler/stubborn/stubborn.h"

namespace ringcheck::compiler {

class ReducedModel final : public StubbornModel {
 public:
  ReducedModel(const Program& program, const StubbornOptions& options, CodeSource source);

  size_t state_words() const override { return native.state_words(); }
  std::span<const uint64_t> initial_state() const override { return native.initial_state(); }
  std::optional<ViolationKind> initial_violation() const override { return native.initial_violation(); }
  std::span<const Component> components() const override { return native.components(); }
  std::span<const BitField> progress_fields() const override { return native.progress_fields(); }
  void optimise() const override { native.optimise(); }
  std::unique_ptr<Expander> expander() const override;
  std::vector<StepId> merged_path(std::span<const StepId> path, ViolationKind kind) const override;

  const NativeModel native;
  const Ranking ranking;
  const DeadWords dead_words;
  const bool reduces;
  std::vector<Property> kept_covers;
};

}  // namespace ringcheck::compiler
