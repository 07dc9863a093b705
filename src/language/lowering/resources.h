// What a host owns besides its words, and several queue pairs may share. Each function may throw SourceError.
#pragma once

#include "language/lowering/program_builder.h"

namespace ringcheck::language {

void declare_completion_queue(ProgramBuilder& builder, const Declaration& declaration);

void declare_region(ProgramBuilder& builder, const Declaration& declaration);

// The region that a statement revokes, which must be on this host.
uint32_t revoked_region(ProgramBuilder& builder, const Scope& scope, const Node& node, uint32_t host);

// The value of a setting such as `completions = c` or `completions = {c, d}`.
int64_t named_resources(ProgramBuilder& builder, const Scope& scope, const Node& node);

void check_hosts_of_completion_queues(const Program& program, const QueuePair& pair, Location where);

// Once all is declared: gives each queue its ends, and likewise each step that names a queue.
void connect_completion_queues(Program& program);

}  // namespace ringcheck::language
