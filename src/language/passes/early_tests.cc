// Under `cpu = arm`, a test such as `has_notice` is a load too. So it can run ahead of any earlier read: a
// load, a CPU atomic or another test, even one on which a branch makes it depend. A post that waits for room
// counts as a read. The thread need not stop at any other step, so passing one would add nothing.
//
// This pass also takes the test before each read that it can pass, and keeps the answer until the next fence
// for loads, or until the thread has acted on a newer one. Meanwhile the test can give that old answer. Each
// such choice can be declined, so the program keeps all its runs.
//
// On an end that threads share, the answer can turn again and again. The kept answers then alternate, so the
// oldest and their number say all. A test takes the oldest that suits it, which leaves most to later tests.
//
// A test behind a lock can be as early as that lock's last release. So where a lock can come between, the
// thread reserves it (language/locks.h) before it takes the test, and counts the answers that it has had
// under that reservation. Taking the lock leaves it only those, and none if the reservation is gone. Where
// each use is behind that lock, the others end at once, or a thread that waits for it would pile them up.
//
// A test whose end a load picks is no older than the value of that load. So each answer to its question has
// the date at which the thread last had it (answer_dates.h), and the test first ends those that are too old.
// The thread asks such a question before every read, since a later date leaves more runs.
//
// A guard can neither keep nor choose anything. So where it would have to, its first try goes on as ordinary
// code, and leads to the guard itself if it fails. That is enough, since a run can leave out failed tries.
#include <algorithm>
#include <map>
#include <memory>
#include <set>

#include "language/flow_graph.h"
#include "language/guards.h"
#include "language/locks.h"
#include "language/passes/answer_dates.h"
#include "language/passes/appender.h"
#include "language/passes/dependent_loads.h"
#include "language/passes/passes.h"
#include "language/passes/surroundings.h"

namespace ringcheck::language {
namespace {

// A thread that has used up so many, and has had to drop more, reaches one of Points::held_loads.
constexpr int64_t kMostOldAnswers = 8;
// A thread that would need a higher bit of a lock reaches one too.
constexpr int64_t kLastReservation = int64_t{1} << 61;

// One question that a thread asks: a kind of test, on one end or one completion queue.
struct Question {
  Code code = Code::kHasNotice;
  std::vector<EndId> ends;
  uint32_t completion_queue = kNone;
  auto operator<=>(const Question&) const = default;

  Guards condition() const { return kInstructions[code].tests; }
  // kNone if the step is on none of its ends.
  uint32_t place_in_pick(const Instruction& at) const {
    const auto found = std::ranges::find_first_of(at.pick.ids, ends);
    return !is_on_end(at.code) || found == at.pick.ids.end() ? kNone : found - at.pick.ids.begin();
  }
  bool is_asked_by(const Instruction& at) const { return at.code == code && place_in_pick(at) != kNone; }
};

std::vector<Question> questions_of(const Instruction& at) {
  if (!is_test(at.code)) return {};
  if (at.pick.index == kNone) return {{at.code, at.pick.ids, at.pick.completion_queue}};
  std::vector<Question> questions;
  questions.reserve(at.pick.ids.size());
  for (const EndId end : at.pick.ids) questions.push_back({at.code, {end}});
  return questions;
}

// Whether that answer can cease to hold with no step of `self`. The fabric only makes answers true, and
// what others do under the lock that `self` holds to ask has come before that lock's last release.
bool can_go_stale(const Program& program, const Thread& self, const Question& question, bool answer) {
  const auto changes_it = [&](const Instruction& at) {
    return (answer ? disables : enables)(at.code, question.condition()) &&
           question.place_in_pick(at) != kNone;
  };
  const auto others_change_it = [&](const Thread& other) {
    return &other != &self && std::ranges::any_of(other.code, changes_it);
  };
  const auto asks_or_changes = [&](const Thread& thread, const Instruction& at) {
    return &thread == &self ? question.is_asked_by(at) : changes_it(at);
  };
  return (!answer && (question.code != Code::kHasRoom ||
                      !program.queue_pair_of(question.ends.front()).holds_places())) ||
         (std::ranges::any_of(program.threads, others_change_it) &&
          (program.old.lock_is_fence || !share_a_lock(program, asks_or_changes)));
}

// The answers to a question that a thread can keep. The vectors of bool are by pc.
struct OldAnswers {
  Question question;
  std::vector<int64_t> kinds;  // 0 for false and 1 for true, in that order.
  std::vector<bool> is_taken;  // Before that read.
  std::vector<bool> is_given;  // That test can give one.
  // Variables. The last two are set only if there are both kinds.
  uint32_t count = kNone;
  uint32_t oldest = kNone;
  uint32_t has_dropped = kNone;
  std::unique_ptr<AnswerDates> dates;  // Only if a test that depends on a load can give one.

