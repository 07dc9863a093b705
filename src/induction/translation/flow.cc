#include "induction/translation/flow.h"

#include <fmt/format.h>

#include <map>

#include "base/error.h"
#include "language/traverse.h"

namespace ringcheck::induction {
namespace {

constexpr int64_t kFewIfNeeded = 65;  // For a variable in an expression that is not linear otherwise.
constexpr size_t kMostSpots = 2000;
constexpr uint64_t kEffortOfInstruction = 20;

const Instruction kThreadStart{.code = Code::kJump, .next = 0};

// The variables of the expression that are symbols, and need not be.
std::vector<uint32_t> promotable(const Program& program, const Thread& thread, ExprId id,
                                 const std::vector<bool>& is_small) {
  std::vector<uint32_t> variables;
  for_each_part(program, id, [&](const Expr& part) {
    if (part.op == Op::kVar && !is_small[part.value] &&
        Values::has_at_most(thread.variables[part.value].type, kFewIfNeeded)) {
      variables.push_back(part.value);
    }
  });
  return variables;
}

class FlowBuilder {
 public:
  FlowBuilder(const Values& values, const Liveness& liveness, const Results& results, const OwnRings& rings,
              uint32_t thread, const std::vector<bool>& is_small, Effort& effort)
      : values_(values),
        liveness_(liveness),
        results_(results),
        rings_(rings),
        id_(thread),
        thread_(values.program().threads[thread]),
        is_small_(is_small),
        effort_(effort) {
    for (const Variable& variable : thread_.variables) {
      const uint32_t elements = rings.has(thread, symbols_.size()) ? 0 : variable.size;
      symbols_.emplace_back();
      const std::string name = variable.name.empty() ? fmt::format("t{}", symbols_.size()) : variable.name;
      for (uint32_t element = 0; element < elements; ++element) {
        symbols_.back().push_back(
            symbol(fmt::format("{}.{}{}", thread_.name, name, std::string(element, '\'')),
                   values.modulus(variable.type)));
      }
    }
  }

  std::vector<Spot> build() {
    spots_.push_back({.at = &kThreadStart});
    cells_at_.push_back(blank_cells());
    for (size_t spot = 0; spot < spots_.size(); ++spot) {
      std::vector<Branch> branches = branches_of(*spots_[spot].at, {.cells = cells_at_[spot]});
      spots_[spot].branches = std::move(branches);
    }
    refuse_loops_of_awaits();
    return std::move(spots_);
  }

 private:
  using Cells = std::vector<std::vector<Term>>;  // By variable and element.
  using Position = std::pair<Pc, std::vector<int64_t>>;

  // A way through the code so far.
  struct Way {
    Cells cells;
    Command command;
    Pc pc = kNone;
    bool retries = false;
    bool is_fresh = false;  // Since its thread's start it has taken no step, and has written no ring.
    std::vector<Position> rounds;
    std::set<uint32_t> goals;
  };

  Cells blank_cells() const {
    Cells cells;
    for (const Variable& variable : thread_.variables) {
      // One whose type has no useful bound is a temporary, which is set before it is read.
      cells.emplace_back(symbols_[cells.size()].size(), Term(std::max(variable.type.low, INT64_MIN / 2)));
    }
    return cells;
  }

  Term term_of(ExprId id, Way& way) const {
    const auto read = [&](const Expr& cell, Term index) {
      if (rings_.has(id_, cell.value)) return rings_.read(way.command, id_, cell.value, index);
      const std::vector<Term>& elements = way.cells[cell.value];
      Term value = elements[0];
      for (size_t element = 1; element < elements.size(); ++element) {
        value = ite(equal(index, element), elements[element], value);
      }
      return value;
    };
    return values_.term_of(id, read, way.command);
  }

  // An index must follow one cursor, so any other variable in it should be a constant.
  Address address_of(const WordRef& word, Way& way) const {
    const Term index = term_of(word.index, way);
    if (index.summands().size() > 1 &&
        !promotable(values_.program(), thread_, word.index, is_small_).empty()) {
      throw NotLinear{word.index};
    }
    return {word.array, index};
  }

  // A way for each value that the term can have within these bounds.
  static std::vector<std::pair<Way, int64_t>> split(const Way& way, Term term, int64_t low, int64_t high) {
    std::vector<std::pair<Way, int64_t>> ways;
    for (int64_t value = low; value <= high; ++value) {
      const Formula has_it = equal(term, value);
      if (!has_it.is(false)) ways.emplace_back(way, value).first.command.assume(has_it);
    }
    return ways;
  }

