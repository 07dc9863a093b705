#include <algorithm>
#include <set>

#include "language/evaluate.h"
#include "language/limits.h"
#include "language/lowering/lowering.h"
#include "language/lowering/may_abort.h"
#include "language/lowering/parameters.h"
#include "language/lowering/settings.h"
#include "language/lowering/transport.h"
#include "language/lowering/uncalled.h"

#include "language/families.h"
#include "language/lowering/lower_crashes.h"
#include "language/lowering/lower_signals.h"
#include "language/sequences.h"
#include "language/syntax/diagnostics.h"

namespace ringcheck::language {
namespace {

// Loans are counted by the places of the send queue, so a request must keep its place until it is polled.
void find_lending_ends(Program& program) {
  std::set<uint32_t> stored;
  std::vector<const Instruction*> posts;
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      if (at.code == Code::kPost) {
        posts.push_back(&at);
      } else if (at.word.array != kNone && writes_word(at.code)) {
        stored.insert(at.word.array);
      }
    }
  }
  for (const Instruction* at : posts) {
    for (const EndId end : at->pick.ids) {
      program.queue_pairs[end / 2].lends[end % 2] |= stored.contains(at->post.local.array);
    }
  }
  for (const Instruction* at : posts) {
    for (const EndId end : at->pick.ids) {
      const QueuePair& pair = program.queue_pair_of(end);
      // No range is known yet, so only a constant is surely true.
      const Expr& signaled = program.exprs[at->post.signaled];
      const bool may_be_unsignaled =
          signaled.op == Op::kConst ? signaled.value == 0 : !program.old.trusts_signaled;
      if (program.lends(end) && !pair.holds_places() && may_be_unsignaled) {
        refuse(at->where, "this post can be unsignaled, so 'ownership' needs frees = poll on '{}'",
               pair.name);
      }
    }
  }
}

class Declarations {
 public:
  explicit Declarations(ProgramBuilder& builder)
      : builder_(builder), program_(builder.program), globals_(builder.globals) {
    globals_.declare({"OK"}, {.value = 0});
    globals_.declare({"RETRY_EXC"}, {.value = 1});
    globals_.declare({"FLUSHED"}, {.value = kFlushedStatus});
  }

  void add(const Declaration& declaration) {
    switch (declaration.kind) {
      case Declaration::kImport:
      case Declaration::kExempt:
        return;
      case Declaration::kFairFinish:
        program_.fair_finish = declaration.where;
        return;
      case Declaration::kParam:
        return declare_parameter(builder_, declaration.bindings[0]);
      case Declaration::kConst:
        return builder_.declare_constant(declaration.bindings[0], globals_);
      case Declaration::kEnum:
        return enumeration(declaration);
      case Declaration::kRequire:
        return requirement(declaration);
      case Declaration::kFabric:
        return fabric(declaration);
      case Declaration::kHost:
        return builder_.declare_elements(
            declaration, Symbol::kHost, program_.hosts.size(), limits::kHosts, "hosts",
            [&](std::string name, const Scope& scope) { host(declaration, std::move(name), scope); });
      case Declaration::kRecord:
        return declare_record(builder_, declaration);
      case Declaration::kQueuePair:
        return expand(declaration, Symbol::kQueuePair, program_.queue_pairs, limits::kQueuePairs);
      case Declaration::kStream:
        return expand(declaration, Symbol::kStream, program_.streams, limits::kStreams);
      case Declaration::kProcess:
      case Declaration::kService:
      case Declaration::kRecover:
        return expand(declaration, Symbol::kThread, program_.threads, limits::kThreads);
      case Declaration::kRoutine:
        return builder_.declare_routine(*declaration.routine, globals_);
      case Declaration::kInvariant:
        return program_.invariants.push_back(property(declaration));
      case Declaration::kFinal:
        return program_.finals.push_back(property(declaration));
      case Declaration::kCover:
        return program_.covers.push_back(property(declaration));
      case Declaration::kReceives:
      case Declaration::kCompletions:
        return declare_shared_queue(builder_, declaration);
      case Declaration::kRegion:
        return declare_region(builder_, declaration);
      case Declaration::kLock:
        return declare_lock(builder_, declaration);
      case Declaration::kTimer:
        return declare_timer(builder_, declaration);
      case Declaration::kMayAbort:
        return permits_.push_back(&declaration);
    }
  }

