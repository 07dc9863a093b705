// What a thread's steps do: loads, stores, posts, calls and tests, and the local instructions after each.
#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "base/error.h"
#include "language/families.h"
#include "language/faults.h"
#include "language/frontend.h"
#include "language/locks.h"
#include "merge/usage.h"
#include "reference/fabric/names.h"
#include "reference/fabric/round_counter.h"
#include "reference/fabric/rules.h"
#include "reference/fabric/signal_rules.h"

namespace ringcheck::rules {
namespace {

bool may_abort(const Program& program, const State& state, uint32_t thread) {
  return std::ranges::count(program.threads[thread].may_abort, state.tally) != 0;
}

// Only a literal run, such as a replay, has all that is left of its budgets.
std::string forbidden_abort(const Program& program, const State& state, const Thread& thread) {
  FaultCounts fired{};
  std::ranges::transform(budgets_of(program), budgets_of(state), fired.begin(), std::minus{});
  if (fired == FaultCounts{}) return thread.name + " aborts, though no fault has fired";
  const std::string told = fmt::format("{} aborts after {}", thread.name, in_words(fired));
  return program.old.infers_intent
             ? told
             : fmt::format("{}. If it is meant to give up then, write `may_abort {} in {};`", told,
                           as_condition(fired), family_of(thread.name));
}

void join_send_queue(Move& move, EndId id, Request request) {
  const QueuePair& queue_pair = move.program.queue_pair_of(id);
  EndState& end = move.state.ends[id];
  if (end.silent) {
    ++end.unanswered;
  } else if (end.error) {
    post_in_error(move, id, std::move(request));
  } else {
    request.unseen = unseen_now(move.program, move.state, id);
    end.requests.push_back(std::move(request));
    note_post(move, id);
    if (queue_pair.is_srd()) {
      make_pieces(end);
    } else if (queue_pair.is_ud()) {
      send_datagram(end);
    }
  }
}

bool is_turn_to_post(const Program& program, const State& state, uint32_t thread, EndId end) {
  const ThreadState& self = state.threads[thread];
  return program.old.post_is_fence
             ? self.stores.empty()
             : state.ends[end].buffered == std::ranges::count(self.posts, end, &BufferedPost::end);
}

// How many places of the send queue the thread sees as taken.
uint32_t places_seen(const Program& program, const State& state, uint32_t thread, EndId end) {
  return send_places(state.ends[end]) + hidden_from(program, state, thread, Code::kPoll, end) -
         hidden_from(program, state, thread, Code::kPost, end);
}

class ThreadRun {
 public:
  ThreadRun(Move& move, uint32_t thread)
      : move_(move),
        state_(move.state),
        index_(thread),
        thread_(move.program.threads[thread]),
        self_(move.state.threads[thread]),
        rounds_(move, thread) {}

  void take_step(uint32_t which) {
    check_ownership(move_, index_);
    move_.outcome.moved = !tries_guard(thread_.code[self_.pc]);
    const Instruction& at = thread_.code[self_.pc];
    const Pc next = run(at, which);
    update_completion_queues(move_);
    end_loans(move_);
    if (move_.outcome.ok()) {
      self_.pc = next;
      run_locals();
    }
  }

  void run_locals() {
    int retries = 0;
    while (retries < 2) {
      const Instruction& at = thread_.code[self_.pc];
      if (is_step(at.code) || at.code == Code::kEnd) {
        break;
      }
      retries += at.code == Code::kRetry ? 1 : 0;
      const Pc next = run(at, 0);
      if (!move_.outcome.ok()) {
        return;
      }
      self_.pc = next;
    }
    move_.outcome.retried = retries > 0;
    forget_dead_old_values(move_, index_);
    serve_goals(thread_.code[self_.pc]);
    if (thread_.code[self_.pc].code == Code::kEnd && !thread_.is_service) {
      come_nearer_to_done();
    }
    for (uint32_t variable = 0; variable < thread_.variables.size(); ++variable) {
      if (!move_.fabric.liveness().live(index_, self_.pc, variable)) {
        set(variable, thread_.variables[variable].type.low);
      }
    }
  }

