#include "compiler/stubborn/word_liveness.h"

#include <algorithm>
#include <map>

#include "language/evaluate.h"
#include "language/traverse.h"

namespace ringcheck::compiler {
namespace {

constexpr size_t kMostPoints = 20'000;
constexpr uint64_t kMostTriedValues = 1024;  // Of a variable that gets an unknown value.
constexpr uint64_t kMostLoopValues = 64;

uint64_t spread_of(const Type& type) { return static_cast<uint64_t>(type.high) - type.low; }

class WordFlow {
 public:
  WordFlow(const Plan& plan, uint32_t thread, const std::vector<bool>& arrays)
      : plan_(plan), program_(plan.program), id_(thread), thread_(program_.threads[thread]) {
    for (uint32_t array = 0; array < arrays.size(); ++array) {
      bases_.push_back(arrays[array] ? words_ : kNone);
      words_ += arrays[array] ? program_.arrays[array].size : 0;
    }
  }

  std::vector<std::vector<LiveWords>> solve() {
    const std::set<uint32_t> indices = index_variables();
    std::vector<std::vector<LiveWords>> by_pc(thread_.code.size());
    if (!explore(with_loop_bounds(indices)) && !explore(indices)) {
      return by_pc;
    }
    const std::vector<WordSet> live = propagate();
    for (size_t index = 0; index < points_.size(); ++index) {
      by_pc[points_[index]->first].push_back({points_[index]->second, live[index]});
    }
    return by_pc;
  }

 private:
  using Values = std::map<uint32_t, int64_t>;  // Of the followed variables that are live and known.
  using Point = std::pair<Pc, Values>;

  // The words of the chosen arrays that the instruction names, if any.
  const WordRef* word_of(const Instruction& at) const {
    const WordRef& word = at.code == Code::kPost ? at.post.local : at.word;
    return word.array != kNone && bases_[word.array] != kNone ? &word : nullptr;
  }

  void add_variables(ExprId expr, std::set<uint32_t>& variables) const {
    for_each_part(program_, expr, [&](const Expr& part) {
      if (part.op == Op::kVar && thread_.variables[part.value].size == 1) {
        variables.insert(part.value);
      }
    });
  }

  std::set<uint32_t> with_inputs(std::set<uint32_t> variables) const {
    for (size_t known = 0; std::exchange(known, variables.size()) != variables.size();) {
      for (const Instruction& at : thread_.code) {
        add_variables(at.code == Code::kAssign && variables.contains(at.variable) ? at.value : kNone,
                      variables);
      }
    }
    return variables;
  }

  std::set<uint32_t> index_variables() const {
    std::set<uint32_t> variables;
    for (const Instruction& at : thread_.code) {
      add_variables(word_of(at) != nullptr ? word_of(at)->index : kNone, variables);
    }
    return with_inputs(variables);
  }

  // Adds the small variables that these are compared with.
  std::set<uint32_t> with_loop_bounds(const std::set<uint32_t>& indices) const {
    std::set<uint32_t> variables = indices;
    for (const Instruction& at : thread_.code) {
      std::set<uint32_t> compared;
      add_variables(at.code == Code::kBranch && !at.in_guard ? at.value : kNone, compared);
      if (std::ranges::find_first_of(compared, indices) != compared.end()) {
        std::ranges::copy_if(compared, std::inserter(variables, variables.end()), [&](uint32_t variable) {
          return spread_of(thread_.variables[variable].type) <= kMostLoopValues;
        });
      }
    }
    return with_inputs(variables);
  }

  std::optional<int64_t> value_of(ExprId expr, const Values& values) const {
    return expr == kNone ? 0 : known_value(program_, expr, [&](uint32_t variable) {
      return values.contains(variable) ? std::optional(values.at(variable)) : std::nullopt;
    });
  }

