#include "language/lowering/resources.h"

#include <set>
#include <span>

#include "language/limits.h"
#include "language/syntax/diagnostics.h"

namespace ringcheck::language {
namespace {

struct SharedKind {
  std::string_view setting;  // Also its declaration's keyword.
  Symbol::Kind symbol;
  std::vector<SharedQueue> Program::* queues;
  uint64_t QueuePair::* named;
  uint32_t looped_end;  // Which end of a queue pair from a host to itself it serves.
};
constexpr std::array kSharedKinds = {
    SharedKind{"completions", Symbol::kCompletionQueue, &Program::completion_queues, &QueuePair::completions,
               0},
    SharedKind{"receives", Symbol::kPool, &Program::pools, &QueuePair::receives, 1}};

void connect_step(const Program& program, Instruction& at) {
  if (at.pick.completion_queue != kNone) {
    const SharedQueue& queue = program.completion_queues[at.pick.completion_queue];
    if (queue.ends.empty()) {
      refuse(at.where, "no queue pair uses '{0}'; give one the setting 'completions = {0};'", queue.name);
    }
    at.pick.ids = queue.ends;
  } else if (at.code == Code::kPostRecv && program.pools[at.number].ends.empty()) {
    refuse(at.where, "no queue pair uses '{0}'; give one the setting 'receives = {0};'",
           program.pools[at.number].name);
  } else if (needs(at.code, of(Condition::kCompletion)) && !(is_on_events(at.code) && at.number != 0)) {
    for (const EndId end : at.pick.ids) {
      if (const uint32_t queue = program.completion_queue_of(end); queue != kNone) {
        refuse(at.where, "the completions of '{0}' go to '{1}', so write {2}({1})",
               program.queue_pair_of(end).name, program.completion_queues[queue].name,
               kInstructions[at.code].name);
      }
    }
  }
}

uint32_t add_lock(Program& program, std::string name, uint32_t host) {
  program.arrays.push_back(
      {.name = std::move(name), .host = host, .first = program.words++, .type = {0, 1}, .is_lock = true});
  return program.arrays.size() - 1;
}

void check_on_host(const Program& program, const auto& resource, const Node& node, uint32_t host) {
  if (resource.host != host) {
    refuse(node.where, "'{}' is on '{}', but this thread runs on '{}'", resource.name,
           program.hosts[resource.host], program.hosts[host]);
  }
}

}  // namespace

void declare_shared_queue(ProgramBuilder& builder, const Declaration& declaration) {
  const SharedKind& kind = kSharedKinds[declaration.kind == Declaration::kReceives ? 1 : 0];
  std::vector<SharedQueue>& queues = builder.program.*kind.queues;
  const auto add = [&](std::string name, const Scope& scope) {
    SharedQueue queue{std::move(name), builder.element(declaration.hosts[0], scope, Symbol::kHost)};
    queue.size = builder.bounded(*declaration.value, scope,
                                 fmt::format("the size of {}", describe(kind.symbol)), 1, limits::kDepth);
    queue.posted = declaration.posted ? builder.bounded(*declaration.posted, scope,
                                                        "the number of receives at the start", 0, queue.size)
                                      : queue.size;
    queues.push_back(std::move(queue));
  };
  builder.declare_elements(declaration, kind.symbol, queues.size(), limits::kSharedQueues,
                           fmt::format("'{}' declarations", kind.setting), add);
}

void declare_region(ProgramBuilder& builder, const Declaration& declaration) {
  Program& program = builder.program;
  if (!program.threads.empty()) {
    refuse(declaration.where, "a region must come before every process and service");
  }
  const auto add = [&](std::string name, const Scope& scope) {
    const auto id = static_cast<uint32_t>(program.regions.size());
    const uint32_t host = builder.element(declaration.hosts[0], scope, Symbol::kHost);
    program.regions.push_back({std::move(name), host});
    for (const Name& word : declaration.members) {
      Array& array = program.arrays[builder.words[host].get(word, Symbol::kWord).id];
      if (array.region != kNone) {
        refuse(word.where, "'{}' is already in the region '{}'", word.text,
               program.regions[array.region].name);
      }
      array.region = id;
    }
  };
  builder.declare_elements(declaration, Symbol::kRegion, program.regions.size(), limits::kRegions, "regions",
                           add);
}

uint32_t revoked_region(ProgramBuilder& builder, const Scope& scope, const Node& node, uint32_t host) {
  const uint32_t id = builder.element(node, scope, Symbol::kRegion);
  Region& region = builder.program.regions[id];
  if (region.host != host) {
    refuse(node.where, "this can revoke only a region of '{}', but '{}' is on '{}'",
           builder.program.hosts[host], region.name, builder.program.hosts[region.host]);
  }
  region.revocable = true;
  return id;
}

int64_t next_revoke_bit(const Program& program, uint32_t host, Location where) {
  const auto revokers = std::ranges::count_if(
      program.threads, [&](const Thread& thread) { return thread.host == host && thread.revoke_bit != 0; });
  if (revokers == limits::kRevokers)
    refuse(where, "at most {} threads of a host can have a 'revoke'", limits::kRevokers);
  return int64_t{1} << revokers;
}

uint32_t named_pool(ProgramBuilder& builder, const Scope& scope, const Node& node, uint32_t host) {
  const uint32_t id = builder.element(node, scope, Symbol::kPool);
  check_on_host(builder.program, builder.program.pools[id], node, host);
  return id;
}

void declare_lock(ProgramBuilder& builder, const Declaration& declaration) {
  const auto add = [&](std::string name, const Scope& scope) {
    const uint32_t host = builder.element(declaration.hosts[0], scope, Symbol::kHost);
    if (builder.words[host].find(declaration.name.text, Symbol::kWord) != nullptr) {
      refuse(declaration.name.where, "'{}' is already a word of '{}', and a lock needs a name of its own",
             declaration.name.text, builder.program.hosts[host]);
    }
    builder.locks.push_back(add_lock(builder.program, std::move(name), host));
  };
  builder.declare_elements(declaration, Symbol::kLock, builder.locks.size(), limits::kLocks, "locks", add);
}

uint32_t named_lock(ProgramBuilder& builder, const Scope& scope, const Node& node, uint32_t host) {
  const uint32_t array = builder.locks[builder.element(node, scope, Symbol::kLock)];
  check_on_host(builder.program, builder.program.arrays[array], node, host);
  return array;
}

uint32_t hosts_lock(Program& program, uint32_t host) {
  const auto found = std::ranges::find_if(
      program.arrays, [&](const Array& array) { return array.name == kHostsLock && array.host == host; });
  return found == program.arrays.end() ? add_lock(program, std::string(kHostsLock), host)
                                       : found - program.arrays.begin();
}

int64_t named_resources(ProgramBuilder& builder, const Scope& scope, std::string_view setting,
                        const Node& node) {
  const SharedKind& kind = *std::ranges::find(kSharedKinds, setting, &SharedKind::setting);
  if (node.kind == Node::kOperator && node.op == Op::kCond) {
    const int64_t first = named_resources(builder, scope, setting, node.children[1]);
    const int64_t second = named_resources(builder, scope, setting, node.children[2]);
    return builder.constant(node.children[0], scope) != 0 ? first : second;
  }
  uint64_t named = 0;
  std::set<uint32_t> hosts;
  for (const Node& item : node.kind == Node::kList ? std::span(node.children) : std::span(&node, 1)) {
    const uint32_t id = builder.element(item, scope, kind.symbol);
    const uint32_t host = (builder.program.*kind.queues)[id].host;
    if (!hosts.insert(host).second) {
      refuse(item.where, "this is the second {} on '{}', but an end has only one",
             describe(kind.symbol).substr(2), builder.program.hosts[host]);
    }
    named |= uint64_t{1} << id;
  }
  return static_cast<int64_t>(named);
}

void check_host_of_named(const Program& program, const QueuePair& pair, const Setting& setting) {
  const auto* kind = std::ranges::find(kSharedKinds, setting.key.text, &SharedKind::setting);
  for (uint32_t id = 0; kind != kSharedKinds.end() && id < (program.*kind->queues).size(); ++id) {
    const SharedQueue& queue = (program.*kind->queues)[id];
    if ((pair.*kind->named >> id & 1U) != 0 && std::ranges::count(pair.hosts, queue.host) == 0) {
      refuse(setting.value.where, "'{}' is on '{}', where '{}' has no end", queue.name,
             program.hosts[queue.host], pair.name);
    }
  }
}

void connect_shared_queues(Program& program) {
  for (const SharedKind& kind : kSharedKinds) {
    for (uint32_t id = 0; id < (program.*kind.queues).size(); ++id) {
      SharedQueue& queue = (program.*kind.queues)[id];
      for (EndId end = 0; end < program.ends(); ++end) {
        if ((program.queue_pair_of(end).*kind.named >> id & 1U) != 0 && program.host_of(end) == queue.host &&
            (program.host_of(peer_of(end)) != queue.host || end % 2 == kind.looped_end)) {
          queue.ends.push_back(end);
        }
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
