// The Model of a variant whose length is `any`. form_model.cc argues that it misses no violation.
//
// Its states are forms, each of which stands for states of many lengths. A finding or a suspect is only an
// alarm: its kind means little, and its path cannot be replayed.
#pragma once

#include "compiler/compile.h"

namespace ringcheck::compiler {

std::shared_ptr<const Model> compile_forms(const Program& program, const CompileOptions& options,
                                           CodeSource source);

}  // namespace ringcheck::compiler