  struct AcrossLock {
    std::vector<bool> follows;  // The lock and then a use can, with no unlock before them.
    std::vector<bool> bars;     // No use can come before the lock.
    uint32_t fresh = kNone;     // A variable: how many of the newest answers came under the reservation.
  };
  std::map<uint32_t, AcrossLock> locks;  // By array.

  bool alternates() const { return kinds.size() == 2; }
  bool passes(uint32_t lock, Pc read) const { return locks.contains(lock) && locks.at(lock).follows[read]; }
  bool is_barred(uint32_t lock, Pc pc) const { return locks.contains(lock) && locks.at(lock).bars[pc]; }
};

class EarlyTests {
 public:
  EarlyTests(Program& program, Thread& thread)
      : program_(program),
        thread_(thread),
        around_(program, thread),
        out_(program, thread),
        is_dependent_(find_dependent_tests(program, thread)),
        leaves_guard_(thread.code.size()) {}

  void run() {
    find_old_answers();
    if (old_.empty()) return;
    for (Pc pc = 0; pc < thread_.code.size(); ++pc) origin_.push_back(pc);
    add_first_tries();
    answer_ = add_variable(1);
    add_detours();
  }

 private:
  bool orders_tests(const Instruction& at) const {
    return at.text != kDependency && around_.orders_loads(at);
  }
  bool is_inside_guard(Pc pc) const {
    return thread_.code[pc].in_guard && thread_.code[pc].code != Code::kAwait;
  }

  // What has to be kept, and where.

  void find_old_answers() {
    std::set<Question> questions;
    for (const Instruction& at : thread_.code) {
      for (const Question& question : questions_of(at)) questions.insert(question);
    }
    std::erase_if(questions, [&](const Question& question) {
      return !can_go_stale(program_, thread_, question, false) &&
             !can_go_stale(program_, thread_, question, true);
    });
    for (const Question& question : questions) {
      const auto can_pass = [&](const Instruction& at) {
        const auto is_other = [&](const Question& other) {
          return other != question && other.is_asked_by(at);
        };
        return around_.can_be_old(at) || is_cpu_atomic(at.code) || around_.may_wait_for_room(at) ||
               std::ranges::any_of(questions, is_other);
      };
      OldAnswers old{question};
      for (const bool answer : {false, true}) {
        if (can_go_stale(program_, thread_, question, answer)) add_kind(old, answer, can_pass);
      }
      if (old.kinds.empty()) continue;
      old.count = add_variable(old.alternates() ? kMostOldAnswers : 1);
      if (old.alternates()) {
        old.oldest = add_variable(1);
        old.has_dropped = add_variable(1);
      }
      add_locks(old);
      add_dates(old);
      old_.push_back(std::move(old));
    }
  }

  // Unless it has no use. A true answer has one wherever a false one has, so its places serve both.
  void add_kind(OldAnswers& old, bool answer, const auto& can_pass) {
    const std::vector<Instruction>& code = thread_.code;
    // An old answer that can only fail a guard is of no use.
    const auto can_use = [&](const Instruction& at) {
      return old.question.is_asked_by(at) && at.variable != kNone &&
             (answer || !retries_if_false(program_, thread_, at));
    };
    const auto keeps = [&](const Instruction& at) { return !orders_tests(at); };
    const std::vector<bool> use_follows = goal_follows(thread_, can_use, keeps);
    std::vector<bool> is_taken(code.size());
    for (Pc pc = 0; pc < code.size(); ++pc) is_taken[pc] = use_follows[pc] && can_pass(code[pc]);
    if (std::ranges::count(is_taken, true) == 0) return;
    const std::vector<bool> may_be_kept =
        reached_from(thread_, is_taken, [&](Pc pc, Pc) { return keeps(code[pc]); });
    old.kinds.push_back(answer);
    old.is_taken = std::move(is_taken);
    old.is_given.resize(code.size());
    for (Pc pc = 0; pc < code.size(); ++pc) {
      old.is_given[pc] = may_be_kept[pc] && can_use(code[pc]);
      const bool can_end = may_be_kept[pc] && use_follows[pc] && old.question.is_asked_by(code[pc]);
      leaves_guard_[pc] = leaves_guard_[pc] || old.is_taken[pc] || old.is_given[pc] || can_end;
    }
  }

