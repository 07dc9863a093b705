// The run-ahead of threads, over the nodes of their graphs.
#include <algorithm>

#include "compiler/stubborn/run_ahead.h"

namespace ringcheck::compiler {
namespace {

// This lane of a node's balances is 1 within a try of a guard that began before the state.
constexpr int kOldGuard = Supplies::kLanes;
constexpr uint8_t kMostRaises = 2;  // After these, a balance that grows again is taken to have no bound.
constexpr int64_t kMostId = int64_t{1} << 60U;

bool any(Balances lanes) { return std::bit_cast<__int128>(lanes) != 0; }

}  // namespace

void RunAhead::start_buffer(uint32_t id) {
  const ThreadView& view = now_.threads[id];
  const bool commits = !is_frozen(view.commit);
  for (size_t index = 0; index < view.stores.size(); ++index) {
    const auto [address, value] = view.stores[index];
    if (commits) {
      write(address, value, view.commit);
    } else {
      add_fact(address, {value, 0, id});
      cell(address).hidden_from = id;
    }
  }
  for (size_t index = 0; commits && index < view.posts.size(); ++index) {
    const auto& [end, request] = view.posts[index];
    watches_.on_call(id, *now_.plan.buffered_posts[id].begin(), end, view.commit);
    const uint32_t made = post(end, request, view.commit);
    for (const auto kind : {Supplies::kCompletions, Supplies::kNotices, Supplies::kAdditions}) {
      supplies_.add(Supplies::id_of(end, kind), made >> kind & 1U);
    }
  }
}

void RunAhead::start_threads() {
  for (EndId end = 0; end < possible_.size(); ++end) {
    possible_[end] = possible_by_post(end);
  }
  relevance_.find(watches_, frozen_, possible_);
  Balances balances{};
  balances[kOldGuard] = 1;
  for (uint32_t id = 0; id < now_.threads.size(); ++id) {
    if (const ThreadView& view = now_.threads[id]; relevance_.matters(id)) {
      reach({.to = view.node, .in_guard = view.node->in_guard}, balances,
            view.step != 0 ? view.step : unblocker(view));
    }
  }
}

// Who must move before a thread that waits can, as far as the run-ahead would not find that out.
Actors RunAhead::unblocker(const ThreadView& view) const {
  const Node& node = *view.node;
  const Actors commit =
      needs(node.code, of(Condition::kStoreRoom, Condition::kStoresCommitted, Condition::kPostsSent))
          ? view.commit
          : 0;
  return node.code == Code::kPost ? view.commit | flows_[node.subject].acknowledge.needs : commit;
}

void RunAhead::reach(const Edge& edge, Balances balances, Actors needs) {
  Node& node = *edge.to;
  spend(1, needs);
  if (node.code == Code::kEnd) {
    if (&node == now_.graph.unknown()) {
      watches_.give_up(needs);
    }
    return;
  }
  balances[kOldGuard] &= edge.in_guard ? 1 : 0;
  if (node.run != run_) {
    node.run = run_;
    node.balances = balances;
    node.needs = needs;
    node.raises = 0;
    node.queued = node.listening = node.parked = false;
    spend(now_.graph.width(node.thread) / 32, needs);
  } else if (const Balances raised = balances > node.balances; any(raised)) {
    node.raises += node.queued ? 0 : 1;
    const Balances widened = (balances > 0) & Supplies::kMost;
    node.balances = raised ? (node.raises > kMostRaises ? widened : balances) : node.balances;
  } else {
    return;
  }
  node.values_followed = 0;
  enqueue(node);
}

void RunAhead::enqueue(Node& node) {
  if (!std::exchange(node.queued, true)) {
    queue_.push_back(&node);
  }
}

void RunAhead::park(Node& node) {
  if (!std::exchange(node.parked, true)) {
    parked_[node.subject / 2].push_back(&node);
  }
}

// A thread that counts what it makes need not be told of it.
void RunAhead::wake(EndId end, uint32_t maker) {
  std::erase_if(parked_[end / 2], [&](Node* node) {
    node->parked = node->thread == maker;
    if (!node->parked) {
      enqueue(*node);
    }
    return !node->parked;
  });
}

RunAhead::Cell& RunAhead::listen(Node& node, uint32_t id) {
  Cell& source = cell(id);
  if (!std::exchange(node.listening, true)) {
    source.listeners.push_back(&node);
  }
  return source;
}

void RunAhead::follow_facts(Node& node, uint32_t id, Balances balances) {
  const Cell& source = listen(node, id);
  const bool sees_memory = source.hidden_from != node.thread;
  for (uint32_t index = std::exchange(node.values_followed, source.facts.size()); index < source.facts.size();
       ++index) {
    const Fact& fact = source.facts[index];
    if (fact.seer == kNone ? sees_memory : fact.seer == node.thread) {
      reach(now_.graph.follow(node, fact.value), balances, node.needs | fact.needs);
    }
  }
}

void RunAhead::visit(Node& node) {
  node.queued = false;
  const bool commits = !is_frozen(now_.threads[node.thread].commit);
  if (is_on_end(node.code)) {
    return visit_call(node);
  }
  if (node.code == Code::kLoad) {
    watches_.on_load(node, node.balances[kOldGuard] != 0, node.needs);
    follow_facts(node, node.subject, node.balances);
  } else if (node.code == Code::kChoose) {
    for (size_t arm = 0; arm < node.arms; ++arm) {
      go_on(node, arm);
    }
  } else if (node.code == Code::kAny) {
    for (int64_t value = node.value; !stopped(); ++value) {
      go_on(node, value);
      if (value == node.last) {
        break;
      }
    }
  } else if (node.code == Code::kStore) {
    if (commits) {
      write(node.subject, node.value, node.needs | now_.threads[node.thread].commit);
    } else {
      add_fact(node.subject, {node.value, node.needs, node.thread});
    }
    go_on(node, 0);
  } else if (node.code == Code::kDeliver) {
    watches_.on_delivery(node.subject, node.needs);
    go_on(node, 0);
  } else if (is_cpu_atomic(node.code) && commits) {
    visit_cpu_atomic(node);
  } else if (is_fence(node.code) && (commits || node.code != Code::kFence)) {
    go_on(node, 0, node.code == Code::kFence ? now_.threads[node.thread].commit : 0);
  }
}

void RunAhead::visit_cpu_atomic(Node& node) {
  read(node.subject, node.needs);
  const Cell& word = listen(node, node.subject);
  while (node.values_followed < word.facts.size() && !stopped()) {
    if (const Fact fact = word.facts[node.values_followed++]; fact.seer == kNone) {
      if (node.code == Code::kCpuFetchAdd || fact.value == node.last) {
        write(node.subject, node.update_of(fact.value), node.needs | fact.needs);
      }
      go_on(node, fact.value, fact.needs);
    }
  }
}

void RunAhead::visit_call(Node& node) {
  const EndId end = node.subject;
  if (node.code == Code::kPost) {
    return visit_post(node);
  }
  if (node.code == Code::kPoll) {
    return visit_poll(node);
  }
  if (node.code == Code::kRecv) {
    return visit_recv(node);
  }
  watches_.on_call(node.thread, node.pc, end, node.needs);
  if (is_test(node.code)) {
    visit_test(node);
  } else if (node.code == Code::kFinishSettle) {
    if (finishes_settling(node)) {
      go_on(node, 0, flows_[peer_of(end)].place.needs);
    }
  } else {
    if (node.code == Code::kClose) {
      fail(end, node.needs);
    }
    go_on(node, 0);
  }
}

// The notices that are already posted come in their order, and any that are posted later come after them.
void RunAhead::visit_recv(Node& node) {
  const EndId from = peer_of(node.subject);
  Balances balances = node.balances;
  const auto received = supplies_.received(node.thread, from, balances);
  if (!supplies_.take(node.thread, Supplies::id_of(from, Supplies::kNotices), balances)) {
    return park(node);
  }
  watches_.on_call(node.thread, node.pc, node.subject, node.needs);
  const std::vector<Fact>& posted = notices_[from];
  const auto [fewest, most] = received.value_or(std::pair(0, Supplies::kUnlimited));
  const auto after = [&](int64_t first, int64_t last) {
    if (received) {
      supplies_.set_received(node.thread, from, first + 1, last + 1, balances);
    }
    return balances;
  };
  for (int64_t index = fewest; index <= most && index < std::ssize(posted); ++index) {
    reach(now_.graph.follow(node, posted[index].value), after(index, index),
          node.needs | posted[index].needs);
  }
  if (most >= std::ssize(posted)) {
    follow_facts(node, notices_of(from), after(std::max(fewest, std::ssize(posted)), most));
  }
}

// A `settle` that begins later waits for all that is in the placement queue now.
bool RunAhead::finishes_settling(const Node& node) const {
  const EndId from = peer_of(node.subject);
  return !is_held(from) ||
         (&node == now_.threads[node.thread].node &&
          now_.layout.directions[from].settles.at(node.thread).read(now_.state) <= flows_[from].first_frozen);
}

void RunAhead::visit_post(Node& node) {
  const EndId end = node.subject;
  const ThreadView& view = now_.threads[node.thread];
  Balances balances = node.balances;
  if (!is_frozen(view.commit)) {
    watches_.on_call(node.thread, node.pc, end, node.needs);
    const uint32_t made = post(end, node.request, node.needs | view.commit);
    for (const auto kind : {Supplies::kCompletions, Supplies::kNotices, Supplies::kAdditions}) {
      if ((made >> kind & 1U) != 0 && supplies_.make(node.thread, Supplies::id_of(end, kind), balances)) {
        wake(end, supplies_.counts(node.thread, Supplies::id_of(end, kind)) ? node.thread : kNone);
      }
    }
  } else if (now_.plan.is_fenced_post(node.thread, node.pc)) {
    return;
  } else {
    watches_.on_call(node.thread, node.pc, end, node.needs);
    watches_.on_buffered_post(node.thread, end, node.needs);
  }
  reach(now_.graph.follow(node, 0), balances, node.needs);
}

// An end that may fail is taken to give any number of error completions.
void RunAhead::visit_poll(Node& node) {
  const EndId end = node.subject;
  const Flow& flow = flows_[end];
  Balances taken = node.balances;
  const bool succeeds = supplies_.take(node.thread, Supplies::id_of(end, Supplies::kCompletions), taken);
  Balances failed = node.balances;
  if (!succeeds || !flow.fails) {
    park(node);
  }
  if (succeeds || flow.fails) {
    watches_.on_call(node.thread, node.pc, end,
                     node.needs | (succeeds ? flow.completion_needs : flow.failure_needs));
  }
  const auto give = [&](int64_t id, Actors needs) {
    const int64_t result = id * ThreadGraph::kStatuses;
    if (succeeds) {
      reach(now_.graph.follow(node, result), taken, needs | flow.completion_needs);
    }
    for (int64_t status = 1; flow.fails && status < ThreadGraph::kStatuses; ++status) {
      supplies_.forget(node.thread, end, failed);
      reach(now_.graph.follow(node, result + status), failed, needs | flow.failure_needs);
    }
  };
  if (!now_.plan.usage.ends[end].ids_read) {
    return give(0, node.needs);
  }
  for (const Fact& id : listen(node, ids_of(end)).facts) {
    if (id.value < -kMostId || id.value > kMostId) {
      return watches_.give_up(node.needs);
    }
    give(id.value, node.needs | id.needs);
  }
}

void RunAhead::visit_test(Node& node) {
  const EndId end = node.subject;
  const Flow& flow = flows_[end];
  const DirectionView& view = now_.directions[end];
  Balances unused = node.balances;
  Gate holds{true, flow.acknowledge.needs};
  if (node.code == Code::kHasCompletion) {
    const bool supplied = supplies_.take(node.thread, Supplies::id_of(end, Supplies::kCompletions), unused);
    holds = {supplied || flow.fails, supplied ? flow.completion_needs : flow.failure_needs};
  } else if (node.code == Code::kHasNotice) {
    holds = {supplies_.take(node.thread, Supplies::id_of(peer_of(end), Supplies::kNotices), unused), 0};
    const std::vector<Fact>& notices =
        notices_[peer_of(end)].empty() ? cell(notices_of(peer_of(end))).facts : notices_[peer_of(end)];
    holds.needs = notices.empty() ? 0 : notices[0].needs;
  } else if (node.code == Code::kFailed) {
    holds = {flow.fails, flow.failure_needs};
  } else if (node.code == Code::kDrained) {
    holds = {flow.fails && !is_held(end), flow.failure_needs | flow.place.needs};
  }
  if (holds.open) {
    go_on(node, 1, holds.needs);
  } else {
    park(node);
  }
  if (node.code != Code::kFailed || !view.error) {
    go_on(node, 0);
  }
}

}  // namespace ringcheck::compiler
