// Writes the code for persistent words. Each function does nothing for any other word, or once no crash can
// come.
#pragma once

#include "compiler/code/codegen.h"

namespace ringcheck::compiler {

// A word from that requester has just been placed.
void note_unflushed(const Codegen& codegen, EndId requester, uint32_t array, Value index);
void disown_unflushed(const Codegen& codegen, EndId requester);
// The responder serves the flush that is this entry of the requester's `requests`.
void flush_to_media(const Codegen& codegen, EndId requester, Value entry);
void write_back(const Codegen& codegen, uint32_t array, Value index);

}  // namespace ringcheck::compiler