  void add_locks(OldAnswers& old) {
    const std::vector<Instruction>& code = thread_.code;
    const auto keeps = [&](const Instruction& at) { return !orders_tests(at); };
    const auto uses = [&](const Instruction& at) { return old.is_given[&at - code.data()]; };
    const std::vector<bool> use_follows = goal_follows(thread_, uses, keeps);
    std::set<uint32_t> locks;
    for (const Instruction& at : code) {
      if (at.code == Code::kAcquire) locks.insert(at.word.array);
    }
    for (const uint32_t lock : locks) {
      const auto takes_it = [&](const Instruction& at) {
        return at.code == Code::kAcquire && at.word.array == lock && use_follows[&at - code.data()];
      };
      std::vector<bool> follows = goal_follows(
          thread_, takes_it, [&](const Instruction& at) { return keeps(at) && !around_.is_unlock(at); });
      std::vector<bool> bars =
          goal_follows(thread_, uses, [&](const Instruction& at) { return keeps(at) && !takes_it(at); });
      for (Pc pc = 0; pc < code.size(); ++pc) {
        bars[pc] = !bars[pc] && !old.is_given[pc];
        follows[pc] = follows[pc] && old.is_taken[pc];
        old.is_taken[pc] = old.is_taken[pc] && (follows[pc] || !bars[pc]);
      }
      if (std::ranges::count(follows, true) == 0) continue;
      old.locks[lock] = {std::move(follows), std::move(bars),
                         add_variable(old.alternates() ? kMostOldAnswers : 1)};
      add_reservation(lock);
    }
  }

  void add_dates(OldAnswers& old) {
    if (program_.old.loads_have_no_dates) return;
    for (Pc pc = 0; pc < thread_.code.size() && !old.dates; ++pc) {
      if (old.is_given[pc] && is_dependent_[pc]) {
        old.dates = std::make_unique<AnswerDates>(thread_, out_, old.alternates() ? kMostOldAnswers : 1);
      }
    }
  }

  void add_reservation(uint32_t lock) {
    int64_t& most = program_.arrays[lock].type.high;
    if (reservations_.contains(lock)) return;
    const int64_t bit = most < kLastReservation ? most + 1 : 0;
    most += bit;
    reservations_[lock] = {bit, add_variable(INT64_MAX)};
  }

  // First tries. Such a copy stays a guard up to an instruction that `leaves_guard_`.

  void add_first_tries() {
    const Pc size = thread_.code.size();
    std::vector<bool> has_copy(size);
    for (Pc start = 0; start < size; ++start) {
      if (thread_.code[start].code != Code::kAwait && thread_.code[start].code != Code::kChoose) continue;
      walk(thread_, start, [&](Pc pc) {
        has_copy[start] = has_copy[start] || (is_inside_guard(pc) && leaves_guard_[pc]);
        return pc == start || is_inside_guard(pc);
      });
    }
    const auto lead_to_copies = [&](Pc pc, bool is_copy, bool is_plain) {
      Instruction at = thread_.code[pc];
      for_each_target(at, [&](Pc& target) {
        if (is_inside_guard(target)) {
          target = is_copy ? copy_of(target, is_plain || leaves_guard_[target]) : target;
        } else if (has_copy[target] && (at.code != Code::kRetry || (is_copy && !is_plain))) {
          target = copy_of(target, false);
        }
      });
      at.in_guard = at.in_guard && !is_plain;
      at.code = at.code == Code::kRetry && is_plain ? Code::kJump : at.code;
      return at;
    };
    std::vector<Instruction> code;
    for (Pc pc = 0; pc < origin_.size(); ++pc) {
      const bool is_copy = pc >= size;
      code.push_back(lead_to_copies(origin_[pc], is_copy, is_copy && is_plain_[pc - size]));
    }
    thread_.code = std::move(code);
  }

