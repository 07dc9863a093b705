// A plain `abort` gives up for the queue pairs whose errors led to it, so threads keep an ErrorLog of those.
//
// The log is in variables of the thread, and plain assignments behind its steps keep it. So no reduction
// needs to know of it: a step commutes with just what it did before.
#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <functional>
#include <set>
#include <span>

#include "language/flow_graph.h"
#include "language/passes/passes.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

bool is_plain_abort(const Instruction& at) { return at.code == Code::kAbort && at.named.empty(); }

// A status that nothing reads tells the thread nothing.
bool looks(const Instruction& at) {
  return (at.code == Code::kPoll || at.code == Code::kFailed) && at.variable != kNone;
}

bool carries_on(const Program& program, const Instruction& at) {
  using enum Code;
  return at.code == kPost || (!is_on_lock(program, at) && pool_rung_by(program, at) == kNone &&
                              (at.code == kStore || at.code == kCpuFetchAdd || at.code == kCpuCompareSwap));
}

// By thread, a number that it shares with those that it is in touch with by words or notices.
std::vector<uint32_t> find_circles(const Program& program) {
  const uint32_t first_word = program.threads.size();
  const uint32_t first_pair = first_word + program.words;
  boost::disjoint_sets_with_storage<> sets(first_pair + program.queue_pairs.size());
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    for (const Instruction& at : program.threads[thread].code) {
      for (const WordRef& word : {at.word, at.post.remote, at.post.local}) {
        if (word.array == kNone || is_on_lock(program, at)) continue;
        const auto [first, last] = addresses_of(program, word, at.post.words);
        for (uint32_t address = first; address <= last; ++address)
          sets.union_set(thread, first_word + address);
      }
      if (at.post.notice == kNone && !needs(at.code, of(Condition::kNotice))) continue;
      for (const EndId end : at.pick.ids) sets.union_set(thread, first_pair + end / 2);
    }
  }
  std::vector<uint32_t> circles(program.threads.size());
  for (uint32_t thread = 0; thread < circles.size(); ++thread) circles[thread] = sets.find_set(thread);
  return circles;
}

class LogKeeper {
 public:
  LogKeeper(Program& program, Thread& thread) : program_(program), thread_(thread), log_(thread.errors) {
    std::set<EndId> ends;
    for (const Instruction& at : thread.code) {
      for (const EndId end : at.pick.ids) {
        if (looks(at) || (at.code == Code::kPost && can_be_struck(end))) ends.insert(end);
      }
    }
    log_.ends.assign(ends.begin(), ends.end());
    entries_ = {0, std::ssize(ends)};
    log_.seen = variable({0, 1}, ends.size() + 1);
    log_.outlived = variable({0, 1}, ends.size() + 1);
    log_.alarm = variable(entries_);
    log_.hope = variable(entries_);
    glimpse_ = variable(entries_);
  }

  // What is added for an edge comes straight behind its source, so the code keeps its order.
  void run() {
    std::vector<bool> is_glimpse;
    for (Instruction& at : thread_.code) {
      is_glimpse.push_back(glimpses(at));
      if (looks(at) && polls_shared_queue(at) && at.which_variable == kNone)
        at.which_variable = variable({0, std::ssize(at.pick.ids) - 1});
    }
    const auto is_in_try = [](const Instruction& at) {
      return at.in_guard && at.code != Code::kRetry && at.code != Code::kAwait;
    };
    const std::vector<bool> is_ahead = goal_follows(thread_, glimpses, is_in_try);
    const std::vector<bool> is_behind =
        reached_from(thread_, is_glimpse, [&](Pc, Pc to) { return is_in_try(thread_.code[to]); });
    std::vector<Pc> moved_to;
    std::vector<Pc> exits;
    for (Pc pc = 0; pc < thread_.code.size(); ++pc) {
      Instruction at = thread_.code[pc];
      where_ = at.where;
      moved_to.push_back(code_.size());
      code_.emplace_back();
      if (is_plain_abort(at)) at.judged_by = whole_log();
      for_each_target(at, [&](Pc& target) {
        const Pc to = std::exchange(target, code_.size());
        in_guard_ = thread_.code[to].in_guard && thread_.code[to].code != Code::kAwait;
        if (at.code == Code::kChoose || at.code == Code::kAwait) {
          if (is_glimpse[to] || is_ahead[to]) assign(glimpse_, constant(0));
        } else if (!at.in_guard) {
          note_step(at);
        } else {
          note_try(at, (is_glimpse[pc] || is_behind[pc]) && !in_guard_);
        }
        exits.push_back(code_.size());
        code_.push_back({.code = Code::kJump, .where = where_, .next = to});
      });
      code_[moved_to.back()] = std::move(at);
    }
    for (const Pc exit : exits) code_[exit].next = moved_to[code_[exit].next];
    thread_.code = std::move(code_);
    simplify_flow(program_, thread_);
  }

 private:
  static bool glimpses(const Instruction& at) { return looks(at) && at.in_guard; }
  bool can_be_struck(EndId end) const { return !program_.queue_pair_of(end).reliable; }

  void note_step(const Instruction& at) {
    if (looks(at)) {
      only_if(read(at.variable), [&] { note_error(entry_of(at)); });
    } else if (at.code == Code::kReset) {
      assign(log_.seen, constant(0), entry_of(at));
    } else if (carries_on(program_, at)) {
      only_if(read(log_.alarm), [&] {
        assign(log_.outlived, constant(1), read(log_.alarm));
        assign(log_.outlived, constant(1), constant(0));
        assign(log_.alarm, constant(0));
      });
      if (at.code == Code::kPost) note_hope(entry_of(at));
    }
  }

