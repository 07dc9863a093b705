// Arm runs no load ahead of one from which its address is computed. A load can have run as soon as the value
// that it gave was written, so that moment is the value's *date*. What is computed from values has the latest
// of their dates, and a load gives no old value that was lost by the date of its index. A word that the
// thread has stored has the date of that store's operands, since a load can take it from the store buffer.
//
// The fabric keeps the dates, as merge/dates.h describes. This pass gives one to each variable that needs it,
// and tells each instruction which it reads and sets. It does so before ranges are known, so an index still
// depends on a load where small parameters leave it only one value.
#include <algorithm>
#include <array>
#include <set>
#include <utility>

#include "language/flow_graph.h"
#include "language/passes/appender.h"
#include "language/passes/dependent_loads.h"
#include "language/passes/passes.h"
#include "language/passes/surroundings.h"

namespace ringcheck::language {
namespace {

class Dating {
 public:
  Dating(const Program& program, const Thread& thread)
      : program_(program),
        thread_(thread),
        around_(program, thread),
        dates_(thread.dates),
        is_needed_(thread.code.size()),
        holds_dates_(program.arrays.size()),
        date_of_(thread.variables.size(), kNone) {
    for (const Instruction& at : thread.code) sources_.push_back(variables_of(ordering_sources(program, at)));
  }

  std::vector<bool> dependent_tests() {
    const auto index_of = [](const Instruction& at) { return is_test(at.code) ? at.pick.index : kNone; };
    find_dates(index_of, true);
    std::vector<bool> depends;
    depends.reserve(thread_.code.size());
    for (const Instruction& at : thread_.code) {
      depends.push_back(!dates_of(variables_of(ordering_sources(program_, index_of(at)))).empty());
    }
    return depends;
  }

  // `thread` is the one that it has studied.
  void run(Appender out, Thread& thread) {
    find_dates([](const Instruction& at) { return at.code == Code::kOutdated ? at.value : kNone; },
               thread.answer_dates != 0);
    std::vector<Pc> moved_to = {0};
    for (Pc pc = 0; pc < thread_.code.size(); ++pc) {
      add_with_dates(out, pc);
      moved_to.push_back(code_.size());
    }
    for (Pc pc = 0; pc < thread_.code.size(); ++pc) {
      for_each_target(code_[moved_to[pc + 1] - 1], [&](Pc& target) { target = moved_to[target]; });
    }
    thread.code = std::move(code_);
    thread.dates = std::move(dates_);
  }

 private:
  // All that may count, whichever operands are picked.
  std::set<uint32_t> variables_of(Sources sources) const {
    for (const ExprId pick : sources.picks) {
      for (const ExprId operand : {program_.exprs[pick].a, program_.exprs[pick].b}) {
        sources.variables.merge(variables_of(ordering_sources(program_, operand)));
      }
    }
    return std::move(sources.variables);
  }

  // The index of a test's end, if the instruction needs its date; else kNone.
  using IndexOfEnd = ExprId (*)(const Instruction&);

  void find_dates(IndexOfEnd index_of, bool has_tests) {
    find_needs(index_of, has_tests);
    while (spread_dates()) {
    }
  }

  // Works back from each index to the instructions that make it. A fence is later than every date, but one
  // that stands for a dependency orders no test.
  void find_needs(IndexOfEnd index_of, bool has_tests) {
    const std::vector<Instruction>& code = thread_.code;
    const std::vector<std::vector<Pc>> before = predecessors(thread_);
    std::set<std::pair<Pc, uint32_t>> needed;  // A variable's date, ahead of an instruction.
    std::vector<std::pair<Pc, uint32_t>> work;
    const auto need = [&](Pc pc, uint32_t variable) {
      if (needed.emplace(pc, variable).second) work.emplace_back(pc, variable);
    };
    const auto need_sources = [&](Pc pc) {
      for (const uint32_t variable : sources_[pc]) need(pc, variable);
    };
    std::vector<bool> is_read(program_.arrays.size());
    const auto need_result = [&](Pc pc) {
      is_needed_[pc] = true;
      need_sources(pc);
      const uint32_t array = code[pc].word.array;
      if (array == kNone || is_read[array]) return;
      is_read[array] = true;
      for (Pc store = 0; store < code.size(); ++store) {
        if (code[store].word.array == array && writes_word(code[store].code)) {
          is_needed_[store] = is_needed_[store] || code[store].code == Code::kStore;
          need_sources(store);
        }
      }
    };
    for (Pc pc = 0; pc < code.size(); ++pc) {
      if (around_.can_be_old(code[pc])) need_sources(pc);
      for (const uint32_t variable : variables_of(ordering_sources(program_, index_of(code[pc]))))
        need(pc, variable);
    }
    while (!work.empty()) {
      const auto [pc, variable] = work.back();
      work.pop_back();
      for (const Pc earlier : before[pc]) {
        const Instruction& at = code[earlier];
        if (kInstructions[at.code].orders_loads && !(has_tests && at.text == kDependency)) continue;
        if (at.variable == variable) need_result(earlier);
        if (at.variable != variable || at.index != kNone) need(earlier, variable);
      }
    }
  }

