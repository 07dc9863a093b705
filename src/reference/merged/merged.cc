#include "reference/merged/merged.h"

#include <algorithm>

#include "language/doorbells.h"
#include "merge/action.h"
#include "merge/lanes.h"
#include "reference/fabric/rules.h"
#include "reference/merged/forget.h"
#include "reference/merged/key.h"
#include "reference/merged/step_builder.h"

namespace ringcheck {
namespace {

using merged::StepBuilder;

// The order of listing decides which of several shortest traces is found. The other actions follow in the
// order of their table.
// clang-format off
constexpr std::array kListedFirst = {
    ActionKind::kFetch, ActionKind::kAccept, ActionKind::kAcknowledge, ActionKind::kVanish, ActionKind::kAtomic,
    ActionKind::kExecute, ActionKind::kOvertake, ActionKind::kAnswer, ActionKind::kNoReceive, ActionKind::kPlace,
    ActionKind::kSample, ActionKind::kReturn, ActionKind::kTimeOut, ActionKind::kTimeOutByLoss,
    ActionKind::kTimeOutByLinkFailure, ActionKind::kTimeOutOnFailedPath, ActionKind::kAcceptStale,
    ActionKind::kLoseStale, ActionKind::kDeny, ActionKind::kGetDenial, ActionKind::kPieceAtRequester,
    ActionKind::kPieceAtResponder, ActionKind::kRepeatWord, ActionKind::kCompleteAny, ActionKind::kResendWord,
    ActionKind::kLand, ActionKind::kInvalidate, ActionKind::kKillAdapter, ActionKind::kFallSilent};
// clang-format on

template <typename Test>
std::vector<ActionKind> in_listed_order(Test is_of_actor) {
  std::vector<ActionKind> kinds;
  std::ranges::copy_if(kSteps, std::back_inserter(kinds),
                       [&](ActionKind kind) { return is_action(kind) && is_of_actor(kind); });
  std::ranges::sort(kinds, {},
                    [](ActionKind kind) { return std::pair(std::ranges::find(kListedFirst, kind), kind); });
  return kinds;
}

// Lists the merged steps out of one state: all, or only the one that is `wanted`.
class MergedSteps {
 public:
  MergedSteps(const StepBuilder& start, const TransitionVisitor& visit, const std::vector<bool>& still,
              std::optional<StepId> wanted = {})
      : start_(start),
        plan_(start.plan),
        fabric_(start.fabric),
        state_(start.state),
        visit_(visit),
        still_(still),
        wanted_(wanted) {}

  void list() const {
    static const auto of_threads = in_listed_order(is_of_thread);
    static const auto of_ends = in_listed_order(is_of_end);
    static const auto of_adapters = in_listed_order(is_of_adapter);
    static const auto of_hosts = in_listed_order(is_of_host);
    for (uint32_t thread = 0; thread < state_.threads.size(); ++thread) {
      std::ranges::for_each(of_threads, [&](ActionKind kind) { list(kind, thread); });
    }
    for (EndId end = 0; end < state_.ends.size(); ++end) {
      if (has_any<EndOwed>(state_.ends[end]) || has_anything_under_way(state_, end)) {
        std::ranges::for_each(of_ends, [&](ActionKind kind) { list(kind, end); });
      }
    }
    for (uint32_t adapter = 0; adapter < fabric_.adapters().size(); ++adapter) {
      std::ranges::for_each(of_adapters, [&](ActionKind kind) { list(kind, adapter); });
    }
    for (uint32_t host = 0; host < fabric_.actors(ActionKind::kCrash); ++host) {
      std::ranges::for_each(of_hosts, [&](ActionKind kind) { list(kind, host); });
    }
  }

