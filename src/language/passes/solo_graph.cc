#include "language/passes/solo_graph.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "language/evaluate.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

bool others_may_write(const Program& program, const Thread& thread, uint32_t array) {
  return std::ranges::any_of(program.threads, [&](const Thread& each) {
    return std::ranges::any_of(each.code, [&](const Instruction& at) {
      const bool is_harmless = at.code == Code::kLoad || (at.code == Code::kStore && &each == &thread);
      return at.post.remote.array == array || at.post.local.array == array ||
             (at.word.array == array && !is_harmless);
    });
  });
}

// The arrays of words count as variables, numbered after the thread's own.
class SoloSearch {
 public:
  SoloSearch(const Program& program, const Thread& thread) : program_(program), thread_(thread) {
    for (const Variable& variable : thread.variables) {
      is_followed_.push_back(variable.size <= kFew && variable.type.sequence == kNone);
    }
    for (uint32_t array = 0; array < program.arrays.size(); ++array) {
      is_followed_.push_back(program.arrays[array].size <= kFew &&
                             program.arrays[array].type.sequence == kNone &&
                             !others_may_write(program, thread, array));
    }
    while (!fits()) drop_widest_variables();
  }

  size_t states() const { return states_.size(); }
  const std::vector<SoloGraph::Edge>& edges() const { return edges_; }

 private:
  static constexpr uint32_t kFew = 16;  // Elements of an array, or results of a step.
  static constexpr size_t kStates = 20000;

  using Values = std::map<std::pair<uint32_t, uint32_t>, int64_t>;  // Those known, by variable and element.
  using State = std::pair<Pc, Values>;

  struct Reader : Environment {
    explicit Reader(const Values& known) : values(known) {}
    int64_t variable(uint32_t id, uint32_t element) const override {
      const auto found = values.find({id, element});
      is_known = is_known && found != values.end();
      return is_known ? found->second : 0;
    }
    int64_t word(uint32_t /*address*/) const override { return 0; }  // Only properties read words.

    const Values& values;
    mutable bool is_known = true;
  };

  std::optional<int64_t> value_of(ExprId id, const Values& values) const {
    bool has_length = false;
    for_each_part(program_, id, [&](const Expr& part) {
      has_length = has_length || part.op == Op::kLength || part.op == Op::kNear;
    });
    if (!has_length) {
      const Reader reader(values);
      const Evaluation result = evaluate(program_, id, reader);
      if (reader.is_known && !result.failure) return result.value;
      if (reader.is_known) return std::nullopt;
    }
    return known_value(program_, id, [&](uint32_t variable) {
      const auto found = values.find({variable, 0});
      return found == values.end() ? std::nullopt : std::optional(found->second);
    });
  }

  // With no `element`, it applies to the whole variable.
  Values with(Values values, uint32_t variable, std::optional<int64_t> value,
              std::optional<int64_t> element = std::nullopt) const {
    if (variable == kNone || !is_followed_[variable]) return values;
    const size_t own = thread_.variables.size();
    const uint32_t size =
        variable < own ? thread_.variables[variable].size : program_.arrays[variable - own].size;
    for (uint32_t each = 0; each < size; ++each) {
      if (element && *element != each) continue;
      values.erase({variable, each});
      if (value) values[{variable, each}] = *value;
    }
    return values;
  }

  uint32_t variable_for(const WordRef& word) const { return thread_.variables.size() + word.array; }

  uint32_t number_of(State state) {
    const auto [entry, is_new] = numbers_.try_emplace(std::move(state), states_.size());
    if (is_new) states_.push_back(&entry->first);
    return entry->second;
  }

  void expand(uint32_t from) {
    const Pc pc = states_[from]->first;
    Values values = states_[from]->second;
    const Instruction& at = thread_.code[pc];
    const auto go_to = [&](Pc next, const Values& after, bool fails = false) {
      edges_.push_back({.from = from, .to = number_of({next, after}), .pc = pc, .fails = fails});
    };
    if (at.code == Code::kBranch || at.code == Code::kAssert) {
      const auto holds = value_of(at.value, values);
      if (holds != 0) go_to(at.next, values);
      if (at.code == Code::kBranch && holds.value_or(0) == 0) go_to(at.other, values);
    } else if (at.code == Code::kAssign || at.code == Code::kStore) {
      const ExprId index = at.code == Code::kStore ? at.word.index : at.index;
      const auto element = index == kNone ? std::nullopt : value_of(index, values);
      const auto value = index == kNone || element ? value_of(at.value, values) : std::nullopt;
      go_to(at.next,
            with(values, at.code == Code::kStore ? variable_for(at.word) : at.variable, value, element));
    } else {
      if (at.code == Code::kChoose) {
        std::erase_if(values, [&](const auto& each) {
          const uint32_t id = each.first.first;
          return id < thread_.variables.size() && thread_.variables[id].name.empty();
        });
      }
      values = with(with(values, at.id_variable, std::nullopt), at.which_variable, std::nullopt);
      for (const auto result : results(at, values)) {
        for_each_target(at, [&](Pc next) { go_to(next, with(values, at.variable, result), result != 0); });
      }
    }
  }