  Request request_to_post() { return make_request(thread_.code[self_.pc]); }

 private:
  void come_nearer_to_done() {
    move_.outcome.progress |= !move_.program.has_progress || !move_.program.old.progress_is_all;
  }

  void serve(uint32_t goal) {
    move_.reach(move_.program.goals[goal].point);
    move_.outcome.goals.push_back(goal);
  }

  void serve_goals(const Instruction& at) {
    for (const uint32_t goal : goals_served(move_.program, index_, at)) serve(goal);
  }

  void mark_progress(const Instruction& at) {
    serve_goals(at);
    move_.reach(Points::kProgress);
    move_.outcome.progress |= move_.program.old.progress_is_all || move_.fabric.owes_nothing(state_);
  }

  // Gives the instruction that follows.
  Pc run(const Instruction& at, uint32_t which) {
    if (at.pick.index != kNone) {
      value(at.pick.index);  // Tells the observer if it wraps.
    }
    const uint32_t id =
        at.pick.ids.empty() ? 0 : move_.fabric.picked(state_, {StepKind::kThread, index_, which});
    keep_events(move_.program, state_, at.code, id);
    // clang-format off
    switch (at.code) {
      case Code::kAssign: assign(at); break;
      case Code::kEvaluate: value(at.value); break;
      case Code::kBranch: return value(at.value) != 0 ? at.next : at.other;
      case Code::kAssert: check(at); break;
      case Code::kFail: move_.violate(ViolationKind::kRange, at.text, at.where); break;
      case Code::kReach: reach(at.number); break;
      case Code::kProgress: mark_progress(at); break;
      case Code::kEnterLoop: rounds_.enter_loop(at); break;
      case Code::kRound: rounds_.count_round(); break;
      case Code::kLoad: move_.outcome.loads_old = which != 0; run_load(at, which); break;
      case Code::kStore: store(address(at.word), value(at.value)); break;
      case Code::kPost: post(at, id); break;
      case Code::kPoll: poll(at, id); break;
      case Code::kRecv: receive(at, id); break;
      case Code::kPostRecv: post_receive(move_, index_, at.number, at.where); break;
      case Code::kHasCompletion: test(at, id, Condition::kCompletion); break;
      case Code::kHasNotice: test(at, id, Condition::kNotice); break;
      case Code::kHasRoom: test(at, id, Condition::kRoom); break;
      case Code::kFailed: test(at, id, Condition::kInError); break;
      case Code::kDrained: test(at, id, Condition::kIsDrained); break;
      case Code::kQuiet: test_quiet(at); break;
      case Code::kClose: see_doorbells(move_, id); close_end(move_, id); break;
      case Code::kBeginSettle: begin_settle(id); break;
      case Code::kReset: see_doorbells(move_, id); drop_buffered_calls(move_, id); reset(move_, id, at.value == kNone ? 0 : value(at.value)); break;
      case Code::kBeginRevoke: begin_revoke(move_, at.number, thread_.revoke_bit); break;
      case Code::kDeliver: deliver(at, id, value(at.value)); break;
      case Code::kAbort: abort_run(at); break;
      case Code::kLeave: break;
      case Code::kCut: move_.outcome = {.kind = Outcome::kAborted, .cut = at.is_avoidable}; break;
      case Code::kStoreFence: fence_stores(); break;
      case Code::kCpuFetchAdd: case Code::kCpuCompareSwap: run_cpu_atomic(at); break;
      case Code::kAcquire: acquire(at); break;
      case Code::kPersist: write_back(move_, address(at.word)); break;
      case Code::kStartTimer: start_timer(move_.program, state_, index_, at.number); break;
      case Code::kStopTimer: stop_timer(move_.program, state_, index_, at.number); break;
      case Code::kExpired: give(at, can_expire(move_.program, state_, index_, at.number)); break;
      case Code::kArm: arm_queue(move_.program, state_, index_, at, id); break;
      case Code::kHasEvent: give(at, has_event(move_.program, state_, index_, at, id)); break;
      case Code::kGetEvent: take_event(move_.program, state_, at, id); break;
      case Code::kDate: date(at); break;
      case Code::kOutdated: case Code::kRenew: set(at.variable, check_old_answer(move_, index_, value(at.index))); break;
      case Code::kAny: move_.outcome.lingers = at.lingers && which != 0; give(at, value(at.value) + which); set(at.which_variable, state_.seeks_way_out ? 1 : 0); break;
      case Code::kChoose: return at.arms[which];
      case Code::kJump: case Code::kAwait: case Code::kRetry: case Code::kEnd:
      case Code::kFence: case Code::kAwaitStores: case Code::kLoadFence: case Code::kFinishSettle: case Code::kFinishRevoke: break;  // These only lead on, or wait.
    }
    // clang-format on
    return at.next;
  }