 private:
  // Only an action that merging changes has a case. Dead pieces are forgotten and datagrams are sorted, so
  // each goes by its rank.
  void list(ActionKind kind, uint32_t actor) const {
    const auto offer_if = [&](bool offered, const auto& act) {
      if (offered) {
        offer(kind, actor, 0, act);
      }
    };
    const Step literal{kind == ActionKind::kAtomic ? StepKind::kAccept : kind, actor};
    const auto take = [&](StepBuilder& run) { return run.take(literal); };
    // clang-format off
    switch (kind) {
      case ActionKind::kThread: return list_thread(actor);
      case ActionKind::kFetch: return list_fetches(actor);
      case ActionKind::kAccept: return offer_if(!plan_.directions[actor].eager, [&](StepBuilder& run) { return run.accept(actor); });
      case ActionKind::kAtomic: return offer_if(!state_.ends[actor].in_flight.empty() && merged::runs_on_accept(plan_, actor, state_.ends[actor].in_flight.front()), take);
      case ActionKind::kPlace: return plan_.directions[actor].word_places == 0 && !plan_.program.queue_pair_of(actor).has_pieces() ? list_placements(actor) : list_unordered_placements(actor);
      case ActionKind::kSample: return list_samples(actor);
      case ActionKind::kAcknowledge:
        return offer_if(!plan_.directions[actor].eager && acknowledges(actor), [&](StepBuilder& run) { return run.acknowledge(actor); });
      case ActionKind::kReturn: return list_returns(actor);
      case ActionKind::kVanish: return offer_if(!plan_.directions[actor].eager, take);
      case ActionKind::kKillAdapter: return list_kill(literal);
      case ActionKind::kStopAdapter: return offer_stop(literal);
      case ActionKind::kFallSilent: return list_silences(literal);
      case ActionKind::kLand: return list_landings(actor);
      case ActionKind::kRaise: case ActionKind::kInvalidate:
        return offer_if(plan_.directions[actor].late_notices, [&](StepBuilder& run) { return run.take({literal.kind, peer_of(actor)}); });
      case ActionKind::kOvertake: return list_overtakes(actor);
      case ActionKind::kAnswer: return offer_if(plan_.directions[actor].fences && !merged::packets_are_dead(plan_, state_, actor), take);
      default: return kSteps[kind].subject == StepRow::kPiece || is_of_datagram(kind) ? offer_each(kind, actor, start_) : list_as_it_is(kind, actor);
    }
    // clang-format on
  }

  // Visits the step that `act` makes from `from`, if it makes one.
  template <typename Act>
  void offer(ActionKind kind, uint32_t actor, uint32_t choice, const StepBuilder& from,
             const Act& act) const {
    if (wanted_ && *wanted_ != step_id(kind, actor, choice)) {
      return;
    }
    StepBuilder run = from;
    if (act(run)) {
      run.finish();
      visit_({step_id(kind, actor, choice), run.steps, run.outcome, run.state});
    }
  }
  template <typename Act>
  void offer(ActionKind kind, uint32_t actor, uint32_t choice, const Act& act) const {
    offer(kind, actor, choice, start_, act);
  }

  enum class Tried : uint8_t { kStep, kNoStep, kNorAtGreaterAges };

  Tried take_thread_step(StepBuilder& run, uint32_t thread, uint32_t choice) const {
    const uint32_t arm = arm_of(choice);
    const Pc origin = run.state.threads[thread].pc;
    const Thread& code = plan_.program.threads[thread];
    bool step_due = true;
    if (code.code[origin].code == Code::kChoose) {
      if (!run.take({StepKind::kThread, thread, arm})) return Tried::kNorAtGreaterAges;
      const std::vector<Pc> in_guard = next_steps(code, code.code[origin].arms[arm], true);
      step_due = run.outcome.ok() && std::ranges::count(in_guard, run.state.threads[thread].pc) != 0;
    }
    bool chooses = false;
    if (step_due) {
      const Pc pc = run.state.threads[thread].pc;
      chooses = plan_.stale.can_be_stale(thread, code.code[pc]) || polls_shared_queue(code.code[pc]);
      if (!run.take({StepKind::kThread, thread, chooses ? choice / kPerAge : 0})) {
        // Only the choices of a poll have gaps.
        return polls_shared_queue(code.code[pc]) ? Tried::kNoStep : Tried::kNorAtGreaterAges;
      }
    }
    const ThreadState& self = run.state.threads[thread];
    if (run.outcome.retried && self.pc == origin && self.old_values == state_.threads[thread].old_values) {
      return chooses ? Tried::kNoStep : Tried::kNorAtGreaterAges;
    }
    run.finish_thread(thread);
    return Tried::kStep;
  }

