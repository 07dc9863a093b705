#include "language/lowering/lower_crashes.h"

#include <algorithm>
#include <utility>

#include "language/crashes.h"
#include "language/lowering/lowering.h"
#include "language/syntax/diagnostics.h"

namespace ringcheck::language {
namespace {

constexpr int kMostFlushingEnds = 62;  // Towards one host, so that a word's writers fit one number.

const Node* option_named(const Node& call, std::string_view name) {
  const auto found = std::ranges::find_if(call.children, [&](const Node& argument) {
    return argument.kind == Node::kOption && argument.name.text == name;
  });
  return found == call.children.end() ? nullptr : found->children.data();
}

bool is_persistent_type(ProgramBuilder& builder, const Scope& scope, const Node& type) {
  if (type.kind == Node::kOperator && type.op == Op::kCond) {
    const bool first = is_persistent_type(builder, scope, type.children[1]);
    const bool second = is_persistent_type(builder, scope, type.children[2]);
    return builder.constant(type.children[0], scope) != 0 ? first : second;
  }
  if (!type.is_bare_name() || (type.name.text != "visible" && type.name.text != "persistent")) {
    refuse(type.where, "the type of a flush is visible or persistent");
  }
  return type.name.text == "persistent";
}

WordRef mark_named_by(ProgramBuilder& builder, const Scope& scope, const Node& call) {
  const Node& host = call.children[0];
  return {needed_crash_mark(builder.program, builder.element(host, scope, Symbol::kHost), host.where)};
}

// With the old numbers, a new connection could answer a flush whose writes the crash has lost.
void check_reconnect(const Program& program, const Instruction& reset) {
  for (const EndId end : reset.pick.ids) {
    if (const QueuePair& pair = program.queue_pair_of(end); pair.reuses) {
      refuse(reset.where, "a host that has crashed makes new queue pairs, so '{}' needs reuse = fresh",
             pair.name);
    }
  }
}

// `given` counts the bits, by host.
void give_flush_bits(Program& program, const Instruction& flush, std::vector<int>& given) {
  for (const EndId end : flush.pick.ids) {
    const uint32_t host = program.host_of(peer_of(end));
    int64_t& bit = program.queue_pairs[end / 2].flush_bits[end % 2];
    if (bit != 0) continue;
    if (given[host] == kMostFlushingEnds) {
      refuse(flush.where, "'{}' gets persistent flushes on more than the limit of {} queue pairs",
             program.hosts[host], kMostFlushingEnds);
    }
    bit = int64_t{1} << given[host]++;
  }
}

}  // namespace

void add_crash_mark(Program& program, uint32_t host) {
  program.arrays.push_back(
      {.name = "(crashed)", .host = host, .first = program.words++, .type = {0, 1}, .is_crash_mark = true});
}

uint32_t needed_crash_mark(const Program& program, uint32_t host, Location where) {
  const uint32_t mark = crash_mark_of(program, host);
  if (mark == kNone) {
    refuse(where, "'{}' never crashes; declare it as in `host NAME crashes {{ }}`", program.hosts[host]);
  }
  return mark;
}

void check_crashes(ProgramBuilder& builder, Location budget) {
  Program& program = builder.program;
  if (program.crashes > 0 && std::ranges::none_of(program.arrays, &Array::is_crash_mark)) {
    refuse(budget, "crashes = {}, but no host can crash; declare one as in `host NAME crashes {{ }}`",
           program.crashes);
  }
  if (program.crashes > 0 && !builder.length.name.empty()) {
    refuse(budget, "{} cannot be 'any', because a host can crash", builder.length.name);
  }
  for (Array& array : program.arrays) {
    array.persistent = array.persistent && can_crash(program, array.host);
  }
  std::vector<int> bits_given(program.hosts.size());
  for (Thread& thread : program.threads) {
    for (Instruction& at : thread.code) {
      if (at.code == Code::kReset && thread.recovers) {
        check_reconnect(program, at);
      } else if (at.code == Code::kPersist && !program.arrays[at.word.array].persistent) {
        at = {.code = Code::kJump, .where = at.where, .next = at.next};
      } else if (at.post.persists && can_crash(program, program.host_of(peer_of(at.pick.ids[0])))) {
        give_flush_bits(program, at, bits_given);
      } else {
        at.post.persists = false;
      }
    }
  }
}

ExprId Lowering::crashed(const Node& call) {
  if (!is_property()) {
    refuse(call.where, "only a property can ask 'crashed'; a thread can wait for 'suspects'");
  }
  return out_.word(mark_named_by(builder_, *scope_, call), call.where);
}

// A thread can be slow to take an open arm, and that stands for the time that a failure detector needs.
ExprId Lowering::suspects(const Node& call) {
  check_only_waited_for(call);
  const uint32_t result = out_.temporary();
  out_.emit({.code = Code::kLoad,
             .where = call.where,
             .variable = result,
             .word = mark_named_by(builder_, *scope_, call)});
  return out_.read(result, call.where);
}

void Lowering::persist(const Node& call) {
  const WordRef word = span(call.children[0], thread_.host, 1, false);
  if (const Array& array = builder_.program.arrays[word.array]; !array.persistent) {
    refuse(call.children[0].where, "'{}' is not persistent", array.name);
  }
  out_.emit({.code = Code::kFence, .where = call.where});
  out_.emit({.code = Code::kPersist, .where = call.where, .word = word});
  out_.emit({.code = Code::kFence, .where = call.where});
}

// However long its range is, a flush is one packet and is served in one step.
void Lowering::flush_range(const Node& call, uint32_t peer, Post& post, bool may_change) {
  const Program& program = builder_.program;
  const Node* type = option_named(call, "type");
  post.persists = type != nullptr && is_persistent_type(builder_, *scope_, *type);
  const Node* length = option_named(call, "words");
  const uint32_t words = std::exchange(post.words, 1);
  if (call.children.size() == 1 || call.children[1].kind == Node::kOption) {
    if (length != nullptr) {
      refuse(length->where, "'words' needs the start of a range, as in flush(q, remote, words = K)");
    }
    if (post.persists && persistent_arrays_of(program, peer).empty()) {
      refuse(type->where, "'{}' has no persistent word", program.hosts[peer]);
    }
    post.covers = post.persists ? program.words : 0;
    return;
  }
  const Node& start = call.children[1];
  if (length != nullptr && !is_constant(*length)) {
    refuse(length->where, "the 'words' of a flush must be a constant");
  }
  post.remote = span(start, peer, words, may_change);
  const Array& array = program.arrays[post.remote.array];
  if (array.region != kNone) {
    refuse(start.where, "'{}' is in a region, but the key of a flush is not modelled; leave out the range",
           array.name);
  }
  if (post.persists && !array.persistent) {
    refuse(start.where, "'{}' is not persistent", array.name);
  }
  post.covers = words;
}

}  // namespace ringcheck::language