  std::vector<uint32_t> dates_of(const std::set<uint32_t>& variables) const {
    std::vector<uint32_t> dates;
    for (const uint32_t variable : variables) {
      if (date_of_[variable] != kNone) dates.push_back(date_of_[variable]);
    }
    return dates;
  }

  bool reads_dated_word(const Instruction& at) const {
    return around_.can_be_old(at) || is_cpu_atomic(at.code) ||
           (at.code == Code::kLoad && holds_dates_[at.word.array]);
  }

  // Gives whether one more variable or array has turned out to hold dates.
  bool spread_dates() {
    bool has_spread = false;
    for (Pc pc = 0; pc < thread_.code.size(); ++pc) {
      const Instruction& at = thread_.code[pc];
      if (writes_word(at.code) && !holds_dates_[at.word.array] &&
          (is_cpu_atomic(at.code) || (is_needed_[pc] && !dates_of(sources_[pc]).empty()))) {
        has_spread = holds_dates_[at.word.array] = true;
      }
      if (is_needed_[pc] && at.variable != kNone && date_of_[at.variable] == kNone &&
          (reads_dated_word(at) || !dates_of(sources_[pc]).empty())) {
        date_of_[at.variable] = add_date(thread_.variables[at.variable].size);
        has_spread = true;
      }
    }
    return has_spread;
  }

  uint32_t add_date(uint32_t size) {
    dates_.push_back(size);
    return dates_.size() - 1;
  }

  void add_before(const Instruction& at, Instruction added) {
    added.where = at.where;
    added.in_guard = at.in_guard;
    added.next = code_.size() + 1;
    code_.push_back(std::move(added));
  }

  // Adds the code that works out the dates of the picks.
  std::vector<uint32_t> dates_before(Appender& out, const Instruction& at, const Sources& sources) {
    std::vector<uint32_t> dates = dates_of(sources.variables);
    for (const ExprId pick : sources.picks) {
      if (!dates_of(variables_of({.picks = {pick}})).empty()) dates.push_back(date_pick(out, at, pick));
    }
    return dates;
  }

  // Of equal operands, the code may give either.
  uint32_t date_pick(Appender& out, const Instruction& at, ExprId id) {
    const Expr pick = program_.exprs[id];  // A copy, since more are added.
    const std::array operands = {pick.a, pick.b};
    const std::vector<uint32_t> dates = {add_date(1), add_date(1)};
    for (const int side : {0, 1}) {
      add_before(at, {.code = Code::kDate,
                      .date = dates[side],
                      .after = dates_before(out, at, ordering_sources(program_, operands[side]))});
    }
    for (const int side : {0, 1}) {
      const ExprId wins = out.add({.op = pick.op == Op::kMin ? Op::kLt : Op::kGt,
                                   .a = operands[side],
                                   .b = operands[1 - side],
                                   .where = pick.where});
      add_before(at, {.code = Code::kBranch, .other = static_cast<Pc>(code_.size() + 2), .value = wins});
      add_before(at, {.code = Code::kDate, .date = dates[1 - side], .after = {dates[side]}});
    }
    add_before(at, {.code = Code::kDate, .number = 1, .date = dates[0], .after = dates});
    return dates[0];
  }

  void add_with_dates(Appender& out, Pc pc) {
    Instruction at = thread_.code[pc];
    const uint32_t date = is_needed_[pc] && at.variable != kNone ? date_of_[at.variable] : kNone;
    if (reads_dated_word(at) || (at.code == Code::kStore && is_needed_[pc])) {
      at.date = date;
      at.after = dates_before(out, at, ordering_sources(program_, at));
    } else if (at.code == Code::kOutdated) {
      at.after = dates_before(out, at, ordering_sources(program_, std::exchange(at.value, kNone)));
    } else if (date != kNone) {
      const std::vector<uint32_t> after = dates_before(out, at, ordering_sources(program_, at));
      const bool copies = at.code == Code::kAssign && program_.exprs[at.value].op == Op::kVar;
      if (after != std::vector{date} || dates_[date] > 1) {
        add_before(at, {.code = Code::kDate,
                        .date = date,
                        .after = after,
                        .index = at.index,
                        .value = copies ? program_.exprs[at.value].a : kNone});
      }
    }
    if (at.code == Code::kAssign) at.last = kNone;
    code_.push_back(std::move(at));
  }

  const Program& program_;
  const Thread& thread_;
  const Surroundings around_;
  std::vector<uint32_t> dates_;              // As in Thread.
  std::vector<std::set<uint32_t>> sources_;  // By pc.
  std::vector<bool> is_needed_;              // By pc: an index may come of its result, or of what it stores.
  std::vector<bool> holds_dates_;            // By array: by the thread's own writes.
  std::vector<uint32_t> date_of_;            // By variable.
  std::vector<Instruction> code_;            // With dates.
};

}  // namespace

void date_loads(Program& program) {
  for (Thread& thread : program.threads) Dating(program, thread).run(Appender(program, thread), thread);
}

std::vector<bool> find_dependent_tests(const Program& program, const Thread& thread) {
  return Dating(program, thread).dependent_tests();
}

}  // namespace ringcheck::language
