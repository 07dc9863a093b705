// Says what each instruction does with its operands and cells, and marks the program with the classes that
// follow from that. An instruction that is not listed here is refused, so a new one is safe until it is
// added.
#include "language/length/mark_sequences.h"

#include <algorithm>

#include "language/intervals.h"
#include "language/length/shapes.h"
#include "language/sequences.h"
#include "language/tables/settings.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

// For each end, all that its posts can give to that operand.
std::vector<Type> posted_values(const Program& program, ExprId Post::* operand) {
  std::vector<Type> values(program.ends());
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      for (size_t pick = 0; at.post.*operand != kNone && pick < at.pick.ids.size(); ++pick) {
        values[at.pick.ids[pick]] = join(values[at.pick.ids[pick]], values_of(program, at.post.*operand));
      }
    }
  }
  return values;
}

class Marking {
 public:
  explicit Marking(Program& program)
      : program_(program),
        ids_(posted_values(program, &Post::id)),
        notices_(posted_values(program, &Post::notice)),
        cells_(program),
        shapes_(program, cells_) {}

  void run() {
    for (thread_ = 0; thread_ < program_.threads.size(); ++thread_) {
      shapes_.enter(thread_);
      for (Instruction& at : program_.threads[thread_].code) {
        rewrite(at);
      }
    }
    for (std::vector<Property>* properties :
         {&program_.invariants, &program_.finals, &program_.covers, &program_.exemptions}) {
      for (Property& property : *properties) {
        property.holds = shapes_.truth(property.holds);
      }
    }
    const bool has_one_class = program_.variant.defines.contains(std::string(kOneClassDefine));
    const uint32_t classes = cells_.number_classes(has_one_class);
    program_.sequences.resize(has_one_class ? 1 : classes, Sequence(program_.sequences.front()));
    program_.points.count += kDoubts * classes;  // So that it has as many either way.
    shapes_.finish();
    mark_cells();
  }

 private:
  Cell variable(uint32_t number) const { return number == kNone ? kNone : cells_.variable(thread_, number); }
  Cell words(const WordRef& word) const { return word.array == kNone ? kNone : cells_.array(word.array); }

  // An operand that no rule takes must be plain.
  void rewrite(Instruction& at) {
    taken_.clear();
    apply_rule(at);
    for_each_operand(at,
                     [&](ExprId& id) { id = std::ranges::count(taken_, &id) != 0 ? id : shapes_.plain(id); });
  }

  void take(ExprId& operand, ExprId rewritten) {
    operand = rewritten;
    taken_.push_back(&operand);
  }
  void store(ExprId& operand, Cell cell) { take(operand, shapes_.stored(operand, cell)); }

  // If one cell that the step can pick is plain, so must the operand be. It still meets the counts of the
  // others.
  void store_in_picked(const Instruction& at, ExprId& operand, const auto& cell_of) {
    Cell counts = kNone;
    bool is_plain = false;
    for (const uint32_t id : at.pick.ids) {
      shapes_.equate(counts, cell_of(id), at.where);
      cells_.join(counts, cell_of(id));
      counts = std::min(counts, cell_of(id));
      is_plain = is_plain || cell_of(id) == kNone;
    }
    take(operand, is_plain ? shapes_.plain_among(operand, counts) : shapes_.stored(operand, counts));
  }

  // `values` are those of the cell, if it is plain.
  void load(const Instruction& at, uint32_t number, Cell from, const Type& values) {
    if (number == kNone) {
      return;
    }
    shapes_.equate(variable(number), from == kNone ? kind_of_plain(values) : from, at.where);
    if (from == kNone) {
      return shapes_.check_terms({.cell = variable(number), .terms = values}, at.where);
    }
    if (variable(number) == kNone) {
      shapes_.refuse(at.where, "this takes a count where only small numbers were expected");
    }
    cells_.join(variable(number), from);
  }

  void load_word(const Instruction& at) {
    load(at, at.variable, words(at.word), program_.arrays[at.word.array].type);
  }

