// A model that has a native model's states, and an expander of its own.
#pragma once

#include "compiler/native_model.h"

namespace ringcheck::compiler {

class WrappedModel : public Model {
 public:
  WrappedModel(const Program& program, const CompileOptions& options, CodeSource source)
      : native(program, options, std::move(source)) {}

  size_t state_words() const override { return native.state_words(); }
  std::span<const uint64_t> initial_state() const override { return native.initial_state(); }
  std::optional<ViolationKind> initial_violation() const override { return native.initial_violation(); }
  std::span<const BitField> progress_fields() const override { return native.progress_fields(); }
  uint64_t most_progress(size_t field) const override { return native.most_progress(field); }
  std::span<const BitField> fault_fields() const override { return native.fault_fields(); }
  void optimise() const override { native.optimise(); }

  const NativeModel native;
};

}  // namespace ringcheck::compiler