  // Sets one element, or all if that is kNone. The variable is of no account unless it is live at `way.pc`.
  std::vector<Way> assigned(Way way, uint32_t variable, uint32_t element, Term value) const {
    if (variable == kNone || !liveness_.live(id_, way.pc, variable)) return {std::move(way)};
    const Type& type = thread_.variables[variable].type;
    std::vector<Way> ways;
    const auto put = [&](Way into, Term term) {
      std::vector<Term>& elements = ways.emplace_back(std::move(into)).cells[variable];
      element == kNone ? void(std::ranges::fill(elements, term)) : void(elements[element] = term);
    };
    if (!is_small_[variable]) {
      put(std::move(way), value);
      return ways;
    }
    for (auto& [each, number] : split(way, value, type.low, type.high)) put(std::move(each), number);
    return ways;
  }

  std::vector<Branch> branches_of(const Instruction& at, Way way) {
    std::vector<Branch> branches;
    for (const Pc arm : at.arms) {
      way.pc = arm;
      branches.push_back({.action = {.at = &at, .thread = id_}, .edges = edges_from({way})});
    }
    if (at.code == Code::kChoose || at.code == Code::kEnd) return branches;
    Action action = action_of(at, way);
    const Term pick = term_of(at.pick.index, way);
    const Term signaled = term_of(at.post.signaled, way);
    const int64_t picks = at.pick.completion_queue == kNone ? std::ssize(at.pick.ids) : 1;
    const std::vector<Edge> edges =
        edges_after(at, {.cells = way.cells, .pc = at.next, .is_fresh = &at == &kThreadStart});
    for (const auto& [picking, index] : split(way, pick, 0, std::max<int64_t>(picks - 1, 0))) {
      for (const auto& [posting, signals] : split(picking, signaled, 0, 1)) {
        action.picked = at.pick.ids.empty() ? kNone : at.pick.ids[index];
        action.signaled = signals != 0;
        branches.push_back({posting.command, action, edges});
      }
    }
    return branches;
  }

  Action action_of(const Instruction& at, Way& way) const {
    Action action{.at = &at,
                  .thread = id_,
                  .word = address_of(at.code == Code::kPost ? at.post.remote : at.word, way),
                  .local = address_of(at.post.local, way),
                  .value = term_of(at.value, way),
                  .last = term_of(at.last, way),
                  .notice = term_of(at.post.notice, way),
                  .id = term_of(at.post.id, way),
                  .key = term_of(at.post.key, way),
                  .takes_id = at.id_variable != kNone && liveness_.live(id_, at.next, at.id_variable)};
    term_of(at.post.fence, way);  // It may fail.
    for (const ExprId value : at.post.values) action.values.push_back(term_of(value, way));
    return action;
  }

  std::vector<Edge> edges_after(const Instruction& at, const Way& way) {
    if (at.next == kNone) return {};
    std::vector<Way> ways;
    for (const Way& given : assigned(way, at.variable, kNone, results_.value)) {
      for (const Way& with_id : assigned(given, at.id_variable, kNone, results_.id)) {
        for (Way& each : assigned(with_id, at.which_variable, kNone, results_.which))
          ways.push_back(std::move(each));
      }
    }
    return edges_from(std::move(ways));
  }

  std::vector<Edge> edges_from(std::vector<Way> open) {
    std::vector<Edge> edges;
    while (!open.empty()) {
      effort_.spend(kEffortOfInstruction + open.back().command.statements().size());
      Way way = std::move(open.back());
      open.pop_back();
      const Instruction& at = thread_.code[way.pc];
      if (is_step(at.code) || at.code == Code::kAwait || at.code == Code::kEnd) {
        edges.push_back(edge_of(std::move(way)));
      } else if (at.code == Code::kFail) {
        edges.push_back({way.command.alarm(true, "a value out of range" + values_.at(at.where))});
      } else {
        std::vector<Way> ways = after_local(at, way);
        if (ways.empty()) edges.push_back({way.command});
        for (Way& next : ways) open.push_back(std::move(next));
      }
    }
    return edges;
  }

  // fragment.cc has refused the local instructions that are not here, but for those that only lead on.
  // There is no way on from a value that is surely out of range, and `way` then has its alarm.
  std::vector<Way> after_local(const Instruction& at, Way& way) const {
    if (at.code == Code::kRound && !is_new_round(at, way)) return {};
    const Term index = term_of(at.index, way);
    const Term value = term_of(at.value, way);
    way.pc = at.next;
    if (at.code == Code::kProgress) way.goals.insert(at.number);
    way.retries = way.retries || at.code == Code::kRetry;
    std::vector<Way> ways;
    if (at.code == Code::kAssert)
      way.command.alarm(equal(value, 0), "a failed assertion" + values_.at(at.where));
    if (at.code == Code::kBranch) {
      for (auto& [each, holds] : split(way, as_number(differ(value, 0)), 0, 1)) {
        ways.emplace_back(std::move(each)).pc = holds != 0 ? at.next : at.other;
      }
    } else if (at.code == Code::kAssign && rings_.has(id_, at.variable)) {
      assign_to_ring(at, index, value, way);
      ways.push_back(std::move(way));
    } else if (at.code == Code::kAssign && at.index == kNone) {
      ways = assigned(way, at.variable, kNone, value);
    } else if (at.code == Code::kAssign) {
      const int64_t size = thread_.variables[at.variable].size;
      for (const auto& [each, element] : split(way, index, 0, size - 1)) {
        for (Way& next : assigned(each, at.variable, element, value)) ways.push_back(std::move(next));
      }
    } else {
      ways.push_back(std::move(way));
    }
    return ways;
  }