  void finish() {
    if (!has_fabric_) {
      refuse({0, 1, 1}, "the variant has no fabric block; add one, such as 'fabric {{ loss = 1; }}'");
    }
    if (program_.has_progress && !program_.finals.empty()) {
      refuse(program_.finals[0].where,
             "a variant with 'progress' is never done, so this final would never be checked; "
             "use an invariant or an assert");
    }
    connect_shared_queues(program_);
    connect_signals(program_);
    check_crashes(builder_, budget_of_crashes_);
    drop_needless_lock_fences(program_);
    lower_may_abort(builder_, permits_);
    for (QueuePair& pair : program_.queue_pairs) {
      check_transport(program_, pair, globals_.find(family_of(pair.name))->where);
      if (pair.any_arrival && pair.placement != Placement::kAny) {
        pair.any_arrival = false;
        if (program_.variant.defines.contains("fabric.arrival")) {
          continue;  // It is meant for those that can have it.
        }
        refuse(globals_.find(family_of(pair.name))->where,
               "'{}' has arrival = any, which places words as they come, so it needs placement = any",
               pair.name);
      }
    }

    apply_bounds_of_pairs(program_);
    if (program_.ownership) {
      find_lending_ends(program_);
    }
    std::vector<int64_t>& paths = program_.paths;
    std::ranges::transform(program_.queue_pairs, std::back_inserter(paths), &QueuePair::path_number);
    std::ranges::sort(paths);
    paths.erase(std::unique(paths.begin(), paths.end()), paths.end());
    for (QueuePair& pair : program_.queue_pairs) {
      pair.path = std::ranges::lower_bound(paths, pair.path_number) - paths.begin();
    }
  }

 private:
  void enumeration(const Declaration& declaration) {
    const int64_t count = std::ssize(declaration.members);
    const Type type{.high = count - 1, .notation = static_cast<uint32_t>(program_.notations.size())};
    Notation& notation = program_.notations.emplace_back(Notation{declaration.name.text});
    globals_.declare(declaration.name, {.kind = Symbol::kEnum, .type = type, .members = &declaration});
    for (int64_t i = 0; i < count; ++i) {
      globals_.declare(declaration.members[i], {.value = i, .type = type, .members = &declaration});
      notation.members.push_back(declaration.members[i].text);
    }
  }

  void requirement(const Declaration& declaration) {
    LengthFolds& length = builder_.length;
    const int64_t earlier_tests = length.tests();
    if (!length.is_true(builder_.linear(*declaration.value, globals_), declaration.where)) {
      if (length.tests() > earlier_tests && length.least() > 1) {
        refuse(declaration.where, "{} cannot be 'any', because this requirement fails from {} on",
               length.name, length.least());
      }
      const std::string& message = declaration.name.text;
      throw BrokenRequirement(declaration.where, fmt::format("the parameters break a requirement{}{}",
                                                             message.empty() ? "" : ": ", message));
    }
  }

  // The text of an old trace can have `failover`, on which no step depended.
  std::vector<Setting> settings_of(const Declaration& declaration) const {
    std::vector<Setting> block = declaration.settings;
    const Setting* failover = find_setting(block, "failover");
    if (failover != nullptr && !program_.old.infers_intent) refuse_failover(failover->key.where);
    std::erase_if(block, [](const Setting& setting) { return setting.key.text == "failover"; });
    return block;
  }

  void fabric(const Declaration& declaration) {
    if (has_fabric_) {
      refuse(declaration.where, "the variant already has a fabric block");
    }
    has_fabric_ = true;
    const std::vector<Setting> block = settings_of(declaration);
    check_setting_names(block, kFabricSettings, kQueuePairSettings);
    const Setting* crashes = find_setting(block, "crashes");
    budget_of_crashes_ = crashes != nullptr ? crashes->key.where : declaration.where;
    if (const Setting* late = find_setting(block, "signaled"); late && !program_.threads.empty()) {
      refuse(late->key.where,
             "a fabric block that sets 'signaled' must come before every process and service");
    }
    const GivenSettings given = read_settings(builder_, globals_, block, kFabricSettings);
    apply_settings(kFabricSettings, given, given, program_.variant.fabric, program_);
    for_all_pairs_ = read_settings(builder_, globals_, block, kQueuePairSettings);
    for (size_t pair = 0; pair < for_each_pair_.size(); ++pair) {
      apply_settings(kQueuePairSettings, for_each_pair_[pair], for_all_pairs_, program_.variant.fabric,
                     program_.queue_pairs[pair]);
    }
  }

  void host(const Declaration& declaration, std::string name, const Scope& scope) {
    const auto id = static_cast<uint32_t>(program_.hosts.size());
    program_.hosts.push_back(std::move(name));
    Scope& words = builder_.words.emplace_back();
    for (const Binding& binding : declaration.bindings) {
      Array array = memory(binding, id, scope);
      words.declare(binding.name, {.kind = Symbol::kWord,
                                   .id = static_cast<uint32_t>(program_.arrays.size()),
                                   .shape = array.shape,
                                   .type = array.type,
                                   .record = record_of(*binding.type, scope)});
      program_.words += array.size;
      program_.arrays.push_back(std::move(array));
    }
    if (declaration.crashes) {
      add_crash_mark(program_, id);
    }
  }

