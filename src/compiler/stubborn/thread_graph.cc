#include "compiler/stubborn/thread_graph.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "language/evaluate.h"

namespace ringcheck::compiler {
namespace {

constexpr size_t kMostGraphBytes = size_t{96} << 20U;
constexpr int kMostLocalInstructions = 2000;
constexpr uint64_t kMostEdges = 1024;  // Of one node. Others are worked out each time.

class NodeVariables final : public Environment {
 public:
  NodeVariables(const std::vector<int64_t>& values, const std::vector<size_t>& offsets)
      : values_(values), offsets_(offsets) {}
  int64_t variable(uint32_t variable, uint32_t element) const override {
    return values_[offsets_[variable] + element];
  }
  int64_t word(uint32_t /*address*/) const override { return 0; }

 private:
  const std::vector<int64_t>& values_;
  const std::vector<size_t>& offsets_;
};

}  // namespace

size_t ThreadGraph::Hash::operator()(const std::vector<int64_t>& key) const {
  return XXH3_64bits(key.data(), key.size() * sizeof(int64_t));
}

ThreadGraph::ThreadGraph(const Plan& plan, const Layout& layout) : plan_(plan), layout_(layout) {
  for (const Thread& thread : plan.program.threads) {
    std::vector<size_t>& offsets = offsets_.emplace_back(1, 0);
    for (const Variable& variable : thread.variables) {
      offsets.push_back(offsets.back() + variable.size);
    }
  }
}

void ThreadGraph::trim() {
  if (bytes_ > kMostGraphBytes) {
    index_.clear();
    nodes_.clear();
    bytes_ = 0;
  }
}

std::optional<int64_t> ThreadGraph::value(uint32_t thread, ExprId expr) const {
  if (expr == kNone) {
    return 0;
  }
  const Evaluation result = evaluate(plan_.program, expr, NodeVariables(values_, offsets_[thread]));
  return result.failure ? std::nullopt : std::optional(result.value);
}

Node& ThreadGraph::node_of(uint32_t thread, const uint64_t* state) {
  const ThreadLayout& own = layout_.threads[thread];
  const std::vector<Variable>& variables = plan_.program.threads[thread].variables;
  values_.resize(width(thread));
  for (uint32_t variable = 0; variable < variables.size(); ++variable) {
    if (own.scalar_of[variable] != kNone) {
      values_[offsets_[thread][variable]] =
          static_cast<int64_t>(static_cast<uint64_t>(own.scalars[own.scalar_of[variable]].read(state)) +
                               variables[variable].type.low);
    }
  }
  for (const auto& [variable, column] : own.arrays) {
    for (uint32_t element = 0; element < variables[variable].size; ++element) {
      values_[offsets_[thread][variable] + element] = column.read(state, element);
    }
  }
  return intern(thread, own.rests[own.position.read(state)]);
}

Node& ThreadGraph::intern(uint32_t thread, Pc pc) {
  const Program& program = plan_.program;
  const std::vector<Variable>& variables = program.threads[thread].variables;
  for (uint32_t variable = 0; variable < variables.size(); ++variable) {
    if (!plan_.liveness.live(thread, pc, variable)) {
      std::fill_n(&values_[offsets_[thread][variable]], variables[variable].size,
                  variables[variable].type.low);
    }
  }
  values_.resize(width(thread));
  values_.push_back(int64_t{thread} << 32U | pc);
  const auto [entry, is_new] = index_.try_emplace(values_);
  if (!is_new) {
    return *entry->second;
  }
  bytes_ += 2 * sizeof(Node) + values_.size() * sizeof(int64_t);
  const Instruction& at = program.threads[thread].code[pc];
  const auto operand = [&](ExprId expr) {
    return value(thread, expr).value();
  };  // Those of a step never fail.
  Node& node = *(entry->second = &nodes_.emplace_back());
  node.code = is_step(at.code) ? at.code : Code::kEnd;
  node.in_guard = at.in_guard;
  node.arms = at.arms.size();
  node.thread = thread;
  node.pc = pc;
  node.variables = &entry->first;
  node.subject = at.word.array != kNone ? program.arrays[at.word.array].first + operand(at.word.index)
                 : at.pick.ids.empty()  ? 0
                                        : at.pick.ids[operand(at.pick.index)];
  node.value = operand(at.value);
  node.last = operand(at.last);
  if (at.code == Code::kPost) {
    node.request = make_request(program, at.post, operand);
  }
  return node;
}

// Gives the next instruction, or nothing after a violation.
std::optional<Pc> ThreadGraph::run_local(uint32_t thread, const Instruction& at) {
  const std::optional<int64_t> index = value(thread, at.index);
  const std::optional<int64_t> result = value(thread, at.value);
  if (!index || !result || at.code == Code::kFail || (at.code == Code::kAssert && *result == 0)) {
    return std::nullopt;
  }
  if (at.code == Code::kAssign) {
    const uint32_t size = plan_.program.threads[thread].variables[at.variable].size;
    std::fill_n(&values_[offsets_[thread][at.variable] + *index], at.index == kNone ? size : 1, *result);
  }
  return at.code == Code::kBranch && *result == 0 ? at.other : at.next;
}

Edge ThreadGraph::run_to_step(uint32_t thread, Pc pc, bool in_guard) {
  const std::vector<Instruction>& code = plan_.program.threads[thread].code;
  Edge edge{.in_guard = in_guard};
  bool retried = false;
  for (int count = 0; count < kMostLocalInstructions; ++count) {
    const Instruction& at = code[pc];
    edge.in_guard = edge.in_guard && at.in_guard && at.code != Code::kAwait && at.code != Code::kChoose;
    if (at.code == Code::kRetry) {
      edge.fails = edge.fails || edge.in_guard;
      edge.in_guard = false;
    }
    const bool never_passes = at.code == Code::kRetry && std::exchange(retried, true);
    if (is_step(at.code) || at.code == Code::kEnd || never_passes) {
      edge.to = &intern(thread, never_passes ? at.next : pc);
      return edge;
    }
    if (at.code == Code::kReach || at.code == Code::kProgress) {
      edge.trail = edge.trail * 0x9e3779b1U + pc + 1;
    }
    const std::optional<Pc> next = run_local(thread, at);
    if (!next) {
      return {&violation_};
    }
    pc = *next;
  }
  return {&unknown_};
}

Edge ThreadGraph::add_edge(Node& node, int64_t result) {
  const Thread& thread = plan_.program.threads[node.thread];
  const Instruction& at = thread.code[node.pc];
  values_ = *node.variables;
  // A result that does not fit is one that no run gives.
  const auto set = [&](uint32_t variable, int64_t to) {
    if (variable != kNone) {
      values_[offsets_[node.thread][variable]] = to;
    }
    return variable == kNone ||
           (thread.variables[variable].type.low <= to && to <= thread.variables[variable].type.high);
  };
  const int64_t status = *apply(Op::kMod, result, kStatuses);
  const bool fits = at.code == Code::kPoll
                        ? set(at.variable, status) && set(at.id_variable, (result - status) / kStatuses)
                        : set(at.variable, result);
  const Edge edge = !fits                      ? Edge{&violation_}
                    : at.code == Code::kChoose ? run_to_step(node.thread, at.arms[result], true)
                                               : run_to_step(node.thread, at.next, at.in_guard);
  const uint64_t below = static_cast<uint64_t>(node.first_result) - result;
  if (node.edges.empty() || (below < kMostEdges && below + node.edges.size() <= kMostEdges)) {
    node.edges.insert(node.edges.begin(), node.edges.empty() ? 0 : below, Edge());
    bytes_ += node.edges.empty() ? 0 : below * sizeof(Edge);
    node.first_result = result;
  }
  if (const uint64_t index = static_cast<uint64_t>(result) - node.first_result; index < kMostEdges) {
    bytes_ += index < node.edges.size() ? 0 : (index + 1 - node.edges.size()) * sizeof(Edge);
    node.edges.resize(std::max(node.edges.size(), index + 1));
    node.edges[index] = edge;
  }
  return edge;
}

}  // namespace ringcheck::compiler