  void reach(uint32_t point) {
    move_.reach(point);
    move_.outcome.moved = true;
  }

  void check(const Instruction& at) {
    if (value(at.value) == 0) {
      const std::string statement = statement_at(move_.program.variant, at.where);
      move_.violate(ViolationKind::kAssertion,
                    at.text.empty() ? fmt::format("`{}` fails", statement) : at.text, at.where);
    }
  }

  void assign(const Instruction& at) {
    const int64_t element = at.index == kNone ? 0 : value(at.index);
    const int64_t assigned = value(at.value);
    if (!move_.outcome.ok()) {
      return;
    }
    if (at.index == kNone) {
      set(at.variable, assigned);
    } else {
      self_.variables[move_.fabric.offset_of(index_, at.variable) + element] = assigned;
    }
  }

  void date(const Instruction& at) {
    const int64_t set = at.index == kNone ? 0 : value(at.index);
    const int64_t read = at.value == kNone ? 0 : value(at.value);
    if (move_.outcome.ok()) {
      date_result(move_, index_, date_of_operands(move_.fabric, state_, index_, read), set);
    }
  }

  uint32_t date_of_read(uint32_t address, uint32_t age) const {
    return std::max(date_of_operands(move_.fabric, state_, index_),
                    birth_at_age(move_, index_, address, age));
  }

  void run_load(const Instruction& at, uint32_t age) {
    const uint32_t word = address(at.word);
    date_result(move_, index_, date_of_read(word, age));
    give(at, load(word, age));
  }

  int64_t load(uint32_t address, uint32_t age) const {
    const int64_t in_memory = load_at_age(state_, index_, address, age);
    const auto newest = std::find_if(self_.stores.rbegin(), self_.stores.rend(),
                                     [&](const BufferedStore& store) { return store.address == address; });
    return newest == self_.stores.rend() ? in_memory : newest->value;
  }

  void store(uint32_t address, int64_t stored) {
    if (move_.program.cpu != Cpu::kSc) {
      self_.stores.push_back({address, stored, false, std::vector<uint32_t>(thread_.buffered_calls.size())});
      date_write(move_, index_, address, date_of_operands(move_.fabric, state_, index_));
    } else {
      move_.write(address, stored);
    }
  }

  void fence_stores() {
    if (move_.program.cpu == Cpu::kArm && !self_.stores.empty()) {
      self_.stores.back().fenced = true;
    }
  }

  void run_cpu_atomic(const Instruction& at) {
    const uint32_t word = address(at.word);
    if (const uint32_t* written = last_write_of(move_, index_, word)) {
      date_write(move_, index_, word, *written);
    }
    const uint32_t date_of_index = date_of_operands(move_.fabric, state_, index_);
    const uint32_t date = date_of_read(word, 0);
    const int64_t old = load(word, 0);
    const int64_t operand = value(at.value);
    if (at.code == Code::kCpuFetchAdd || old == value(at.last)) {
      const int64_t update = at.code == Code::kCpuFetchAdd ? *apply(Op::kAdd, old, operand) : operand;
      if (const auto fitted =
              move_.fitted(word, update, fmt::format("a {}", kInstructions[at.code].name), at.where)) {
        date_write(move_, index_, word, at.code == Code::kCpuFetchAdd ? date : date_of_index);
        move_.write(word, *fitted, index_);
      }
    }
    date_result(move_, index_, date);
    give(at, old);
  }

