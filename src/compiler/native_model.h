// The Model that compile() gives.
#pragma once

#include <atomic>
#include <mutex>

#include "compiler/code/kernel.h"
#include "compiler/compile.h"
#include "compiler/pull/pull_table.h"

namespace ringcheck::compiler {

class NativeModel final : public Model {
 public:
  NativeModel(Program checked, const CompileOptions& chosen, CodeSource source);

  size_t state_words() const override { return layout.words; }
  std::span<const uint64_t> initial_state() const override { return initial_state_; }
  std::optional<ViolationKind> initial_violation() const override { return initial_violation_; }
  std::span<const BitField> progress_fields() const override { return progress_fields_; }
  uint64_t most_progress(size_t field) const override { return most_progress_[field]; }
  std::span<const BitField> fault_fields() const override { return fault_fields_; }
  void optimise() const override;
  std::unique_ptr<Expander> expander() const override;
  std::unique_ptr<Expander> small_expander() const override;

  const Kernel& kernel() const { return *current_.load(std::memory_order_acquire); }
  const std::vector<uint8_t>& initial_coverage() const { return initial_coverage_; }

  const Program program;
  const CompileOptions options;
  const Plan plan;
  const Layout layout;
  const ActionTable table;

 private:
  std::unique_ptr<const NativeModule> code(CodeEffort effort) const;
  std::span<const uint8_t> start();  // Gives the initial coverage.

  const CodeSource source_;
  Kernel quick_;
  mutable std::once_flag optimising_;
  mutable std::optional<Kernel> optimised_;
  mutable std::atomic<const Kernel*> current_;

  std::vector<uint64_t> initial_state_;
  std::optional<ViolationKind> initial_violation_;
  std::vector<uint8_t> initial_coverage_;
  std::vector<BitField> progress_fields_;
  std::vector<uint64_t> most_progress_;
  std::vector<BitField> fault_fields_;

 public:
  const PullTable pulls;  // It is made last, since the kernel helps.
};

}  // namespace ringcheck::compiler