  Pc copy_of(Pc pc, bool is_plain) {
    const auto [entry, is_new] = copies_.try_emplace({pc, is_plain}, origin_.size());
    if (is_new) {
      origin_.push_back(pc);
      is_plain_.push_back(is_plain);
    }
    return entry->second;
  }

  // The code between instructions, outside guards.

  void add_detours() {
    std::vector<Instruction> code = thread_.code;
    std::vector<std::vector<bool>> ends_answer;
    ends_answer.reserve(old_.size());
    for (const OldAnswers& old : old_) ends_answer.push_back(places_that_end(old));
    std::vector<Pc> way_to(code.size());
    for (Pc pc = 0; pc < code.size(); ++pc) {
      out_.resume(way_to[pc] = out_.label());
      if (!code[pc].in_guard) take_all_early(origin_[pc], code[pc].where);
      out_.jump(pc);
    }
    for (Pc pc = 0; pc < code.size(); ++pc) {
      for_each_target(code[pc], [&](Pc& target) {
        if (code[pc].code == Code::kRetry || is_inside_guard(target)) return;
        const Pc detour = out_.label();
        const Pc next = way_to[std::exchange(target, detour)];
        out_.resume(detour);
        for (size_t index = 0; index < old_.size(); ++index) {
          if (ends_answer[index][pc]) {
            forget(old_[index], code[pc].where);
          } else if (is_on_lock(program_, code[pc])) {
            follow_lock(old_[index], code[pc], origin_[pc]);
          } else if (!code[pc].in_guard) {
            follow(old_[index], code[pc], origin_[pc]);
          }
        }
        out_.jump(next);
      });
    }
    std::ranges::move(code, thread_.code.begin());
  }

  // The start, the fences, and the rest of a guard behind one or behind that test. A guard that is tried
  // again has had all its old answers.
  std::vector<bool> places_that_end(const OldAnswers& old) const {
    std::vector<bool> ends;
    ends.reserve(thread_.code.size());
    for (const Instruction& at : thread_.code) {
      ends.push_back(orders_tests(at) || (at.in_guard && old.question.is_asked_by(at)));
    }
    const std::vector<bool> is_behind = reached_from(
        thread_, ends, [&](Pc pc, Pc next) { return thread_.code[pc].in_guard && is_inside_guard(next); });
    for (Pc pc = 0; pc < ends.size(); ++pc) ends[pc] = pc == 0 || ends[pc] || is_behind[pc];
    return ends;
  }

  // A true answer can come at any moment and go again, so the thread then goes on until it finds nothing new.
  // It does so too if one test may have to come before a release or an index, and another behind it.
  void take_all_early(Pc read, Location where) {
    const bool has_several =
        std::ranges::count_if(old_, [&](const OldAnswers& old) { return old.is_taken[read]; }) > 1;
    const bool repeats = std::ranges::any_of(old_, [&](const OldAnswers& old) {
      return old.is_taken[read] &&
             (old.kinds.back() == 1 || (has_several && (!old.locks.empty() || old.dates)));
    });
    const Pc again = out_.label();
    out_.jump(again);
    out_.resume(again);
    for (const auto& [lock, reservation] : reservations_) {
      if (std::ranges::any_of(old_, [&, id = lock](const OldAnswers& old) { return old.passes(id, read); })) {
        reserve(lock, read, where);
      }
    }
    for (const OldAnswers& old : old_) {
      if (!old.is_taken[read]) continue;
      const Pc done = out_.label();
      take_early(old, read, done, where);
      if (repeats && could_put_off_an_end(old)) {
        out_.either("takes its early tests again", again, done, where, true);
      } else {
        out_.jump(repeats ? again : done);
      }
      out_.resume(done);
    }
  }

  // Other threads can give it new dates or reservations for ever, but no fair run keeps asking for ever.
  bool could_put_off_an_end(const OldAnswers& old) const {
    return (old.dates || !old.locks.empty()) && has_avoidable_end(program_);
  }