  void acquire(const Instruction& at) {
    const uint32_t lock = address(at.word);
    const bool is_releasing = std::ranges::any_of(self_.stores, [&](const BufferedStore& store) {
      return move_.program.arrays[move_.fabric.array_of(store.address)].is_lock;
    });
    const int64_t found = is_releasing ? kHeld : state_.memory[lock];
    if ((found & kHeld) == 0) {
      move_.write(lock, found | value(at.value), index_);
      if (takes_lock(move_.program, at)) end_values_lost_before_release(move_, index_, lock);
    }
    give(at, found);
  }

  void deliver(const Instruction& at, uint32_t index, int64_t message) {
    const Stream& stream = move_.program.streams[index];
    StreamState& sofar = state_.streams[index];
    const auto violate = [&](ViolationKind kind, const std::string& detail) {
      move_.violate(kind, fmt::format("{} delivers {} on {}, {}", thread_.name, message, stream.name, detail),
                    at.where);
    };
    if (message < 1 || message > stream.messages) {
      violate(ViolationKind::kCorrupt, fmt::format("which is not one of 1..{}", stream.messages));
    } else if (stream.ordered ? message <= sofar.delivered : sofar.seen[message - 1] != 0) {
      violate(ViolationKind::kDuplicate, "which was already delivered");
    } else if (stream.ordered && message != sofar.delivered + 1) {
      violate(ViolationKind::kSkipped, fmt::format("but {} is next", sofar.delivered + 1));
    } else {
      ++sofar.delivered;
      if (!stream.ordered) {
        sofar.seen[message - 1] = 1;
      }
      come_nearer_to_done();
      if (const uint32_t goal = goal_of_stream(move_.program, index); goal != kNone) serve(goal);
    }
  }

  void abort_run(const Instruction& at) {
    if (!may_abort(move_.program, state_, index_)) {
      move_.violate(ViolationKind::kAbort, forbidden_abort(move_.program, state_, thread_), at.where);
    } else {
      move_.outcome = {.kind = Outcome::kAborted, .cut = at.is_avoidable};
      move_.outcome.goals = at.own_goals;
      move_.outcome.progress = !at.own_goals.empty() && move_.fabric.owes_nothing(state_);
      move_.reach(Points::kAborted);
    }
  }

  void poll(const Instruction& at, EndId id) {
    EndState& end = state_.ends[id];
    const Completion completion = take_oldest(end.completions);
    buffer_call(move_, index_, at, id, completion.places);
    give(at, static_cast<int64_t>(completion.status));
    set(at.id_variable, completion.id);
    set(at.which_variable, std::ranges::find(at.pick.ids, id) - at.pick.ids.begin());
  }

  // Whether the test still finds what another thread has taken.
  bool finds_taken(const Instruction& at, EndId end) const {
    const auto hides = [&](Code call, EndId id) {
      return hidden_from(move_.program, state_, index_, call, id) != 0;
    };
    if (at.code != Code::kHasCompletion) {
      return at.code == Code::kHasNotice && hides(Code::kRecv, end);
    }
    return std::ranges::any_of(at.pick.ids, [&](EndId id) {
      return (id == end || at.pick.completion_queue != kNone) && hides(Code::kPoll, id);
    });
  }

  void test(const Instruction& at, EndId end, Condition condition) {
    const bool result = holds(move_.fabric, state_, index_, end, condition) || finds_taken(at, end);
    if (result && condition == Condition::kIsDrained) {
      move_.reach(Points::kDrainedTrue);
    } else if (!result && condition == Condition::kRoom) {
      move_.reach(move_.program.points.full(end / 2, Points::kSendQueue));
    }
    give(at, result);
  }

  void receive(const Instruction& at, EndId id) {
    give(at, take_oldest(state_.ends[id].notices));
    if (!buffer_call(move_, index_, at, id, 1)) {
      give_back_receive(move_, id);
    }
  }

  void test_quiet(const Instruction& at) {
    const bool quiet = move_.fabric.quiet(state_);
    for (EndId end = 0; quiet && end < state_.ends.size(); ++end) {
      see_doorbells(move_, end);
    }
    give(at, quiet);
  }

