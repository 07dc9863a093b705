// A variant's model with every merged step, but without the dead words of send buffers. It is for variants on
// which choosing stubborn sets costs more than it saves.
//
// It has the same paths, depths and violations as compile()'s, so a trace is as short, and is made as usual.
// Its coverage is the same too. Skip masks are 0: two orders of steps may forget different words.
#pragma once

#include "compiler/compile.h"

namespace ringcheck {

inline constexpr CompileOptions kForgetfulCode = {.pruning = Pruning::kOff};

// Whether the variant has words to forget. Quick: it compiles nothing.
bool has_dead_words(const Program& program);

// As compile(program, kForgetfulCode, source).
std::shared_ptr<const Model> compile_forgetful(const Program& program, CodeSource source = {});

}  // namespace ringcheck