  void reserve(uint32_t lock, Pc read, Location where) {
    const auto [bit, found] = reservations_.at(lock);
    if (bit == 0) {
      out_.note_held(where);
      assign(found, kHeld, where);
    } else {
      out_.emit({.code = Code::kAcquire,
                 .where = where,
                 .variable = found,
                 .value = out_.constant(bit, where),
                 .word = {lock}});
    }
    for (const OldAnswers& old : old_) {
      if (!old.locks.contains(lock)) continue;
      const uint32_t fresh = old.locks.at(lock).fresh;
      set(fresh, fresh_answers(old, lock, found, where), where);
      if (old.is_barred(lock, read)) keep_only(old, value_of(fresh, where), where);
    }
    set(found, with(Op::kBitAnd, value_of(found, where), kHeld, where), where);
  }

  // How many there still are, now that the lock's word has been `found`.
  ExprId fresh_answers(const OldAnswers& old, uint32_t lock, uint32_t found, Location where) {
    const int64_t bit = reservations_.at(lock).bit;
    const ExprId lasts =
        with(Op::kEq, with(Op::kBitAnd, value_of(found, where), bit | kHeld, where), bit, where);
    return either_of(lasts, value_of(old.locks.at(lock).fresh, where), out_.constant(0, where), where);
  }

  ExprId is_reserved(uint32_t lock, Location where) {
    return with(Op::kEq, value_of(reservations_.at(lock).found, where), 0, where);
  }

  // Whether the thread has reserved a lock since its newest answer.
  ExprId has_new_reservation(const OldAnswers& old, Pc read, Location where) {
    ExprId any = out_.constant(0, where);
    for (const auto& [lock, across] : old.locks) {
      if (!across.follows[read]) continue;
      const ExprId is_unused = with(Op::kEq, value_of(across.fresh, where), 0, where);
      any = both(Op::kMax, any, both(Op::kMin, is_reserved(lock, where), is_unused, where), where);
    }
    return any;
  }

  // The newest answer that is kept has just been had, and `more` of them are new.
  void count_fresh(const OldAnswers& old, Pc read, ExprId more, Location where) {
    for (const auto& [lock, across] : old.locks) {
      if (!across.follows[read]) continue;
      const ExprId sum = both(Op::kAdd, value_of(across.fresh, where), more, where);
      const ExprId fresh =
          with(Op::kMin, with(Op::kMax, sum, 1, where), old.alternates() ? kMostOldAnswers : 1, where);
      set(across.fresh, either_of(is_reserved(lock, where), fresh, out_.constant(0, where), where), where);
    }
  }

  // No lock is taken ahead of the thread's own release of another.
  void follow_lock(const OldAnswers& old, const Instruction& at, Pc origin) {
    const Location where = at.where;
    if (around_.is_unlock(at)) {
      const auto bars = [&](const auto& entry) { return entry.second.bars[origin]; };
      return std::ranges::any_of(old.locks, bars) ? forget(old, where) : forget_fresh(old, where);
    }
    const Pc done = out_.label();
    go_on_if(with(Op::kBitAnd, value_of(at.variable, where), kHeld, where), 0, done, where);
    if (old.locks.contains(at.word.array)) {
      keep_only(old, fresh_answers(old, at.word.array, at.variable, where), where);
    } else {
      forget(old, where);
    }
    out_.jump(done);
    out_.resume(done);
  }

  void keep_only(const OldAnswers& old, ExprId newest, Location where) {
    const ExprId count = value_of(old.count, where);
    const ExprId kept = both(Op::kMin, count, newest, where);
    if (old.alternates()) {
      const Pc is_whole = out_.label();
      go_on_if(value_of(old.has_dropped, where), 1, is_whole, where);
      out_.note_held(where);
      assign(old.has_dropped, 0, where);
      out_.jump(is_whole);
      out_.resume(is_whole);
      const ExprId skipped =
          both(Op::kAdd, value_of(old.oldest, where), both(Op::kSub, count, kept, where), where);
      set(old.oldest, both(Op::kMin, kept, with(Op::kBitAnd, skipped, 1, where), where), where);
    }
    set(old.count, kept, where);
    if (old.dates) old.dates->keep_only(count, where);
  }