  void begin_settle(EndId end) {
    self_.settle_ahead = state_.ends[end].placement.size();
    self_.settle_atomics = move_.program.old.fewer_orders ? 0 : state_.ends[peer_of(end)].unexecuted.size();
    self_.settle_notices = state_.ends[end].delayed;
    self_.settle_end = end;
  }

  // 1. Post.
  void post(const Instruction& at, EndId id) {
    EndState& end = state_.ends[id];
    const QueuePair& queue_pair = move_.program.queue_pair_of(id);
    if (!holds(move_.fabric, state_, index_, id, Condition::kRoom)) {
      return move_.violate(ViolationKind::kOverflow,
                           fmt::format("{} posts to the full send queue of {} (depth = {})", thread_.name,
                                       queue_pair.name, queue_pair.depth),
                           at.where);
    }
    Request request = make_request(at);
    if (!move_.outcome.ok()) {
      return;
    }
    if (move_.program.lends(id)) {
      check_loan(move_, index_, at);
      if (!move_.outcome.ok()) return;
      end.loans.push_back({request.local, at.post.local.array == kNone ? 0 : at.post.words});
    }
    if (self_.stores.empty()) {
      return join_send_queue(move_, id, std::move(request));
    }
    fence_stores();
    buffer_call(move_, index_, at, id, 1);
    self_.posts.push_back({static_cast<uint32_t>(self_.stores.size()), self_.pc, id, std::move(request)});
    ++end.buffered;
  }

  Request make_request(const Instruction& at) {
    const Post& post = at.post;
    Request request{.verb = post.verb,
                    .signaled = value(post.signaled) != 0,
                    .fence = value(post.fence) != 0,
                    .id = value(post.id),
                    .remote = address(post.remote),
                    .local = address(post.local),
                    .operand = post.covers,
                    .expected = post.persists ? 1 : 0,
                    .strict = post.strict};
    request.grant = {post.region, post.key == kNone ? 0 : value(post.key)};
    if (post.notice != kNone) {
      request.notice = value(post.notice);
    }
    if (is_inline(post.verb)) {
      for (const ExprId word : post.values) {
        const auto fitted =
            move_.fitted(request.remote + request.data.size(), value(word), "an inline write", at.where);
        request.data.push_back({Datum::kHeld, fitted.value_or(0)});
      }
    } else if (!is_send(post.verb)) {
      request.data.resize(post.words);
    }
    if (is_atomic(post.verb)) {
      request.expected = post.values.size() > 1 ? value(post.values.front()) : 0;
      request.operand = value(post.values.back());
    }
    return request;
  }

  int64_t value(ExprId expr) {
    Evaluation result = evaluate_in(move_.fabric, state_, index_, expr, move_.observer);
    if (result.failure) {
      move_.violate(ViolationKind::kRange, std::move(result.failure->message), result.failure->where);
    }
    if (result.wrapped != kNone && !move_.program.points.mods[result.wrapped].is_sink) {
      move_.reach(move_.program.points.wrapped(result.wrapped));
    }
    return result.value;
  }

  uint32_t address(const WordRef& word) const {
    if (word.index != kNone && move_.observer != nullptr) {
      evaluate_in(move_.fabric, state_, index_, word.index, move_.observer);  // Tells it of remainders.
    }
    return move_.fabric.address(state_, index_, word);
  }

  void give(const Instruction& at, int64_t result) {
    if (move_.observer != nullptr) {
      move_.observer->gave(result);
    }
    set(at.variable, result);
  }

  void set(uint32_t variable, int64_t to) {
    if (variable != kNone) {
      std::fill_n(self_.variables.begin() + move_.fabric.offset_of(index_, variable),
                  thread_.variables[variable].size, to);
    }
  }

