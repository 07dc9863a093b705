// What a host owns besides its words, and several queue pairs may share. Each function may throw SourceError.
#pragma once

#include "language/lowering/program_builder.h"

namespace ringcheck::language {

// A completion queue, or a pool of receives.
void declare_shared_queue(ProgramBuilder& builder, const Declaration& declaration);

void declare_region(ProgramBuilder& builder, const Declaration& declaration);

// The region that a statement revokes, which must be on this host.
uint32_t revoked_region(ProgramBuilder& builder, const Scope& scope, const Node& node, uint32_t host);

// The value of a setting such as `completions = c` or `completions = {c, d}`.
int64_t named_resources(ProgramBuilder& builder, const Scope& scope, std::string_view setting,
                        const Node& node);

// Refuses a queue that the setting names, if the queue pair has no end on its host.
void check_host_of_named(const Program& program, const QueuePair& pair, const Setting& setting);

// The pool that a statement names, which must be on this host.
uint32_t named_pool(ProgramBuilder& builder, const Scope& scope, const Node& node, uint32_t host);

void declare_lock(ProgramBuilder& builder, const Declaration& declaration);

// The array of the lock that a block names, which must be on this host.
uint32_t named_lock(ProgramBuilder& builder, const Scope& scope, const Node& node, uint32_t host);

// That of the blocks that name none. It is added at its first use.
uint32_t hosts_lock(Program& program, uint32_t host);

// Once all is declared: gives each queue its ends, and likewise each step that names a queue.
void connect_shared_queues(Program& program);

// For Thread::revoke_bit.
int64_t next_revoke_bit(const Program& program, uint32_t host, Location where);

}  // namespace ringcheck::language