  // It goes to `done` unless it keeps one more answer, or has had its newest again under a new reservation or
  // at a new date.
  void take_early(const OldAnswers& old, Pc read, Pc done, Location where) {
    for (const auto& [lock, across] : old.locks) {
      if (across.bars[read]) go_on_if(is_reserved(lock, where), 1, done, where);
    }
    const ExprId count = value_of(old.count, where);
    ExprId has_all = old.alternates() ? value_of(old.has_dropped, where) : count;
    if (!old.alternates() && !old.locks.empty()) {
      has_all = both(Op::kGt, count, has_new_reservation(old, read, where), where);
    }
    if (old.alternates() || !old.dates) go_on_if(has_all, 0, done, where);
    out_.emit({.code = old.question.code,
               .where = where,
               .variable = answer_,
               .pick = {old.question.ends, kNone, old.question.completion_queue}});
    const ExprId answer = value_of(answer_, where);
    if (!old.alternates()) {
      go_on_if(answer, old.kinds.front(), done, where);
      if (old.dates) {
        const ExprId is_later = old.dates->renew(where);
        go_on_if(both(Op::kMax, is_later, has_new_reservation(old, read, where), where), 1, done, where);
      }
      count_fresh(old, read, out_.constant(0, where), where);
      return assign(old.count, 1, where);
    }
    const ExprId oldest = value_of(old.oldest, where);
    set(old.oldest, either_of(count, oldest, answer, where), where);
    const ExprId new_answer = with(Op::kBitAnd, both(Op::kAdd, oldest, count, where), 1, where);
    const ExprId is_new = both(Op::kEq, answer, new_answer, where);
    set(old.has_dropped, both(Op::kMin, is_new, with(Op::kEq, count, kMostOldAnswers, where), where), where);
    const Pc has_counted = out_.label();
    go_on_if(value_of(old.has_dropped, where), 0, has_counted, where);
    ExprId gains = is_new;
    if (old.dates) {
      old.dates->add_if(is_new, where);
      gains = old.dates->renew(where);
    }
    go_on_if(old.locks.empty() ? gains : both(Op::kMax, gains, has_new_reservation(old, read, where), where),
             1, done, where);
    count_fresh(old, read, is_new, where);
    set(old.count, with(Op::kMin, both(Op::kAdd, count, is_new, where), kMostOldAnswers, where), where);
    out_.jump(has_counted);
    out_.resume(has_counted);
  }

  // Behind a step that may show the answers to be old: the test itself, or a post that has found room.
  void follow(const OldAnswers& old, const Instruction& at, Pc origin) {
    const bool is_asked = old.question.is_asked_by(at) && at.variable != kNone;
    const uint32_t place = old.question.place_in_pick(at);
    if (place == kNone || !(is_asked || (kInstructions[at.code].waits_for & old.question.condition()) != 0))
      return;
    const Pc done = out_.label();
    if (at.pick.index != kNone) go_on_if(out_.renamed(at.pick.index, {}), place, done, at.where);
    if (is_asked) {
      if (old.dates && is_dependent_[origin]) end_answers_before_index(old, at);
      go_on_if(with(Op::kEq, value_of(old.count, at.where), 0, at.where), 0, done, at.where);
      if (old.is_given[origin]) offer_other_answer(old, at);
      go_on_if(differs_from_oldest(old, at), 1, done, at.where);
    }
    if (is_asked && old.alternates()) {
      const ExprId count = value_of(old.count, at.where);
      set(old.count, with(Op::kMax, with(Op::kSub, count, 1, at.where), 0, at.where), at.where);
      set(old.oldest, both(Op::kMin, count, value_of(at.variable, at.where), at.where), at.where);
      if (old.dates) old.dates->keep_only(count, at.where);
    } else {
      forget(old, at.where);
    }
    out_.jump(done);
    out_.resume(done);
  }

  void end_answers_before_index(const OldAnswers& old, const Instruction& test) {
    const Pc done = out_.label();
    const ExprId newer = old.dates->count_newer_than(test.pick.index, test.where);
    go_on_if(both(Op::kLt, newer, value_of(old.count, test.where), test.where), 1, done, test.where);
    keep_only(old, newer, test.where);
    out_.jump(done);
    out_.resume(done);
  }