  void list_thread(uint32_t thread) const {
    if (still_[thread] ||
        (wanted_ && lane_of(*wanted_) != lane_of(step_id(ActionKind::kThread, thread, 0)))) {
      return;
    }
    const Instruction& at = fabric_.instruction(state_, thread);
    if (at.code == Code::kAny) {
      std::vector<Step> steps;
      fabric_.list(state_, StepKind::kThread, thread, steps);
      for (const Step step : steps) {
        offer(ActionKind::kThread, thread, step.which, [&](StepBuilder& run) {
          run.take(step);
          run.finish_thread(thread);
          return true;
        });
      }
    } else if (is_step(at.code)) {
      for (uint32_t arm = 0; arm < (at.code == Code::kChoose ? at.arms.size() : 1); ++arm) {
        const uint32_t ages = plan_.ages(thread, state_.threads[thread].pc, arm);
        Tried tried = Tried::kNoStep;
        for (uint32_t aged = arm; aged < ages * kPerAge && tried != Tried::kNorAtGreaterAges;
             aged += kPerAge) {
          offer(ActionKind::kThread, thread, aged, [&](StepBuilder& run) {
            tried = take_thread_step(run, thread, aged);
            return tried == Tried::kStep;
          });
        }
      }
    }
  }

  void list_fetches(EndId end) const {
    if (!merged::packets_are_dead(plan_, state_, end)) {
      offer_each(ActionKind::kFetch, end, start_);
    }
  }

  // One choice for each literal step that the action can end in.
  void offer_each(ActionKind kind, EndId end, const StepBuilder& from) const {
    std::vector<Step> steps;
    fabric_.list(from.state, kind == ActionKind::kReturn ? StepKind::kAcknowledge : kind, end, steps);
    merged::sort_by_datagram(plan_, fabric_, from.state, steps);
    for (uint32_t choice = 0; choice < steps.size(); ++choice) {
      offer(kind, end, choice, from, [&](StepBuilder& run) { return run.take(steps[choice]); });
    }
  }

  void list_placements(EndId end) const {
    const std::vector<Pending>& queue = state_.ends[peer_of(end)].placement;
    for (uint32_t item = 0; item < queue.size(); ++item) {
      const Step place = start_.placing(end, item);
      if (fabric_.enabled(state_, place)) {
        offer(ActionKind::kPlace, end, item, [&](StepBuilder& run) { return run.take(place); });
      }
    }
  }

  void list_overtakes(EndId end) const {
    for (uint32_t word = 0; plan_.directions[end].word_places != 0; ++word) {
      StepBuilder from = start_;
      if (!from.overtake(end, word)) {
        return;
      }
      offer(ActionKind::kOvertake, end, word, from, [](StepBuilder&) { return true; });
    }
  }

  // Choice 0 is the oldest item. The rest count the words behind it.
  void list_unordered_placements(EndId end) const {
    const std::vector<uint32_t> order = merged::placement_order(plan_, fabric_, state_, end);
    uint32_t words = 0;
    for (uint32_t item = 0; item < order.size(); ++item) {
      if (const Step place = start_.placing(end, order[item]); fabric_.enabled(state_, place)) {
        const uint32_t choice = item == 0 || plan_.program.queue_pair_of(end).has_pieces() ? item : ++words;
        offer(ActionKind::kPlace, end, choice, [&](StepBuilder& run) { return run.take(place); });
      }
    }
  }

  void list_samples(EndId end) const {
    const std::vector<Request>& requests = state_.ends[end].requests;
    uint32_t choice = 0;
    for (uint32_t index = 0; index < requests.size(); ++index) {
      for (uint32_t word = 0; is_sampled(requests[index].verb) && word < requests[index].data.size();
           ++word) {
        if (requests[index].data[word].stage == Datum::kAwaited) {
          offer(ActionKind::kSample, end, choice++,
                [&](StepBuilder& run) { return run.take({StepKind::kSample, end, word, index}); });
        }
      }
    }
  }

  bool has_dead_result(const Request& request) const {
    return merged::has_dead_result(plan_, fabric_, request);
  }

  // A dead result lands only to make way for a later one.
  void list_landings(EndId end) const {
    if (!plan_.directions[end].lands_early) {
      return;
    }
    StepBuilder from = start_;
    const std::vector<Request>& requests = state_.ends[end].requests;
    for (uint32_t index = 0; index < requests.size(); ++index) {
      if (has_dead_result(requests[index])) {
        from.take({StepKind::kLand, end, 0, index});
      }
    }
    offer_each(ActionKind::kLand, end, from);
  }

  bool acknowledges(EndId end) const {
    return !state_.ends[end].error || plan_.directions[end].late_successes;
  }

