#include "language/lowering/transport.h"

#include "language/syntax/diagnostics.h"

namespace ringcheck::language {
namespace {

// Empty if `srd` can take the step.
std::string_view unfit_for_srd(const Program& program, const Instruction& at) {
  if (at.code != Code::kPost) {
    return at.code == Code::kReset ? "for which 'reset' is not modelled" : "";
  }
  const Post& post = at.post;
  const auto is = [&](ExprId option, int64_t value) {
    return program.exprs[option].op == Op::kConst && program.exprs[option].value == value;
  };
  if (is_atomic(post.verb) || is_flush(post.verb)) {
    return "which has no atomics and no flush";
  }
  if (!is(post.signaled, 1) || !is(post.fence, 0)) {
    return "where every request is signaled and none is fenced";
  }
  if (post.region != kNone) {
    return "for which regions are not modelled";
  }
  const auto is_device = [&](const WordRef& word) {
    return word.array != kNone && program.arrays[word.array].device;
  };
  if (post.strict || is_device(post.local) || (is_read(post.verb) && is_device(post.remote))) {
    return "for which device memory is modelled only as the target of a write that is not strict";
  }
  return program.ownership && post.local.array != kNone ? "for which 'ownership' is not modelled" : "";
}

// Likewise for `ud`.
std::string_view unfit_for_ud(const Instruction& at) {
  if (at.code != Code::kPost) {
    return at.code == Code::kReset ? "which has no connection to reset" : "";
  }
  return !is_send(at.post.verb)    ? "whose only verb is 'send'"
         : at.post.region != kNone ? "whose sends cannot revoke a key"
                                   : "";
}

bool is_on_pair(const Program& program, const Instruction& at, const QueuePair& pair) {
  return is_on_end(at.code) &&
         std::ranges::any_of(at.pick.ids, [&](EndId end) { return &program.queue_pair_of(end) == &pair; });
}

// A number stands for queue pair numbers, or first sequence numbers, that no earlier connection had.
void check_named_connections(const Program& program, const QueuePair& pair) {
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      if (pair.reuses && at.code == Code::kReset && at.value != kNone && is_on_pair(program, at, pair)) {
        refuse(at.where, "'{}' needs reuse = fresh for a 'reset' that names its connection", pair.name);
      }
    }
  }
}

}  // namespace

void check_transport(const Program& program, QueuePair& pair, Location where) {
  if (pair.transport == Transport::kRc) {
    return check_named_connections(program, pair);
  }
  if (!pair.has_pieces()) {
    refuse(where, "'{}' has transport = uc, but only rc, srd and ud are modelled", pair.name);
  }
  pair.rnr_fails = pair.rnr_fails || pair.is_ud();  // A datagram waits for no receive.
  pair.placement = Placement::kAny;
  pair.any_arrival = true;
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      const bool uses = is_on_pair(program, at, pair);
      const std::string_view why = !uses ? "" : pair.is_ud() ? unfit_for_ud(at) : unfit_for_srd(program, at);
      if (!why.empty()) {
        refuse(at.where, "'{}' has transport = {}, {}", pair.name, pair.is_ud() ? "ud" : "srd", why);
      }
    }
  }
}

}  // namespace ringcheck::language