  void apply_rule(Instruction& at) {
    switch (at.code) {
      case Code::kAssign:
        return store(at.value, variable(at.variable));
      case Code::kAny:
        shapes_.equate(variable(at.variable), kNumbers, at.where);
        store(at.last, variable(at.variable));
        return store(at.value, variable(at.variable));
      case Code::kEvaluate:
        return take(at.value, shapes_.unused(at.value));
      case Code::kBranch:
      case Code::kAssert:
        return take(at.value, shapes_.truth(at.value));
      case Code::kLoad:
      case Code::kStore:
      case Code::kAcquire:
      case Code::kCpuCompareSwap:
        store(at.last, words(at.word));
        store(at.value, words(at.word));
        return load_word(at);
      case Code::kCpuFetchAdd:
        take(at.value, shapes_.addend(at.value, words(at.word)));
        return load_word(at);
      case Code::kPost:
        return post(at);
      case Code::kPoll:
      case Code::kRecv:
        for (const EndId end : at.pick.ids) {
          load(at, at.id_variable, cells_.ids(end), ids_[end]);
          load(at, at.code == Code::kRecv ? at.variable : kNone, cells_.notices(end), notices_[peer_of(end)]);
        }
        return;
      case Code::kReset:
        return at.value == kNone ? void() : take(at.value, shapes_.plain(at.value));
      case Code::kDeliver:
        return store_in_picked(at, at.value, [&](uint32_t stream) { return cells_.stream(stream); });
      case Code::kDate:
      case Code::kOutdated:
      case Code::kRenew:
      case Code::kJump:
      case Code::kFail:
      case Code::kReach:
      case Code::kProgress:
      case Code::kEnterLoop:
      case Code::kRound:
      case Code::kAwait:
      case Code::kRetry:
      case Code::kEnd:
      case Code::kPersist:
      case Code::kPostRecv:
      case Code::kHasCompletion:
      case Code::kHasNotice:
      case Code::kHasRoom:
      case Code::kFailed:
      case Code::kDrained:
      case Code::kClose:
      case Code::kBeginSettle:
      case Code::kFinishSettle:
      case Code::kBeginRevoke:
      case Code::kFinishRevoke:
      case Code::kFence:
      case Code::kAwaitStores:
      case Code::kLoadFence:
      case Code::kStoreFence:
      case Code::kChoose:
      case Code::kAbort:
      case Code::kLeave:
        return;
      default:
        shapes_.refuse(at.where, "a proof has no rule for this statement");
    }
  }

  void post(Instruction& at) {
    for (const EndId end : at.pick.ids) {
      const Transport transport = program_.queue_pair_of(end).transport;
      if (transport != Transport::kRc && transport != Transport::kSrd) {
        shapes_.refuse(at.where, "a proof has no rule for this transport");
      }
    }
    Post& post = at.post;
    store_in_picked(at, post.notice, [&](EndId end) { return cells_.notices(peer_of(end)); });
    store_in_picked(at, post.id, [&](EndId end) { return cells_.ids(end); });
    const Cell remote = words(post.remote);
    const auto is_sink = [](const Type& type) { return type.wraps && type.high == 0; };
    const bool drops_result = has_result(post.verb) && is_sink(program_.arrays[post.local.array].type);
    if (post.local.array != kNone && !drops_result && (remote == kNone) != (words(post.local) == kNone)) {
      shapes_.refuse(at.where, "this copies between two words, and the type of only one of them ends at it");
    }
    cells_.join(remote, words(post.local));
    shapes_.equate(remote, words(post.local), at.where);
    for (ExprId& value : post.values) {
      if (post.verb == Verb::kFetchAdd) {
        take(value, shapes_.addend(value, remote));
      } else if (is_inline(post.verb) && remote == kNone) {
        take(value, shapes_.fitted(value, program_.arrays[post.remote.array].type));
      } else {
        store(value, remote);
      }
    }
  }

  void mark(Type& type, Cell cell) const {
    type.sequence = cells_.class_of(cell);
    type.high = cell == kNone ? type.high : shapes_.widest();
  }

  void mark_cells() {
    for (uint32_t array = 0; array < program_.arrays.size(); ++array) {
      mark(program_.arrays[array].type, cells_.array(array));
    }
    for (uint32_t number = 0; number < program_.streams.size(); ++number) {
      Stream& stream = program_.streams[number];
      stream.sequence = cells_.class_of(cells_.stream(number));
      stream.messages = stream.sequence == kNone ? stream.messages : kWidest;
    }
    for (thread_ = 0; thread_ < program_.threads.size(); ++thread_) {
      Thread& thread = program_.threads[thread_];
      for (const Instruction& at : thread.code) {
        for (const uint32_t number : {at.variable, at.id_variable}) {
          if (variable(number) != kNone && std::abs(thread.variables[number].type.low / kMostPlain) > 0) {
            shapes_.refuse(at.where, "this keeps a count that has no lower bound near 0");
          }
        }
      }
      for (uint32_t number = 0; number < thread.variables.size(); ++number) {
        mark(thread.variables[number].type, variable(number));
      }
    }
  }

  Program& program_;
  const std::vector<Type> ids_;  // By the end that posts them.
  const std::vector<Type> notices_;
  SequenceCells cells_;
  Shapes shapes_;
  uint32_t thread_ = 0;
  std::vector<const ExprId*> taken_;
};

}  // namespace

void mark_sequences(Program& program) { Marking(program).run(); }

}  // namespace ringcheck::language