  void list_returns(EndId end) const {
    const std::vector<Request>& requests = state_.ends[end].requests;
    if (requests.empty() || !acknowledges(end) || merged::is_plain(plan_, fabric_, end, requests.front())) {
      return;
    }
    const Request& oldest = requests.front();
    if (!plan_.directions[end].lands_early || !has_result(oldest.verb) || has_landed(oldest) ||
        has_dead_result(oldest)) {
      offer_each(ActionKind::kReturn, end, start_);
    }
  }

  // The action's choice is its literal step's, and an adapter goes by its first end.
  void list_as_it_is(ActionKind kind, uint32_t actor) const {
    std::vector<Step> steps;
    fabric_.list(state_, kind, actor, steps);
    for (const Step step : steps) {
      offer(kind, is_of_adapter(kind) ? fabric_.adapters()[actor].ends.front() : actor, step.which,
            [&](StepBuilder& run) { return run.take(step); });
    }
  }

  void list_kill(Step kill) const {
    if (!fabric_.enabled(state_, kill) ||
        merged::without_dead_values(plan_, fabric_, state_).nic_failures == 0) {
      return;
    }
    const std::vector<EndId>& ends = fabric_.adapters()[kill.actor].unreliable_ends;
    for (; fabric_.enabled(state_, kill); ++kill.which) {
      offer(ActionKind::kKillAdapter, ends.front(), kill.which,
            [&](StepBuilder& run) { return run.take(kill); });
    }
  }

  // See "A stop" in merge/dead/dead_values.cc.
  bool would_stop_show(EndId id) const {
    const EndState& end = state_.ends[id];
    return end.dying &&
           (!end.error || rules::has_accepted(state_, id) ||
            (end.serving && (has_own_pool(plan_.program, id) || doorbell_at(plan_.program, id) != kNone)));
  }

  void offer_stop(Step stop) const {
    if (fabric_.enabled(state_, stop) &&
        (!plan_.reductions.applies(Reduction::kDeadValues) ||
         std::ranges::any_of(fabric_.adapters()[stop.actor].unreliable_ends,
                             [&](EndId id) { return would_stop_show(id); }))) {
      offer(stop.kind, fabric_.adapters()[stop.actor].unreliable_ends.front(), 0,
            [&](StepBuilder& run) { return run.take(stop); });
    }
  }

  void list_silences(Step step) const {
    const std::vector<EndId>& ends = fabric_.adapters()[step.actor].unreliable_ends;
    for (; step.which < ends.size(); ++step.which) {
      if (fabric_.enabled(state_, step)) {
        offer(ActionKind::kFallSilent, ends[step.which], 0, [&](StepBuilder& run) { return run.take(step); });
      }
    }
  }

  const StepBuilder& start_;
  const Plan& plan_;
  const Fabric& fabric_;
  const State& state_;
  const TransitionVisitor& visit_;
  const std::vector<bool>& still_;
  std::optional<StepId> wanted_;
};

class MergedSemantics final : public Semantics {
 public:
  MergedSemantics(const Program& program, Reductions reductions, std::vector<bool> still)
      : fabric_(program), plan_(program, reductions), still_(std::move(still)) {
    still_.resize(program.threads.size());
  }

  const Fabric& fabric() const override { return fabric_; }

  void start(Observer* observer, const TransitionVisitor& visit) const override {
    StepBuilder run{plan_, fabric_, observer};
    run.outcome = fabric_.start(run.state, observer);
    run.finish();
    visit({0, run.steps, run.outcome, run.state});
  }

  void expand(const State& state, Observer* observer, const TransitionVisitor& visit) const override {
    if (observer != nullptr) {
      fabric_.observe(state, *observer);
    }
    MergedSteps(StepBuilder{plan_, fabric_, observer, state}, visit, still_).list();
  }

  void follow(const State& state, StepId id, const TransitionVisitor& visit) const override {
    MergedSteps(StepBuilder{plan_, fabric_, nullptr, state}, visit, still_, id).list();
  }

  void key(const State& state, std::string& bytes) const override {
    merged::write_key(plan_, fabric_, state, bytes);
  }

  bool quiet(const State& state) const override { return fabric_.quiet(state); }

 private:
  Fabric fabric_;
  Plan plan_;
  std::vector<bool> still_;
};

}  // namespace

std::unique_ptr<Semantics> merged_semantics(const Program& program, Reductions reductions,
                                            std::vector<bool> still) {
  return std::make_unique<MergedSemantics>(program, reductions, std::move(still));
}

}  // namespace ringcheck
