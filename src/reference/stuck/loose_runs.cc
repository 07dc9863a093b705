// Each thread runs by itself on a LooseFabric, with its own variables exact. No step waits for room, and each
// takes every result that is possible so far. The threads run again until nothing new is. By induction on a
// real run with any room, each of its threads' states is among those seen, and each value, completion and
// notice among those collected. So what no loose run comes to, no real one does.
//
// A violation only ends a loose run. If a real run has one, the variant is broken either way.
#include "reference/stuck/loose_runs.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "language/evaluate.h"
#include "language/locks.h"
#include "language/signals.h"
#include "reference/fabric/rules.h"
#include "reference/stuck/fault_free.h"
#include "reference/stuck/loose_fabric.h"

namespace ringcheck {
namespace {

constexpr uint64_t kMostLooseWork = 20'000'000;
constexpr uint64_t kMostLooseBytes = uint64_t{64} << 20;
constexpr uint64_t kBytesOfLoosePlace = 64;  // Besides its variables.

class LooseRuns {
 public:
  LooseRuns(const Fabric& fabric, const State& start, uint32_t goal, PlaceVisitor visit = {})
      : fabric_(fabric),
        program_(fabric.program()),
        start_(start),
        goal_(goal),
        visit_(std::move(visit)),
        state_(start) {}

  Outlook run(const std::vector<uint32_t>& threads) {
    for (uint64_t facts = UINT64_MAX; facts != loose_.facts() && goes_on();) {
      facts = loose_.facts();
      loose_.resume_waiting_requests();
      for (const uint32_t thread : threads) run_thread(thread);
    }
    return has_given_up_ ? Outlook::kProgress : outlook_;
  }

  bool has_given_up() const { return has_given_up_; }

 private:
  using Place = std::pair<Pc, std::vector<int64_t>>;

  ThreadState& self() { return state_.threads[thread_]; }
  bool goes_on() const { return !has_given_up_ && (visit_ || outlook_ != Outlook::kProgress); }
  void may_come_to(Outlook outlook) { outlook_ = std::max(outlook_, outlook); }

  void run_thread(uint32_t thread) {
    if (fabric_.instruction(start_, thread).code == Code::kEnd) return;
    thread_ = thread;
    seen_.clear();
    self() = start_.threads[thread];
    go_to(self().pc);
    while (!open_.empty() && goes_on()) {
      std::tie(self().pc, self().variables) = *open_.back();
      open_.pop_back();
      has_given_up_ = visit_ && !visit_(thread, self());
      run(fabric_.instruction(state_, thread));
    }
    open_.clear();
    self() = start_.threads[thread];
  }

  void go_to(Pc pc) {
    const uint64_t bytes = seen_.size() * (kBytesOfLoosePlace + sizeof(int64_t) * self().variables.size());
    has_given_up_ |= ++work_ + loose_.work() > kMostLooseWork || bytes > kMostLooseBytes;
    if (has_given_up_) return;
    Place place(pc, self().variables);
    const std::vector<Variable>& variables = program_.threads[thread_].variables;
    for (uint32_t id = 0; id < variables.size(); ++id) {
      if (!fabric_.liveness().live(thread_, pc, id)) fill(place.second, id, variables[id].type.low);
    }
    if (const auto [kept, is_new] = seen_.insert(std::move(place)); is_new) open_.push_back(&*kept);
  }

  void fill(std::vector<int64_t>& cells, uint32_t variable, int64_t value) const {
    if (variable == kNone) return;
    std::fill_n(cells.begin() + fabric_.offset_of(thread_, variable),
                program_.threads[thread_].variables[variable].size, value);
  }

  void give(const Instruction& at, int64_t result) {
    fill(self().variables, at.variable, result);
    go_to(at.next);
  }

  int64_t operand(ExprId expr) const { return fabric_.operand(state_, thread_, expr); }
  uint32_t address(const Instruction& at) const { return fabric_.address(state_, thread_, at.word); }
  EndId end() const { return fabric_.picked(state_, thread_); }
  std::vector<EndId> ends(const Instruction& at) const {
    return at.pick.completion_queue == kNone ? std::vector{end()} : at.pick.ids;
  }

  void run(const Instruction& at) {
    using enum Code;
    // clang-format off
    switch (at.code) {
      case kAssign: case kEvaluate: case kBranch: case kAssert: return compute(at);
      case kFail: return;
      case kProgress: case kEnd: return serve_goals(at);
      case kDeliver: may_come_to(Outlook::kProgress); break;
      case kAbort: case kCut: return end_run();
      case kLoad: case kCpuFetchAdd: case kCpuCompareSwap: case kAcquire: return load(at);
      case kPost: return post(at);
      case kPoll: return poll(at);
      case kRecv: return receive(at);
      case kHasCompletion: case kHasNotice: case kHasRoom: case kFailed: case kDrained: return test(at);
      case kQuiet: case kExpired: case kHasEvent: case kOutdated: case kRenew: give(at, 0); return give(at, 1);
      case kAny: return pick_any(at);
      case kChoose: for (const Pc arm : at.arms) { go_to(arm); } return;
      case kGetEvent: if (!can_have_event(at)) { return; } break;
      case kStore: store(at); break;
      case kPostRecv: loose_.post_receive(at.number); break;
      case kClose: loose_.fail(end()); break;
      case kReset: loose_.reset(end()); break;
      case kBeginRevoke: loose_.revoke(at.number); break;
      case kJump: case kReach: case kEnterLoop: case kRound: case kAwait: case kRetry: case kDate:
      case kBeginSettle: case kFinishSettle: case kFinishRevoke: case kPersist:
      case kStartTimer: case kStopTimer: case kArm: case kLeave:
      case kFence: case kAwaitStores: case kLoadFence: case kStoreFence: break;  // These only lead on, or wait.
    }
    // clang-format on
    go_to(at.next);
  }