  // A try that fails may change nothing, so a guard's error counts once the guard has passed.
  void note_try(const Instruction& at, bool has_passed) {
    if (glimpses(at)) {
      const ExprId entry = entry_of(at);
      const ExprId is_news = operation(Op::kGt, read(at.variable), read(log_.seen, entry));
      assign(glimpse_, select(is_news, entry, read(glimpse_)));
    }
    if (has_passed) only_if(read(glimpse_), [&] { note_error(read(glimpse_)); });
  }

  void note_error(ExprId entry) {
    only_if(operation(Op::kNot, read(log_.seen, entry)), [&] {
      assign(log_.seen, constant(1), entry);
      assign(log_.alarm, select(read(log_.alarm), read(log_.alarm), entry));
      assign(log_.hope, constant(0));
    });
  }

  void note_hope(ExprId entry) {
    const ExprId is_other = operation(Op::kAnd, operation(Op::kNot, read(log_.seen, entry)),
                                      operation(Op::kNot, read(log_.outlived, entry)));
    const ExprId turns = operation(Op::kAnd, read(log_.outlived, constant(0)), is_other);
    assign(log_.hope, select(turns, entry, read(log_.hope)));
  }

  std::vector<ExprId> whole_log() {
    std::vector<ExprId> parts = {read(log_.alarm), read(log_.hope)};
    for (int64_t entry = 1; entry <= entries_.high; ++entry) {
      parts.push_back(read(log_.seen, constant(entry)));
      parts.push_back(read(log_.outlived, constant(entry)));
    }
    return parts;
  }

  // Of the end that the step has used. It is 0 for one that has no entry, and for a post that no fault can
  // fail.
  ExprId entry_of(const Instruction& at) {
    std::vector<int64_t> entries;
    for (const EndId end : at.pick.ids) {
      const auto found = std::ranges::find(log_.ends, end);
      const bool counts = found != log_.ends.end() && (at.code != Code::kPost || can_be_struck(end));
      entries.push_back(counts ? found - log_.ends.begin() + 1 : 0);
    }
    return look_up(entries, 0, polls_shared_queue(at) ? read(at.which_variable) : at.pick.index);
  }

  ExprId look_up(std::span<const int64_t> table, int64_t first, ExprId index) {
    if (table.size() == 1) return constant(table[0]);
    const int64_t half = std::ssize(table) / 2;
    const ExprId low = look_up(table.first(half), first, index);
    const ExprId high = look_up(table.subspan(half), first + half, index);
    return select(operation(Op::kLt, index, constant(first + half)), low, high);
  }

  uint32_t variable(const Type& type, uint32_t size = 1) {
    thread_.variables.push_back({.type = type, .size = size});
    return thread_.variables.size() - 1;
  }

  ExprId make(Expr expr) {
    expr.where = where_;
    program_.exprs.push_back(std::move(expr));
    return program_.exprs.size() - 1;
  }

  ExprId constant(int64_t value) { return make({.value = value, .range = {value, value}}); }
  ExprId read(uint32_t id, ExprId index = kNone) {
    return make({.op = Op::kVar, .value = id, .a = index, .range = thread_.variables[id].type});
  }
  ExprId operation(Op op, ExprId a, ExprId b = kNone) {
    return make({.op = op, .a = a, .b = b, .range = {0, 1}});
  }
  ExprId select(ExprId a, ExprId b, ExprId c) {
    return make({.op = Op::kCond, .a = a, .b = b, .c = c, .range = entries_});
  }

  void emit(Instruction at) {
    at.where = where_;
    at.in_guard = in_guard_;
    at.next = code_.size() + 1;
    code_.push_back(std::move(at));
  }

  void assign(uint32_t id, ExprId value, ExprId index = kNone) {
    emit({.code = Code::kAssign, .variable = id, .index = index, .value = value});
  }

  void only_if(ExprId condition, const std::function<void()>& write_body) {
    const Pc branch = code_.size();
    emit({.code = Code::kBranch, .value = condition});
    write_body();
    code_[branch].other = code_.size();
  }

  Program& program_;
  Thread& thread_;
  ErrorLog& log_;
  Type entries_;
  uint32_t glimpse_ = kNone;  // The entry of a new error that this try of a guard has seen.
  std::vector<Instruction> code_;
  Location where_;
  bool in_guard_ = false;
};

}  // namespace

void keep_error_logs(Program& program) {
  const std::vector<uint32_t> circles = find_circles(program);
  std::vector<uint32_t> quitters;
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    if (std::ranges::any_of(program.threads[id].code, is_plain_abort)) quitters.push_back(id);
  }
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    Thread& thread = program.threads[id];
    if (std::ranges::none_of(thread.code, looks)) continue;
    for (const uint32_t quitter : quitters) {
      if (quitter == id || circles[quitter] != circles[id]) continue;
      program.threads[quitter].errors.witnesses.push_back(id);
      thread.errors.is_shared = true;
    }
    if (thread.errors.is_shared || std::ranges::count(quitters, id) != 0) LogKeeper(program, thread).run();
  }
}

}  // namespace ringcheck::language
