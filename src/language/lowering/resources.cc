#include "language/lowering/resources.h"

#include <set>
#include <span>

#include "language/limits.h"
#include "language/syntax/diagnostics.h"

namespace ringcheck::language {
namespace {

void connect_step(const Program& program, Instruction& at) {
  if (at.pick.completion_queue != kNone) {
    const CompletionQueue& queue = program.completion_queues[at.pick.completion_queue];
    if (queue.ends.empty()) {
      refuse(at.where, "no queue pair uses '{0}'; give one the setting 'completions = {0};'", queue.name);
    }
    at.pick.ids = queue.ends;
  } else if (needs(at.code, of(Condition::kCompletion))) {
    for (const EndId end : at.pick.ids) {
      if (const uint32_t queue = program.completion_queue_of(end); queue != kNone) {
        refuse(at.where, "the completions of '{0}' go to '{1}', so write {2}({1})",
               program.queue_pair_of(end).name, program.completion_queues[queue].name,
               kInstructions[at.code].name);
      }
    }
  }
}

}  // namespace

void declare_completion_queue(ProgramBuilder& builder, const Declaration& declaration) {
  std::vector<CompletionQueue>& queues = builder.program.completion_queues;
  if (std::ssize(queues) >= limits::kCompletionQueues) {
    refuse(declaration.name.where, "the variant has more than the limit of {} completion queues",
           limits::kCompletionQueues);
  }
  Scope& globals = builder.globals;
  globals.declare(declaration.name,
                  {.kind = Symbol::kCompletionQueue, .id = static_cast<uint32_t>(queues.size())});
  const uint32_t host = globals.get(declaration.members[0], Symbol::kHost).id;
  const uint32_t size =
      builder.bounded(*declaration.value, globals, "the size of a completion queue", 1, limits::kDepth);
  queues.push_back({declaration.name.text, host, size});
}

void declare_region(ProgramBuilder& builder, const Declaration& declaration) {
  Program& program = builder.program;
  if (std::ssize(program.regions) >= limits::kRegions) {
    refuse(declaration.name.where, "the variant has more than the limit of {} regions", limits::kRegions);
  }
  if (!program.threads.empty()) {
    refuse(declaration.where, "a region must come before every process and service");
  }
  const auto id = static_cast<uint32_t>(program.regions.size());
  builder.globals.declare(declaration.name, {.kind = Symbol::kRegion, .id = id});
  const uint32_t host = builder.globals.get(declaration.members[0], Symbol::kHost).id;
  program.regions.push_back({declaration.name.text, host});
  for (const Name& word : std::span(declaration.members).subspan(1)) {
    Array& array = program.arrays[builder.words[host].get(word, Symbol::kWord).id];
    if (array.region != kNone) {
      refuse(word.where, "'{}' is already in the region '{}'", word.text, program.regions[array.region].name);
    }
    array.region = id;
  }
}

uint32_t revoked_region(ProgramBuilder& builder, const Scope& scope, const Node& node, uint32_t host) {
  if (!node.is_bare_name()) {
    refuse(node.where, "expected the name of a region");
  }
  const uint32_t id = scope.get(node.name, Symbol::kRegion).id;
  Region& region = builder.program.regions[id];
  if (region.host != host) {
    refuse(node.where, "this can revoke only a region of '{}', but '{}' is on '{}'",
           builder.program.hosts[host], region.name, builder.program.hosts[region.host]);
  }
  region.revocable = true;
  return id;
}

int64_t named_resources(ProgramBuilder& builder, const Scope& scope, const Node& node) {
  if (node.kind == Node::kOperator && node.op == Op::kCond) {
    const int64_t first = named_resources(builder, scope, node.children[1]);
    const int64_t second = named_resources(builder, scope, node.children[2]);
    return builder.constant(node.children[0], scope) != 0 ? first : second;
  }
  uint64_t named = 0;
  std::set<uint32_t> hosts;
  for (const Node& item : node.kind == Node::kList ? std::span(node.children) : std::span(&node, 1)) {
    if (!item.is_bare_name()) {
      refuse(item.where, "expected the name of a completion queue");
    }
    const uint32_t id = scope.get(item.name, Symbol::kCompletionQueue).id;
    const uint32_t host = builder.program.completion_queues[id].host;
    if (!hosts.insert(host).second) {
      refuse(item.where, "this is the second completion queue on '{}', but an end has only one",
             builder.program.hosts[host]);
    }
    named |= uint64_t{1} << id;
  }
  return static_cast<int64_t>(named);
}

void check_hosts_of_completion_queues(const Program& program, const QueuePair& pair, Location where) {
  for (uint32_t id = 0; id < program.completion_queues.size(); ++id) {
    const CompletionQueue& queue = program.completion_queues[id];
    if ((pair.completions >> id & 1U) != 0 && std::ranges::count(pair.hosts, queue.host) == 0) {
      refuse(where, "'{}' is on '{}', where '{}' has no end", queue.name, program.hosts[queue.host],
             pair.name);
    }
  }
}

void connect_completion_queues(Program& program) {
  for (uint32_t id = 0; id < program.completion_queues.size(); ++id) {
    CompletionQueue& queue = program.completion_queues[id];
    for (uint32_t index = 0; index < program.queue_pairs.size(); ++index) {
      const QueuePair& pair = program.queue_pairs[index];
      if ((pair.completions >> id & 1U) != 0 && std::ranges::count(pair.hosts, queue.host) != 0) {
        queue.ends.push_back(2 * index + (pair.hosts[0] == queue.host ? 0 : 1));
      }
    }
  }
  for (Thread& thread : program.threads) {
    for (Instruction& at : thread.code) {
      connect_step(program, at);
    }
  }
}

}  // namespace ringcheck::language