  void add_point(size_t from, Pc pc, Values values) {
    std::erase_if(values, [&](const auto& entry) { return !plan_.liveness.live(id_, pc, entry.first); });
    const auto [entry, is_new] = indices_.try_emplace({pc, std::move(values)}, points_.size());
    if (is_new) {
      points_.push_back(&entry->first);
      before_.emplace_back();
    }
    before_[entry->second].push_back(from);
    ++edges_;
  }

  void go_on(size_t index, const std::set<uint32_t>& followed) {
    auto [pc, values] = *points_[index];
    const Instruction& at = thread_.code[pc];
    const std::optional<int64_t> value = value_of(at.value, values);
    const bool is_known = value && at.code == Code::kAssign;
    values.erase(at.variable);
    values.erase(at.id_variable);
    const Type type = followed.contains(at.variable) ? thread_.variables[at.variable].type : Type();
    if (followed.contains(at.variable) && (is_known || spread_of(type) < kMostTriedValues)) {
      for (uint64_t offset = 0; offset <= (is_known ? 0 : spread_of(type)); ++offset) {
        // A value outside the type is a violation.
        if (const int64_t each = values[at.variable] = is_known ? value.value_or(0) : type.low + offset;
            fit(type, each)) {
          add_point(index, at.next, values);
        }
      }
    } else if (at.code == Code::kBranch && value) {
      add_point(index, value != 0 ? at.next : at.other, values);
    } else {
      for_each_target(at, [&](Pc next) { add_point(index, next, values); });
    }
  }

  // Gives false if there are too many points.
  bool explore(const std::set<uint32_t>& followed) {
    indices_.clear();
    points_.clear();
    before_.clear();
    edges_ = 0;
    Values first;
    for (const uint32_t variable : followed) {
      first[variable] = thread_.variables[variable].type.low;
    }
    add_point(0, 0, first);
    for (size_t index = 0; index < points_.size(); ++index) {
      if (points_.size() > kMostPoints || edges_ > 4 * kMostPoints) {
        return false;
      }
      go_on(index, followed);
    }
    return true;
  }

  // Takes the words that are live after a point to those that are live before it.
  void step_back(const Point& point, WordSet& live) const {
    const Instruction& at = thread_.code[point.first];
    if (const WordRef* word = word_of(at)) {
      const int64_t size = program_.arrays[word->array].size;
      const int64_t words = at.code == Code::kPost ? at.post.words : 1;
      const std::optional<int64_t> index = value_of(word->index, point.second);
      const bool reads = at.code != Code::kStore;
      if (index && *index >= 0 && *index <= size - words) {
        live.set(bases_[word->array] + *index, words, reads);
      } else if (!index && reads) {
        live.set(bases_[word->array], size, true);
      }
    }
  }

  std::vector<WordSet> propagate() const {
    std::vector<WordSet> live(points_.size(), WordSet(words_));
    std::set<size_t> work;
    for (size_t index = 0; index < points_.size(); ++index) {
      step_back(*points_[index], live[index]);
      work.insert(index);
    }
    while (!work.empty()) {
      const size_t index = work.extract(std::prev(work.end())).value();
      for (const size_t earlier : before_[index]) {
        WordSet more = live[index];
        step_back(*points_[earlier], more);
        if (!more.is_subset_of(live[earlier])) {
          live[earlier] |= more;
          work.insert(earlier);
        }
      }
    }
    return live;
  }

  const Plan& plan_;
  const Program& program_;
  uint32_t id_;
  const Thread& thread_;
  std::vector<uint32_t> bases_;  // The number of each array's first word, or kNone.
  uint32_t words_ = 0;

  std::map<Point, size_t> indices_;
  std::vector<const Point*> points_;
  std::vector<std::vector<size_t>> before_;
  size_t edges_ = 0;
};

}  // namespace

std::vector<std::vector<LiveWords>> live_words(const Plan& plan, uint32_t thread,
                                               const std::vector<bool>& arrays) {
  return WordFlow(plan, thread, arrays).solve();
}

}  // namespace ringcheck::compiler
