// The threads of a variant as graphs, which grow as the run-ahead asks for them.
//
// A node is a thread at a step, with the values of its live variables, so the step's operands are numbers. An
// edge is what the thread does up to its next step, given the step's result. Threads meet the same values in
// very many states, so nearly all running ahead follows pointers and evaluates nothing. What a call gives
// never depends on what is remembered. For one thread at a time.
#pragma once

#include <deque>
#include <unordered_map>
#include <vector>

#include "compiler/layout/layout.h"

namespace ringcheck::compiler {

// A post with its operands evaluated. Words are named by address.
struct Request {
  const Post* post = nullptr;
  uint32_t remote = 0;
  uint32_t local = 0;
  bool signaled = false;
  int64_t id = 0;
  int64_t notice = 0;
  std::vector<int64_t> values;
};

template <typename ValueOf>
Request make_request(const Program& program, const Post& post, const ValueOf& value_of) {
  const auto value = [&](const ExprId& operand) -> int64_t {
    return operand == kNone ? 0 : value_of(operand);
  };
  const auto address = [&](const WordRef& word) -> uint32_t {
    return word.array == kNone ? 0 : program.arrays[word.array].first + value(word.index);
  };
  Request request{&post,          address(post.remote), address(post.local), value(post.signaled) != 0,
                  value(post.id), value(post.notice)};
  for (const ExprId& each : post.values) {
    request.values.push_back(value(each));
  }
  return request;
}

struct Node;

struct Edge {
  Node* to = nullptr;
  uint32_t trail = 0;     // A hash of the coverage points on the way.
  bool fails = false;     // The guard that the step is part of was false, and nothing else happened.
  bool in_guard = false;  // The next step is part of the same try of that guard.
  bool operator==(const Edge&) const = default;
};

// Sixteen small counters, as supplies.h uses them.
using Balances = int8_t __attribute__((vector_size(16)));

struct Node {
  // What the run-ahead has noted here. It is stale unless `run` is that run-ahead's number.
  Balances balances{};
  uint64_t run = 0;
  uint64_t needs = 0;
  uint32_t values_followed = 0;
  uint8_t raises = 0;
  bool queued = false;
  bool listening = false;
  bool parked = false;

  Code code = Code::kEnd;  // A violation is an end too.
  bool in_guard = false;
  uint8_t arms = 0;
  uint32_t thread = 0;
  uint32_t subject = 0;  // The address, end or stream that the step names.
  int64_t first_result = 0;
  std::vector<Edge> edges;  // By result, from `first_result` on. Some may be missing.
  Pc pc = kNone;
  int64_t value = 0;  // What it stores; or for `any`, its lowest value.
  int64_t last = 0;
  const std::vector<int64_t>* variables = nullptr;
  Request request;

  // What a processor's atomic leaves in a word that held `old`.
  int64_t update_of(int64_t old) const {
    return code == Code::kCpuFetchAdd ? static_cast<int64_t>(static_cast<uint64_t>(old) + value)
           : old == last              ? value
                                      : old;
  }
};

class ThreadGraph {
 public:
  // A poll's result is its status, plus this many times its id.
  static constexpr int64_t kStatuses = 3;

  ThreadGraph(const Plan& plan, const Layout& layout);

  Node& node_of(uint32_t thread, const uint64_t* state);

  // The result of a `choose` is an arm, and that of a step which gives nothing is 0.
  Edge follow(Node& node, int64_t result) {
    const uint64_t index = static_cast<uint64_t>(result) - node.first_result;
    return index < node.edges.size() && node.edges[index].to != nullptr ? node.edges[index]
                                                                        : add_edge(node, result);
  }

  // Where an edge ends whose work on variables is too long to follow.
  const Node* unknown() const { return &unknown_; }
  bool agree(const Edge& a, const Edge& b) const { return a == b && a.to != unknown(); }
  size_t width(uint32_t thread) const { return offsets_[thread].back(); }

  // Forgets all nodes if they take much memory.
  void trim();

 private:
  struct Hash {
    size_t operator()(const std::vector<int64_t>& key) const;
  };

  Edge add_edge(Node& node, int64_t result);
  Edge run_to_step(uint32_t thread, Pc pc, bool in_guard);
  std::optional<Pc> run_local(uint32_t thread, const Instruction& at);
  Node& intern(uint32_t thread, Pc pc);
  std::optional<int64_t> value(uint32_t thread, ExprId expr) const;

  const Plan& plan_;
  const Layout& layout_;
  std::vector<std::vector<size_t>> offsets_;  // Of each thread's variables in `values_`, then their end.
  std::vector<int64_t> values_;               // Of the thread in hand. A node's key adds its thread and pc.
  std::unordered_map<std::vector<int64_t>, Node*, Hash> index_;
  std::deque<Node> nodes_;
  size_t bytes_ = 0;
  Node violation_;
  Node unknown_;
};

}  // namespace ringcheck::compiler