  // Behind the test, while some answer is kept.
  void offer_other_answer(const OldAnswers& old, const Instruction& test) {
    const Location where = test.where;
    const Pc offer = out_.label();
    const Pc done = out_.label();
    if (old.alternates()) {
      const Pc is_whole = out_.label();
      go_on_if(value_of(old.count, where), 1, offer, where);
      go_on_if(value_of(old.has_dropped, where), 1, is_whole, where);
      out_.note_held(where);
      out_.jump(is_whole);
      out_.resume(is_whole);
    }
    out_.branch(differs_from_oldest(old, test), offer, done, where);
    out_.resume(offer);
    for (const int64_t answer : old.kinds) {
      const Pc gives = out_.label();
      const Pc next_kind = out_.label();
      go_on_if(value_of(test.variable, where), 1 - answer, next_kind, where);
      out_.either(std::string("takes the test's earlier answer, ") + (answer == 1 ? "true" : "false"), gives,
                  done, where, true);
      out_.resume(gives);
      assign(test.variable, answer, where);
      out_.jump(done);
      out_.resume(next_kind);
    }
    out_.jump(done);
    out_.resume(done);
  }

  ExprId differs_from_oldest(const OldAnswers& old, const Instruction& test) {
    const ExprId oldest =
        old.alternates() ? value_of(old.oldest, test.where) : out_.constant(old.kinds.front(), test.where);
    return both(Op::kNe, value_of(test.variable, test.where), oldest, test.where);
  }

  void forget(const OldAnswers& old, Location where) {
    for (const uint32_t variable : {old.count, old.oldest, old.has_dropped}) {
      if (variable != kNone) assign(variable, 0, where);
    }
    if (old.dates) old.dates->forget(where);
    forget_fresh(old, where);
  }

  void forget_fresh(const OldAnswers& old, Location where) {
    for (const auto& [lock, across] : old.locks) assign(across.fresh, 0, where);
  }

  uint32_t add_variable(int64_t most) {
    thread_.variables.push_back({"", {0, most}});
    return static_cast<uint32_t>(thread_.variables.size() - 1);
  }
  ExprId value_of(uint32_t variable, Location where) {
    return out_.add({.op = Op::kVar, .value = variable, .where = where});
  }
  ExprId both(Op op, ExprId a, ExprId b, Location where) {
    return out_.add({.op = op, .a = a, .b = b, .where = where});
  }
  ExprId either_of(ExprId condition, ExprId yes, ExprId no, Location where) {
    return out_.add({.op = Op::kCond, .a = condition, .b = yes, .c = no, .where = where});
  }
  ExprId with(Op op, ExprId a, int64_t b, Location where) {
    return both(op, a, out_.constant(b, where), where);
  }
  void set(uint32_t variable, ExprId value, Location where) {
    out_.emit({.code = Code::kAssign, .where = where, .variable = variable, .value = value});
  }
  void assign(uint32_t variable, int64_t value, Location where) {
    set(variable, out_.constant(value, where), where);
  }
  void go_on_if(ExprId value, int64_t equals, Pc otherwise, Location where) {
    const Pc then = out_.label();
    out_.branch(with(Op::kEq, value, equals, where), then, otherwise, where);
    out_.resume(then);
  }

  struct Reservation {
    int64_t bit = 0;  // 0 if none was left.
    uint32_t found =
        kNone;  // A variable: whether the lock was held, when the thread last tried to reserve it.
  };

  Program& program_;
  Thread& thread_;
  const Surroundings around_;
  Appender out_;
  std::vector<OldAnswers> old_;
  std::map<uint32_t, Reservation> reservations_;  // By lock.
  const std::vector<bool> is_dependent_;          // By pc: a test whose end a load picks.
  std::vector<bool> leaves_guard_;                // By pc: the pass has work there, which no guard can do.
  std::vector<Pc> origin_;                        // By pc: what it is a copy of, or itself.
  std::vector<bool> is_plain_;                    // By copy: it is not part of a guard.
  std::map<std::pair<Pc, bool>, Pc> copies_;
  uint32_t answer_ = kNone;  // Of every early test.
};

// The pass works between instructions, so the first needs one before it.
void start_with_jump(Thread& thread) {
  for (Instruction& at : thread.code) {
    for_each_target(at, [](Pc& target) { ++target; });
  }
  thread.code.insert(thread.code.begin(), {.code = Code::kJump, .where = thread.code[0].where, .next = 1});
}

}  // namespace

void let_tests_pass_loads(Program& program) {
  for (Thread& thread : program.threads) {
    start_with_jump(thread);
    EarlyTests(program, thread).run();
    simplify_flow(program, thread);
  }
}

}  // namespace ringcheck::language