  void assign_to_ring(const Instruction& at, Term index, Term value, Way& way) const {
    if (!liveness_.live(id_, way.pc, at.variable)) return;
    if (at.index == kNone) {
      if (!way.is_fresh)
        refuse("a long array that is declared after its thread's start" + values_.at(at.where));
      return;
    }
    rings_.write(way.command, id_, at.variable, index, value, &at - thread_.code.data() + 1);
    way.is_fresh = false;
  }

  // A loop with no step is unrolled, and so is not `endless`, if its small variables count its rounds. To
  // begin a round with the same ones again is an alarm.
  bool is_new_round(const Instruction& at, Way& way) const {
    Position position = position_of(way);
    const bool is_new = std::ranges::count(way.rounds, position) == 0;
    way.command.alarm(!is_new, "a loop with no step" + values_.at(at.where));
    way.rounds.push_back(std::move(position));
    return is_new;
  }

  // A kAwait is a spot, but no step.
  void refuse_loops_of_awaits() const {
    std::set<uint32_t> looping;
    for (uint32_t spot = 0; spot < spots_.size(); ++spot) {
      if (spots_[spot].at->code == Code::kAwait) looping.insert(spot);
    }
    const auto leaves = [&](uint32_t spot) {
      return std::ranges::none_of(spots_[spot].branches[0].edges, [&](const Edge& edge) {
        return !edge.retries && looping.contains(edge.to);
      });
    };
    while (std::erase_if(looping, leaves) != 0) effort_.spend(looping.size());
    if (!looping.empty()) refuse("a loop with no step" + values_.at(spots_[*looping.begin()].at->where));
  }

  Position position_of(const Way& way) const {
    Position position{way.pc, {}};
    for (uint32_t variable = 0; variable < way.cells.size(); ++variable) {
      if (!is_small_[variable] || !liveness_.live(id_, way.pc, variable)) continue;
      for (const Term value : way.cells[variable]) position.second.push_back(value.offset());
    }
    return position;
  }

  Edge edge_of(Way way) {
    const auto [known, is_new] = numbers_.try_emplace(position_of(way), spots_.size());
    Spot spot{.at = &thread_.code[way.pc]};
    Cells cells = blank_cells();
    std::vector<Update> updates;
    for (uint32_t variable = 0; variable < cells.size(); ++variable) {
      if (!liveness_.live(id_, way.pc, variable)) continue;
      cells[variable] = way.cells[variable];
      for (size_t element = 0; !is_small_[variable] && element < cells[variable].size(); ++element) {
        spot.live.push_back(symbols_[variable][element]);
        updates.push_back(
            {spot.live.back(), std::exchange(cells[variable][element], value_of(spot.live.back()))});
      }
    }
    if (is_new) {
      if (spots_.size() == kMostSpots) refuse(fmt::format("as many places as {} has", thread_.name));
      spots_.push_back(std::move(spot));
      cells_at_.push_back(std::move(cells));
    }
    return {way.command.set(std::move(updates)), known->second, way.retries, way.goals};
  }

  const Values& values_;
  const Liveness& liveness_;
  const Results& results_;
  const OwnRings& rings_;
  uint32_t id_;
  const Thread& thread_;
  const std::vector<bool>& is_small_;
  Effort& effort_;
  Cells symbols_;
  std::vector<Spot> spots_;
  std::vector<Cells> cells_at_;  // By spot.
  std::map<Position, uint32_t> numbers_;
};

}  // namespace

std::vector<Spot> flow_of(const Values& values, const Liveness& liveness, const Results& results,
                          const OwnRings& rings, uint32_t thread, Effort& effort) {
  const Thread& code = values.program().threads[thread];
  std::vector<bool> is_small;
  is_small.reserve(code.variables.size());
  for (const Variable& variable : code.variables) is_small.push_back(Values::is_small(variable.type));
  for (;;) {
    try {
      return FlowBuilder(values, liveness, results, rings, thread, is_small, effort).build();
    } catch (const NotLinear& obstacle) {
      const std::vector<uint32_t> variables = promotable(values.program(), code, obstacle.expr, is_small);
      if (variables.empty()) refuse(obstacle.what);
      const auto span = [&](uint32_t variable) {
        return code.variables[variable].type.high - code.variables[variable].type.low;
      };
      is_small[std::ranges::min(variables, {}, span)] = true;
    }
  }
}

}  // namespace ringcheck::induction
