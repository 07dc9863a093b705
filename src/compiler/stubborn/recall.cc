// Remembers the run-aheads of threads that met no conflict.
//
// Often only one thread matters to a test, and states that differ elsewhere put the same question about it.
// The question is all that the rest of the run-ahead can read, once the queues have been walked: the watches,
// the threads that matter, the ends that those use, and the words that matter. Who is to blame is left out,
// as it never decides whether there is a conflict.
#include "compiler/expander/way_search.h"
#include "compiler/stubborn/run_ahead.h"

namespace ringcheck::compiler {
namespace {

constexpr size_t kRecalledAnswers = 1 << 17;
constexpr uint64_t kLeastRecalledEffort = 48;

}  // namespace

void RunAhead::describe_facts(std::span<const Fact> facts) {
  ask(facts.size());
  for (const Fact& fact : facts) {
    ask(fact.value, uint64_t{fact.seer} << 32U | fact.additions);
  }
}

void RunAhead::describe_end(const Relevance::EndUse& use) {
  const EndId end = use.end;
  const auto supply = [&](EndId of, Supplies::Kind kind) {
    return supplies_.total(Supplies::id_of(of, kind));
  };
  uint64_t flags = 0;
  const auto add = [&](auto... truths) { ((flags = 2 * flags + (truths ? 1 : 0)), ...); };
  for (const EndId each : {end, peer_of(end)}) {
    const bool can_fail = now_.plan.can_fail[each];
    add(now_.directions[each].error, flows_[each].fails, is_held(each), can_fail && flows_[each].has_requests,
        can_fail && now_.fault_can_time_out(each), is_frozen(now_.directions[each].time_out));
  }
  if (const Flow& flow = flows_[end]; use.posts) {
    add(flow.fetch.open, flow.accept.open, flow.place.open, flow.serve.open, flow.acknowledge.open,
        flow.locked);
    ask(supply(end, Supplies::kAdditions));
    describe_facts(cell(notices_of(end)).facts);
  }
  ask(flags, (use.needs & of(Condition::kCompletion)) != 0 ? supply(end, Supplies::kCompletions) : 0);
  if (now_.plan.usage.ends[end].ids_read) {
    describe_facts(cell(ids_of(end)).facts);
  }
  if ((use.needs & of(Condition::kNotice)) != 0) {
    ask(supply(peer_of(end), Supplies::kNotices));
    describe_facts(notices_[peer_of(end)]);
    describe_facts(cell(notices_of(peer_of(end))).facts);
  }
}

void RunAhead::describe_words() {
  relevance_.describe_memory(question_);
  for (const uint32_t address : touched_) {
    if (const Cell& word = cells_[address]; relevance_.word_matters(address)) {
      ask(address, word.hidden_from, word.copies.size(), word.addends.size());
      describe_facts(word.facts);
      for (const Link& link : word.copies) {
        ask(link.to);
      }
      for (const Link& link : word.addends) {
        ask(link.to, link.end, supplies_.total(Supplies::id_of(link.end, Supplies::kAdditions)));
      }
    }
  }
}

RunAhead::Answer RunAhead::question() {
  question_.clear();
  watches_.describe(question_);
  for (uint32_t id = 0; id < now_.threads.size(); ++id) {
    const Node& node = *now_.threads[id].node;
    ask(relevance_.matters(id) ? node.serial : 0);
    if (relevance_.matters(id)) {
      ask(is_frozen(now_.threads[id].commit), node.code == Code::kFinishSettle && finishes_settling(node));
      for (const Relevance::EndUse& use : relevance_.ends_of(id)) {
        describe_end(use);
      }
    }
  }
  describe_words();
  const StateHash hash(question_);
  return {hash.rank, hash.rest};
}

// A recalled answer costs the same effort, so that no choice depends on what is remembered.
bool RunAhead::recall(const Answer& asked) {
  const Answer* known = answers_.empty() ? nullptr : &answers_[asked.rank % kRecalledAnswers];
  if (known == nullptr || known->rank != asked.rank || known->rest != asked.rest) {
    return false;
  }
  effort_ += known->effort;
  effort_saved_ += known->effort;
  return true;
}

void RunAhead::remember(const Answer& answer) {
  if (answer.effort >= kLeastRecalledEffort) {
    answers_.resize(kRecalledAnswers);
    answers_[answer.rank % kRecalledAnswers] = answer;
  }
}

}  // namespace ringcheck::compiler