  std::vector<std::optional<int64_t>> results(const Instruction& at, const Values& values) const {
    if (at.variable == kNone) return {0};
    if (!is_step(at.code)) return {std::nullopt};
    if (at.code == Code::kLoad) {
      const std::optional<int64_t> element = at.word.index == kNone ? 0 : value_of(at.word.index, values);
      const auto found = element ? values.find({variable_for(at.word), *element}) : values.end();
      if (found != values.end()) return {found->second};
    }
    const auto gives = kInstructions[at.code].gives;
    std::optional<int64_t> low = 0;
    std::optional<int64_t> high;
    if (gives == InstructionRow::kStatus) high = kRefusedStatus + 1;  // ACCESS is the last.
    if (gives == InstructionRow::kTruth) high = 1;
    if (at.code == Code::kAny) {
      low = value_of(at.value, values);
      high = value_of(at.last, values);
    }
    if (!low || !high || static_cast<uint64_t>(*high) - static_cast<uint64_t>(*low) >= kFew)
      return {std::nullopt};
    std::vector<std::optional<int64_t>> all;
    for (int64_t above = 0; above <= *high - *low; ++above) all.emplace_back(*low + above);
    return all;
  }

  bool fits() {
    Interruptible::end_if_stopped();
    numbers_.clear();
    states_.clear();
    edges_.clear();
    Values start;
    for (uint32_t id = 0; id < thread_.variables.size(); ++id) {
      if (!thread_.variables[id].name.empty())
        start = with(std::move(start), id, thread_.variables[id].type.low);
    }
    for (uint32_t array = 0; array < program_.arrays.size(); ++array) {
      start = with(std::move(start), variable_for({.array = array}), program_.arrays[array].initial);
    }
    number_of({0, start});
    for (uint32_t from = 0; from < states_.size(); ++from) {
      if (states_.size() > kStates + thread_.code.size()) return false;
      expand(from);
    }
    return true;
  }

  void drop_widest_variables() {
    std::vector<std::set<std::pair<uint32_t, int64_t>>> seen(is_followed_.size());
    size_t most = 0;
    for (const State* state : states_) {
      for (const auto& [place, value] : state->second) {
        seen[place.first].emplace(place.second, value);
        most = std::max(most, seen[place.first].size());
      }
    }
    for (uint32_t id = 0; id < seen.size(); ++id) {
      if (seen[id].size() == most) is_followed_[id] = false;
    }
  }

  const Program& program_;
  const Thread& thread_;
  std::vector<bool> is_followed_;  // By variable.
  std::map<State, uint32_t> numbers_;
  std::vector<const State*> states_;
  std::vector<SoloGraph::Edge> edges_;
};

}  // namespace

SoloGraph::SoloGraph(const Program& program, const Thread& thread) {
  const SoloSearch search(program, thread);
  edges_ = search.edges();
  edges_into_.resize(search.states());
  for (uint32_t index = 0; index < edges_.size(); ++index) edges_into_[edges_[index].to].push_back(index);
}

std::vector<bool> SoloGraph::can_reach(const EdgeTest& is_target, const EdgeTest& is_barred) const {
  std::vector<bool> can(edges_into_.size());
  std::vector<uint32_t> work;
  const auto follow = [&](const Edge& edge) {
    if (can[edge.from] || is_barred(edge)) return;
    can[edge.from] = true;
    work.push_back(edge.from);
  };
  for (const Edge& edge : edges_) {
    if (is_target(edge)) follow(edge);
  }
  while (!work.empty()) {
    const uint32_t state = work.back();
    work.pop_back();
    for (const uint32_t index : edges_into_[state]) follow(edges_[index]);
  }
  return can;
}

}  // namespace ringcheck::language