  Array memory(const Binding& binding, uint32_t host, const Scope& scope) {
    Array array{.name = binding.name.text, .host = host, .first = program_.words};
    array.shape = builder_.shape(binding, scope, builder_.declared_words);
    array.size = elements_of(array.shape);
    array.type = builder_.stored_type(*binding.type, scope, program_.hosts[host] + "." + array.name);
    const int64_t given = binding.value ? builder_.constant(*binding.value, scope) : array.type.low;
    if (binding.value) {
      builder_.check_constant_record(array.type.notation, *binding.value, scope);
    }
    const std::optional<int64_t> initial =
        fit(array.type, builder_.narrowing ? builder_.narrowing->constant(given) : given);
    if (!initial) {
      refuse(binding.value->where, "{} does not fit '{}', which holds {}", given, array.name,
             to_string(array.type));
    }
    if (is_counted_record(array.type) && given != 0) {
      refuse(binding.value->where, "{} cannot be 'any', because this number stands for a record with a count",
             builder_.length.name);
    }
    if (array.type.sequence != kNone) {
      builder_.length.is_at_most({given}, {array.type.excess, 1}, binding.name.where);
    }
    array.initial = *initial;
    array.device = binding.device;
    array.persistent = binding.persistent;
    return array;
  }

  // Adds one item, or one for each element of an array of them.
  template <typename Item>
  void expand(const Declaration& declaration, Symbol::Kind kind, std::vector<Item>& items, int64_t limit) {
    builder_.declare_elements(declaration, kind, items.size(), limit,
                              fmt::format("{}s", describe(kind).substr(2)),
                              [&](const std::string& name, const Scope& scope) {
                                Item item{.name = name};
                                fill(declaration, scope, item);
                                items.push_back(std::move(item));
                              });
  }

  void fill(const Declaration& declaration, const Scope& scope, QueuePair& pair) {
    pair.hosts[0] = builder_.element(declaration.hosts[0], scope, Symbol::kHost);
    pair.hosts[1] = builder_.element(declaration.hosts[1], scope, Symbol::kHost);
    check_setting_names(settings_of(declaration), kQueuePairSettings);
    for_each_pair_.push_back(read_settings(builder_, scope, declaration.settings, kQueuePairSettings));
    apply_settings(kQueuePairSettings, for_each_pair_.back(), for_all_pairs_, program_.variant.fabric, pair);
    for (const Setting& setting : declaration.settings) {
      check_host_of_named(program_, pair, setting);
    }
  }

  void fill(const Declaration& declaration, const Scope& scope, Stream& stream) {
    stream.ordered = !declaration.unordered;
    if (const Linear count = builder_.linear(*declaration.value, scope); count.lengths != 0) {
      if (count.lengths != 1 || !stream.ordered) {
        refuse(declaration.value->where, "{0} cannot be 'any', because this stream {1}", builder_.length.name,
               stream.ordered ? "has a multiple of it" : "is unordered");
      }
      const Type messages = builder_.length.range_to(0, count, declaration.value->where);
      stream.sequence = messages.sequence;
      stream.excess = messages.excess;
      return;
    }
    stream.messages = builder_.bounded(*declaration.value, scope, "the number of messages", 0,
                                       stream.ordered ? limits::kMessages : limits::kUnorderedMessages);
  }

  void fill(const Declaration& declaration, const Scope& scope, Thread& thread) {
    thread.host = builder_.element(declaration.hosts[0], scope, Symbol::kHost);
    thread.is_service = declaration.kind == Declaration::kService;
    thread.recovers = declaration.recovers;
    if (thread.recovers) {
      needed_crash_mark(program_, thread.host, declaration.hosts[0].where);
    }
    Lowering::lower_thread(builder_, declaration, scope, thread);
  }

  Property property(const Declaration& declaration) {
    return {Lowering::lower_property(builder_, *declaration.value, globals_), declaration.where,
            declaration.kind == Declaration::kCover ? builder_.goal_mark(declaration.name) : kNone};
  }

  ProgramBuilder& builder_;
  Program& program_;
  Scope& globals_;
  bool has_fabric_ = false;
  Location budget_of_crashes_;
  std::vector<const Declaration*> permits_;
  // The fabric block may come after a queue pair, whose settings are then worked out again.
  GivenSettings for_all_pairs_ = GivenSettings(kQueuePairSettings.size());
  std::vector<GivenSettings> for_each_pair_;
};

}  // namespace

void lower_declarations(ProgramBuilder& builder, const std::vector<Declaration>& declarations) {
  check_defines(builder.program, declarations);
  Declarations lowered(builder);
  for (const Declaration& declaration : declarations) {
    lowered.add(declaration);
  }
  lowered.finish();
  mark_uncalled_routines(builder, declarations);
}

}  // namespace ringcheck::language