  Move& move_;
  State& state_;
  uint32_t index_;
  const Thread& thread_;
  ThreadState& self_;
  RoundCounter rounds_;
};

}  // namespace

bool holds(const Fabric& fabric, const State& state, uint32_t thread, EndId end, Condition condition) {
  const Program& program = fabric.program();
  const ThreadState& self = state.threads[thread];
  const std::vector<EndState>& ends = state.ends;
  // clang-format off
  switch (condition) {
    case Condition::kStoreRoom: return self.stores.size() < program.stores;
    case Condition::kStoresCommitted: return self.stores.empty();
    case Condition::kRoom: return places_seen(program, state, thread, end) < program.queue_pair_of(end).depth;
    case Condition::kCompletion: return !ends[end].completions.empty();
    case Condition::kNotice: return ends[end].notices.size() > ends[end].delayed;
    case Condition::kInError: return ends[end].has_failed();
    case Condition::kIsDrained: return ends[end].has_failed() && (ends[end].error || std::ranges::count(self.posts, end, &BufferedPost::end) == 0) && !has_anything_to_show(state, end) && !has_unsent_packets(ends[end]);
    case Condition::kRevoked: {
      const Instruction& at = program.threads[thread].code[self.pc];
      return at.code != Code::kFinishRevoke || !has_awaited_words(fabric, state, at.number, program.threads[thread].revoke_bit);
    }
    case Condition::kSettled: return !self.is_settling();
    case Condition::kPostsSent: return self.posts.empty();
    case Condition::kTurnToPost: return is_turn_to_post(program, state, thread, end);
  }
  // clang-format on
  return false;
}

// A step waits for the conditions of its row, but under `overflow` a post does not wait for room.
Wait thread_wait(const Fabric& fabric, const State& state, uint32_t thread) {
  const Code code = fabric.instruction(state, thread).code;
  const EndId end = is_on_end(code) ? fabric.picked(state, thread) : kNone;
  for (Guards left = kInstructions[code].waits_for; left != 0; left &= left - 1) {
    const auto condition = static_cast<Condition>(std::countr_zero(left));
    if (holds(fabric, state, thread, end, condition)) {
      continue;
    }
    if (condition != Condition::kRoom) {
      return condition == Condition::kStoreRoom ? Wait::kForStoreRoom : Wait::kForOthers;
    }
    if (!fabric.program().queue_pair_of(end).overflows) {
      return Wait::kForSendRoom;
    }
  }
  if (code == Code::kGetEvent &&
      !has_event(fabric.program(), state, thread, fabric.instruction(state, thread), end)) {
    return Wait::kForOthers;
  }
  if ((code == Code::kCut || code == Code::kAbort) && must_wait_for_clock(fabric.program(), state) &&
      (code == Code::kCut ? !fabric.instruction(state, thread).follows_pick
                          : may_abort(fabric.program(), state, thread))) {
    return Wait::kForOthers;
  }
  return is_step(code) ? Wait::kNot : Wait::kForEver;
}

uint64_t last_choice(const Fabric& fabric, const State& state, uint32_t thread) {
  const Instruction& at = fabric.instruction(state, thread);
  if (at.code == Code::kAny) {
    return static_cast<uint64_t>(fabric.operand(state, thread, at.last)) -
           static_cast<uint64_t>(fabric.operand(state, thread, at.value));
  }
  if (fabric.stale().can_be_stale(thread, at)) {
    return greatest_age(state.threads[thread], fabric.address(state, thread, at.word),
                        date_of_operands(fabric, state, thread));
  }
  if (polls_shared_queue(at)) {
    return at.pick.ids.size() - 1;
  }
  return at.code == Code::kChoose ? at.arms.size() - 1 : 0;
}

void run_thread(Move& move, uint32_t thread, uint32_t which) { ThreadRun(move, thread).take_step(which); }

void run_locals(Move& move, uint32_t thread) { ThreadRun(move, thread).run_locals(); }

Request request_to_post(Move& move, uint32_t thread) { return ThreadRun(move, thread).request_to_post(); }

bool can_commit(const Fabric& fabric, const ThreadState& thread, uint32_t store) {
  const Program& program = fabric.program();
  const auto can_pass = [&](const BufferedStore& older) {
    const uint32_t address = thread.stores[store].address;
    return program.cpu == Cpu::kArm && !older.fenced && older.address != address &&
           !program.arrays[fabric.array_of(address)].is_lock;
  };
  return store < thread.stores.size() &&
         std::all_of(thread.stores.begin(), thread.stores.begin() + store, can_pass);
}

void commit_store(Move& move, uint32_t thread, uint32_t store) {
  ThreadState& self = move.state.threads[thread];
  move.write(self.stores[store].address, self.stores[store].value, thread);
  renumber_dates(move, thread);
  if (const uint32_t pool = move.program.arrays[move.fabric.array_of(self.stores[store].address)].doorbell_of;
      pool != kNone) {
    post_receive(move, thread, pool);
  }
  pass_on_calls(move, thread, store);
  shorten_lags(move.program, move.state, thread);
  if (store > 0) {
    self.stores[store - 1].fenced = self.stores[store].fenced;
  }
  self.stores.erase(self.stores.begin() + store);
  for (BufferedPost& post : self.posts) {
    --post.ahead;
  }
  while (!self.posts.empty() && self.posts.front().ahead == 0) {
    BufferedPost post = take_oldest(self.posts);
    --move.state.ends[post.end].buffered;
    join_send_queue(move, post.end, std::move(post.request));
    update_completion_queues(move);
  }
}

// The rules.

namespace {

constexpr uint64_t kMaxChoices = uint64_t{1} << 24;

uint32_t choices_of_thread(const Attempt& at) {
  if (thread_wait(at.fabric, at.state, at.step.actor) != Wait::kNot) {
    return 0;
  }
  const uint64_t last = last_choice(at.fabric, at.state, at.step.actor);
  if (last >= kMaxChoices) {
    throw InputError(
        fmt::format("{}: error: this `any` has more than {} values",
                    file_and_line(at.program.variant, at.fabric.instruction(at.state, at.step.actor).where),
                    kMaxChoices));
  }
  return last + 1;
}

// Nothing can be taken behind what another thread has taken unseen.
bool is_turn_to_take(const Attempt& at, Code code) {
  return (code != Code::kPoll && code != Code::kRecv) ||
         hidden_from(at.program, at.state, at.step.actor, code, at.fabric.picked(at.state, at.step)) == 0;
}

// Of a thread's choices up to its last, only those of a `poll` have gaps.
bool can_run_thread(const Attempt& at) {
  const Instruction& next = at.fabric.instruction(at.state, at.step.actor);
  return thread_wait(at.fabric, at.state, at.step.actor) == Wait::kNot &&
         at.step.which <= last_choice(at.fabric, at.state, at.step.actor) &&
         (next.code != Code::kPoll || can_poll(at.state, next.pick, at.step.which)) &&
         is_turn_to_take(at, next.code);
}

Subject committed_store(const Attempt& at) {
  const ThreadState& thread = at.state.threads[at.step.actor];
  const BufferedStore& store = thread.stores[at.step.which];
  const auto posts = std::ranges::count(thread.posts, 1U, &BufferedPost::ahead);
  const uint32_t pool = at.program.arrays[at.fabric.array_of(store.address)].doorbell_of;
  return {"", store.address, store.value,
          at.step.which > 0 ? ", ahead of an older store"
          : posts == 0      ? ""
          : posts == 1      ? ", and the post behind it goes on"
                            : ", and the posts behind it go on",
          pool == kNone ? "" : "makes visible its receive in " + at.program.pools[pool].name};
}

constexpr auto kThreadTable = std::to_array<Rule>({
    // A trace tells it by its instruction.
    {.kind = StepKind::kThread,
     .choices = choices_of_thread,
     .enabled = can_run_thread,
     .fire = [](Move& move, Step step) { run_thread(move, step.actor, step.which); }},
    {.kind = StepKind::kCommitStore,
     .choices = [](const Attempt& at) -> uint32_t { return at.state.threads[at.step.actor].stores.size(); },
     .enabled =
         [](const Attempt& at) {
           return can_commit(at.fabric, at.state.threads[at.step.actor], at.step.which);
         },
     .fire = [](Move& move, Step step) { commit_store(move, step.actor, step.which); },
     .subject = committed_store,
     .track = [](Tracking& taken) { taken.send_posts(taken.after.threads[taken.step.actor].posts.size()); }},
});

}  // namespace

constinit const std::span<const Rule> kThreadRules = kThreadTable;

}  // namespace ringcheck::rules