  void compute(const Instruction& at) {
    const Evaluation result = rules::evaluate_in(fabric_, state_, thread_, at.value);
    if (result.failure || (at.code == Code::kAssert && result.value == 0)) return;
    if (at.code != Code::kAssign)
      return go_to(at.code == Code::kBranch && result.value == 0 ? at.other : at.next);
    if (at.index == kNone) return give(at, result.value);
    const Evaluation element = rules::evaluate_in(fabric_, state_, thread_, at.index);
    if (element.failure) return;
    self().variables[fabric_.offset_of(thread_, at.variable) + element.value] = result.value;
    go_to(at.next);
  }

  void serve_goals(const Instruction& at) {
    const bool ends = at.code == Code::kEnd;
    const bool counts = goal_ != kAnyGoal ? is_among(goal_, goals_served(program_, thread_, at))
                        : ends            ? !program_.threads[thread_].is_service
                                          : program_.old.progress_is_all || fabric_.owes_nothing(start_);
    if (counts) may_come_to(Outlook::kProgress);
    if (!ends) go_to(at.next);
  }

  // A forbidden `abort` would only put another violation in the place of the hang.
  void end_run() {
    State state = state_;
    const Outcome outcome = fabric_.apply(state, {StepKind::kThread, thread_});
    if (outcome.kind == Outcome::kViolation) return;
    may_come_to(is_progress(outcome, goal_) ? Outlook::kProgress : Outlook::kAvoidableEnd);
  }

  void load(const Instruction& at) {
    const uint32_t word = address(at);
    LooseFabric::Values found = loose_.values_at(word);
    for (const int64_t old : found) {
      if (at.code == Code::kCpuFetchAdd) loose_.write(word, apply(Op::kAdd, old, operand(at.value)).value());
      if (at.code == Code::kCpuCompareSwap && old == operand(at.last)) loose_.write(word, operand(at.value));
      if (at.code == Code::kAcquire && (old & kHeld) == 0) loose_.write(word, old | operand(at.value));
    }
    if (at.code == Code::kAcquire) found.insert(kHeld);
    for (const int64_t value : found) give(at, value);
  }

  void store(const Instruction& at) {
    loose_.write(address(at), operand(at.value));
    if (const uint32_t pool = pool_rung_by(program_, at); pool != kNone) loose_.post_receive(pool);
  }

  void post(const Instruction& at) {
    rules::Move move{fabric_, program_, state_, nullptr};
    const Request request = rules::request_to_post(move, thread_);
    if (!move.outcome.ok() || !loose_.can_post(end())) return;
    loose_.post(end(), request);
    go_to(at.next);
  }

  void poll(const Instruction& at) {
    for (const EndId end : ends(at)) {
      loose_.poll(end);
      for (const auto& [status, id] : loose_.completions_at(end)) {
        fill(self().variables, at.variable, static_cast<int64_t>(status));
        fill(self().variables, at.id_variable, id);
        fill(self().variables, at.which_variable, std::ranges::find(at.pick.ids, end) - at.pick.ids.begin());
        go_to(at.next);
      }
    }
  }

  void receive(const Instruction& at) {
    loose_.receive(end());
    for (const int64_t notice : loose_.notices_at(end())) give(at, notice);
  }

  void test(const Instruction& at) {
    for (const EndId end : ends(at)) {
      for (const bool answer : {false, true}) {
        if (loose_.can_give(at.code, end, answer)) give(at, answer ? 1 : 0);
      }
    }
  }

  // Only an entry raises one.
  bool can_have_event(const Instruction& at) const {
    const ArmedQueue& queue = *armed_queue_of(program_, ends(at).front(), at.number != 0);
    const Code test = queue.of_notices ? Code::kHasNotice : Code::kHasCompletion;
    return start_.signals[queue.event] != 0 ||
           std::ranges::any_of(queue.ends, [&](EndId end) { return loose_.can_give(test, end, true); });
  }

  void pick_any(const Instruction& at) {
    const int64_t last = operand(at.last);
    for (int64_t value = operand(at.value); goes_on(); ++value) {
      give(at, value);
      if (value == last) return;
    }
  }

  const Fabric& fabric_;
  const Program& program_;
  const State& start_;
  const uint32_t goal_;
  const PlaceVisitor visit_;
  LooseFabric loose_{program_, start_};
  State state_;  // The start, but for the place of the thread that runs.
  uint32_t thread_ = 0;
  std::set<Place> seen_;
  std::vector<const Place*> open_;
  uint64_t work_ = 0;
  bool has_given_up_ = false;
  Outlook outlook_ = Outlook::kNothing;
};

}  // namespace

Outlook outlook_with_any_room(const Fabric& fabric, const State& start, const std::vector<uint32_t>& threads,
                              uint32_t goal) {
  return LooseRuns(fabric, start, goal).run(threads);
}

bool visit_loose_places(const Fabric& fabric, const State& start, const PlaceVisitor& visit) {
  std::vector<uint32_t> threads(start.threads.size());
  std::iota(threads.begin(), threads.end(), 0);
  LooseRuns runs(fabric, start, kAnyGoal, visit);
  runs.run(threads);
  return !runs.has_given_up();
}

}  // namespace ringcheck
