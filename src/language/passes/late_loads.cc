// Under `cpu = arm`, a store can pass an earlier load. That is the same as the load running late, so this
// pass gives each such load a choice: to run now, or to be put off while the thread goes on through a copy of
// its code. What uses the value is put off with it, if it can be: an assignment, an `assert`, a `deliver`, a
// store, the rest of a short circuit. What cannot, such as an `if` or an address, first runs the loads that
// it needs, and so does a fence. When nothing is left, the thread is back in its own code.
//
// The result is a program like any other, so no engine and no reduction knows of this. It has every run that
// it had, since each choice can be declined. It has no false hang: a copy never waits for another thread, a
// guard that fails there runs all that is left, and each round of a loop can. docs/fabric.md, "Arm", has the
// rules.
#include <algorithm>
#include <array>
#include <deque>
#include <optional>
#include <span>
#include <utility>

#include "language/passes/passes.h"
#include "language/passes/put_off.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

// Past these, a load runs at once, and is one of Points::held_loads.
constexpr int kMostLateLoads = 4;
constexpr size_t kMostNewInstructions = 4'000;

// What the rest of the variant does with each array and stream, as one thread sees it.
struct Surroundings {
  Surroundings(const Program& program, const Thread& self)
      : changes(program.arrays.size()),
        is_shared(program.arrays.size()),
        takes_turns(program.streams.size()) {
    may_rest = self.is_service && !program.finals.empty();
    for (const Thread& thread : program.threads) {
      for (const Instruction& at : thread.code) {
        if (at.code == Code::kPost) {
          note(at.post.remote, has_target(at.post.verb));
          note(at.post.local, has_result(at.post.verb));
        } else if (&thread != &self) {
          note(at.word, writes_word(at.code));
          may_rest = may_rest || at.code == Code::kQuiet;
          for (const uint32_t stream : at.code == Code::kDeliver ? at.pick.ids : std::vector<uint32_t>()) {
            takes_turns[stream] = program.streams[stream].ordered;
          }
        }
      }
    }
  }

  void note(const WordRef& word, bool is_written) {
    if (word.array != kNone) {
      is_shared[word.array] = true;
      changes[word.array] = changes[word.array] || is_written;
    }
  }

  std::vector<bool> changes;
  std::vector<bool> is_shared;
  std::vector<bool> takes_turns;  // Others deliver on it too, so it matters when a `deliver` is taken.
  bool may_rest = false;          // A quiet state is judged wherever the thread is, and must show its stores.
};

class LateLoads {
 public:
  LateLoads(Program& program, Thread& thread)
      : program_(program),
        thread_(thread),
        code_(thread.code),
        around_(program, thread),
        out_(program, thread) {}

  void run() {
    find_where_stores_follow();
    std::vector<std::pair<Pc, size_t>> starts;
    for (Pc pc = 0; pc < code_.size(); ++pc) {
      if (is_root(code_[pc]) && !code_[pc].in_guard && store_follows_[code_[pc].next]) {
        starts.emplace_back(pc, node_of({pc}));
      }
    }
    for (current_ = 0; current_ < nodes_.size(); ++current_) {
      out_.resume(nodes_[current_].label);
      expand(nodes_[current_].place);
    }
    cut_off_idle_copies();
    for (const auto& [pc, node] : starts) {
      if (nodes_[node].matters) {
        offer_choice(pc, nodes_[node].label);
      }
    }
    simplify_flow(program_, thread_);
  }

 private:
  struct Place {
    Pc pc = 0;
    Backlog backlog;
    Pc guard = kNone;        // Within a guard: its kAwait or kChoose.
    bool new_round = false;  // It was reached by a jump back.
    auto operator<=>(const Place&) const = default;
  };
  struct Node {
    Place place;
    Pc label = kNone;
    std::vector<size_t> parents;
    bool matters = false;  // Here or further on, a store passes a load, or a load is held.
  };

  bool is_root(const Instruction& at) const {
    return at.code == Code::kLoad && around_.changes[at.word.array];
  }

  // Ringing a doorbell is a store too.
  bool is_seen_store(const Instruction& at) const {
    return at.code == Code::kPost || at.code == Code::kPostRecv ||
           (writes_word(at.code) && around_.is_shared[at.word.array]);
  }

  bool needs_all_loads(const Instruction& at) const {
    using enum Code;
    constexpr std::array kCodes = {kEnd,   kRetry, kFail,  kCut,         kAbort,
                                   kQuiet, kClose, kReset, kBeginSettle, kBeginRevoke};
    return kInstructions[at.code].orders_loads || is_on_lock(program_, at) ||
           std::ranges::count(kCodes, at.code) != 0;
  }

  void find_where_stores_follow() {
    std::vector<std::vector<Pc>> before(code_.size());
    std::vector<Pc> work;
    for (Pc pc = 0; pc < code_.size(); ++pc) {
      if (!needs_all_loads(code_[pc])) {
        for_each_target(code_[pc], [&](Pc next) { before[next].push_back(pc); });
        if (is_seen_store(code_[pc])) {
          work.push_back(pc);
        }
      }
    }
    store_follows_.resize(code_.size());
    while (!work.empty()) {
      const Pc pc = work.back();
      work.pop_back();
      if (!store_follows_[pc]) {
        store_follows_[pc] = true;
        work.insert(work.end(), before[pc].begin(), before[pc].end());
      }
    }
  }

  size_t node_of(const Place& place) {
    const auto [entry, is_new] = numbers_.try_emplace(place, nodes_.size());
    if (is_new) {
      nodes_.push_back({place, out_.label()});
    }
    return entry->second;
  }

  // The copy of `target`, which follows the instruction at `from`.
  Pc after(const Place& from, Pc target) {
    const Instruction& at = code_[target];
    const bool same_guard = at.in_guard && at.code != Code::kAwait;
    Node& node = nodes_[node_of({target, from.backlog, same_guard ? from.guard : kNone, target <= from.pc})];
    node.parents.push_back(current_);
    return node.label;
  }

  // A guard changes nothing, so one that is under way is tried afresh.
  void leave(Place place) {
    place.backlog.run(out_, place.backlog.all());
    out_.jump(place.guard == kNone ? place.pc : place.guard);
  }

  // A run that comes here may miss a store that passes this load, and its coverage says so.
  void note_held(Location load) {
    std::vector<Points::Statement>& held = program_.points.held_loads;
    auto found = std::ranges::find_if(held, [&](const Points::Statement& each) {
      return each.where.file == load.file && each.where.line == load.line;
    });
    if (found == held.end()) {
      found = held.insert(found, {program_.points.count++, load});
    }
    out_.emit({.code = Code::kReach, .where = load, .number = found->point});
    nodes_[current_].matters = true;
  }

  void note_held(const Backlog& backlog, Backlog::Items items) {
    for (size_t index = 0; index < backlog.items().size(); ++index) {
      if ((backlog.with_needs(items) >> index & 1) != 0 && backlog.items()[index].is_root) {
        note_held(code_[backlog.items()[index].pc].where);
      }
    }
  }

  // An array that was not split counts as one value, so a step that waits for it may not need the element
  // that is late.
  void note_held_by_arrays(const Backlog& backlog, Backlog::Items needs) {
    for (size_t index = 0; index < backlog.items().size(); ++index) {
      const Instruction& at = code_[backlog.items()[index].last];
      if ((backlog.with_needs(needs) >> index & 1) != 0 && at.code == Code::kAssign && at.index != kNone) {
        note_held(backlog, Backlog::Items{1} << index);
      }
    }
  }

  Backlog::Items feeding(const Place& place, const Instruction& at) const {
    return place.backlog.feeding(variables_read(program_, at));
  }

  // No store passes a load from which an address is computed.
  void compute_address(Place& place, const WordRef& word) {
    const Backlog::Items needs = feeding(place, {.word = word});
    note_held_by_arrays(place.backlog, needs);
    place.backlog.run(out_, needs);
  }

  std::span<const Instruction> instructions(Stretch stretch) const {
    return std::span(code_).subspan(stretch.pc, stretch.last - stretch.pc + 1);
  }

  // The rest of the short circuit to which the branch belongs, if all that it decides is a value: each way
  // leads forward, by no statement, to an assignment of one temporary.
  std::optional<Stretch> short_circuit_from(Pc branch) const {
    Pc end = branch;
    for (Pc pc = branch; code_[branch].code == Code::kBranch && pc <= end; ++pc) {
      const Instruction& at = code_[pc];
      bool goes_on = !at.in_guard && at.code != Code::kReach && at.next != kNone;
      for_each_target(at, [&](Pc target) {
        goes_on = goes_on && target > pc;
        end = std::max(end, target);
      });
      if (!goes_on) {
        break;
      }
      if (end == pc + 1 && at.code == Code::kAssign) {
        const auto gives_result = [&](const Instruction& each) {
          return (each.next != end && each.other != end) || each.variable == at.variable;
        };
        const Stretch rest{branch, pc};
        return is_temporary(at.variable) && std::ranges::all_of(instructions(rest), gives_result)
                   ? std::optional(rest)
                   : std::nullopt;
      }
    }
    return std::nullopt;
  }

  bool is_temporary(uint32_t variable) const {
    return thread_.variables[variable].name.empty() && thread_.variables[variable].size == 1;
  }

  // It may only compute and load, at addresses that are known beforehand, and leave nothing but its result.
  bool can_put_off(Stretch rest) const {
    using enum Code;
    constexpr std::array kCodes = {kBranch, kAssign, kEvaluate, kLoad};
    std::set<uint32_t> inner;
    const auto reads_inner = [&](const Instruction& at) {
      return std::ranges::any_of(variables_read(program_, at),
                                 [&](uint32_t each) { return inner.contains(each); });
    };
    for (const Instruction& at : instructions(rest)) {
      if (std::ranges::count(kCodes, at.code) == 0 || !can_put_off(at) || reads_inner({.word = at.word}) ||
          (at.variable != kNone && !is_temporary(at.variable))) {
        return false;
      }
      inner.insert(at.variable);
    }
    inner.erase(code_[rest.last].variable);
    return std::ranges::none_of(std::span(code_).subspan(rest.last + 1), reads_inner);
  }

  // A compiler needs no branch for it, so it orders nothing.
  void take_short_circuit(Place place, Stretch rest) {
    if (!can_put_off(rest)) {
      const Backlog::Items needs = feeding(place, code_[place.pc]);
      note_held(place.backlog, needs);
      return take_now(place, needs);
    }
    for (const Instruction& at : instructions(rest)) {
      compute_address(place, at.word);
    }
    Backlog::Items needs = place.backlog.feeding(variables_read(program_, code_, rest));
    for (size_t index = 0; index < place.backlog.items().size(); ++index) {
      const auto follows = [&](const Instruction& at) {
        return may_touch(place.backlog.items()[index], at.word);
      };
      needs |= std::ranges::any_of(instructions(rest), follows) ? Backlog::Items{1} << index : 0;
    }
    const bool has_root =
        std::ranges::any_of(instructions(rest), [&](const Instruction& at) { return is_root(at); });
    if (needs == 0 && !has_root) {
      return take_now(place, 0);
    }
    place.backlog.put_off(out_, rest, needs, has_root);
    out_.jump(after(place, rest.last + 1));
  }

  std::optional<int64_t> fixed(ExprId index) const {
    return index == kNone                           ? std::optional<int64_t>(0)
           : program_.exprs[index].op == Op::kConst ? std::optional(program_.exprs[index].value)
                                                    : std::nullopt;
  }

  bool may_touch(Stretch stretch, const WordRef& word) const {
    return word.array != kNone && std::ranges::any_of(instructions(stretch), [&](const Instruction& at) {
             return at.word.array == word.array && (!fixed(at.word.index) || !fixed(word.index) ||
                                                    fixed(at.word.index) == fixed(word.index));
           });
  }

  bool is_too_much(const Place& place) const {
    const std::vector<Backlog::Item>& items = place.backlog.items();
    const Instruction& at = code_[place.pc];
    return thread_.code.size() > code_.size() + kMostNewInstructions || items.size() == Backlog::kMostItems ||
           (is_root(at) && !at.in_guard &&
            std::ranges::count(items, true, &Backlog::Item::is_root) >= kMostLateLoads);
  }

  void expand(Place place) {
    const Instruction& at = code_[place.pc];
    if (!store_follows_[place.pc]) {
      return leave(place);
    }
    if (place.backlog.items().empty() && (is_too_much(place) || !can_put_off(at))) {
      note_held(at.where);
      return out_.emit(at);
    }
    if (is_too_much(place)) {
      note_held(place.backlog, place.backlog.all());
      return leave(place);
    }
    if (place.new_round) {
      place.new_round = false;
      const size_t on = node_of(place);
      nodes_[on].parents.push_back(current_);
      const Pc stop = out_.label();
      out_.either("keeps a load waiting for another round", nodes_[on].label, stop, at.where);
      out_.resume(stop);
      return leave(place);
    }
    if (const std::optional<Stretch> rest = short_circuit_from(place.pc); rest && feeding(place, at) != 0) {
      return take_short_circuit(place, *rest);
    }
    if (at.word.array == kNone) {
      return take(place, 0);
    }
    compute_address(place, at.word);
    take_in_order_of_word(place);
  }

  // A thread's steps on one word keep their order, so this one needs the newest item on its word.
  void take_in_order_of_word(const Place& place) {
    const Instruction& at = code_[place.pc];
    Backlog::Items short_circuits = 0;  // Which words they load is not known yet.
    for (size_t index = place.backlog.items().size(); index-- > 0;) {
      const Backlog::Item& item = place.backlog.items()[index];
      const WordRef& other = code_[item.pc].word;
      if (!may_touch(item, at.word)) {
        continue;
      }
      if (item.last != item.pc) {
        note_held(place.backlog, Backlog::Items{1} << index);
        short_circuits |= Backlog::Items{1} << index;
      } else if (!fixed(other.index) || !fixed(at.word.index)) {
        const Pc equal = out_.label();
        const Pc unequal = out_.label();
        const ExprId theirs = out_.renamed(other.index, item.names);
        out_.branch(out_.add({.op = Op::kEq, .a = theirs, .b = at.word.index, .where = at.where}), equal,
                    unequal, at.where);
        out_.resume(equal);
        take(place, short_circuits | Backlog::Items{1} << index);
        out_.resume(unequal);
      } else {
        return take(place, short_circuits | Backlog::Items{1} << index);
      }
    }
    take(place, short_circuits);
  }

  // Of the steps that Arm can leave for later, those that the model can too.
  bool can_put_off(const Instruction& at) const {
    const auto is_large = [&](uint32_t variable) {
      return thread_.variables[variable].size > kMostCopiedElements;
    };
    const auto takes_turns = [&](uint32_t stream) { return around_.takes_turns[stream]; };
    return !(at.code == Code::kStore && around_.may_rest) &&
           !(at.code == Code::kDeliver && std::ranges::any_of(at.pick.ids, takes_turns)) &&
           !(at.variable != kNone && is_large(at.variable)) &&
           std::ranges::none_of(variables_read(program_, at), is_large);
  }

  // What the step must follow, apart from its operands and its word.
  Backlog::Items ordered_before(const Place& place) const {
    const Code code = code_[place.pc].code;
    const auto all = [&](Code kind) { return place.backlog.having(thread_, kind); };
    // A message that is checked or delivered has been copied, by stores that a post's barrier orders.
    if (code == Code::kPost) {
      return all(Code::kStore) | all(Code::kAssert) | all(Code::kDeliver);
    }
    if (code == Code::kStoreFence || is_cpu_atomic(code)) {
      return all(Code::kStore);
    }
    return code == Code::kDeliver ? all(Code::kAssert) | all(Code::kDeliver) : 0;
  }

  void take(Place place, Backlog::Items same_word) {
    using enum Code;
    const Instruction& at = code_[place.pc];
    const Backlog::Items needs = same_word | ordered_before(place) | feeding(place, at);
    constexpr std::array kHoldNoStore = {kAssign, kEvaluate, kAssert, kLoad, kDeliver};
    const bool holds_stores = std::ranges::count(kHoldNoStore, at.code) == 0;
    if (holds_stores) {
      note_held_by_arrays(place.backlog, needs);
    }
    if ((needs == 0 && !is_root(at)) || (holds_stores && at.code != kStore)) {
      return take_now(place, needs);
    }
    if (!can_put_off(at)) {
      if (store_follows_[at.next]) {
        note_held(place.backlog, needs);
      }
      if (is_root(at)) {
        note_held(at.where);
      }
      return take_now(place, needs);
    }
    // The store may pass the loads that it does not need, or be passed with those that it does.
    if (at.code == kStore && has_other_roots(place.backlog, needs)) {
      const Pc later = out_.label();
      const Pc now = out_.label();
      out_.either("puts off a store", later, now, at.where);
      out_.resume(now);
      take_now(place, needs);
      out_.resume(later);
    }
    place.backlog.put_off(out_, {place.pc, place.pc}, needs, is_root(at));
    out_.jump(after(place, at.next));
  }

  static bool has_other_roots(const Backlog& backlog, Backlog::Items needs) {
    for (size_t index = 0; index < backlog.items().size(); ++index) {
      if (backlog.items()[index].is_root && (backlog.with_needs(needs) >> index & 1) == 0) {
        return true;
      }
    }
    return false;
  }

  bool may_wait_for_room(const Instruction& at) const {
    return at.code == Code::kPost && std::ranges::any_of(at.pick.ids, [&](EndId end) {
             return !program_.queue_pair_of(end).overflows;
           });
  }

  void take_now(Place place, Backlog::Items needs) {
    Instruction at = code_[place.pc];
    place.backlog.run(out_, needs);
    if (place.backlog.items().empty() || may_wait_for_room(at)) {
      note_held(place.backlog, place.backlog.all());
      return leave(place);
    }
    if (is_seen_store(at)) {
      nodes_[current_].matters = true;
      place.backlog.note_passed();
    }
    for (const uint32_t variable : {at.variable, at.id_variable, at.which_variable}) {
      place.backlog.overwrite(variable);
    }
    if (at.code == Code::kAwait || at.code == Code::kChoose) {
      place.guard = place.pc;
    }
    // A loop of the copy takes a step in each round.
    if (at.code == Code::kAwait || at.code == Code::kEnterLoop || at.code == Code::kRound) {
      at.code = Code::kJump;
    }
    for_each_target(at, [&](Pc& target) { target = after(place, target); });
    out_.emit(std::move(at));
  }

  // Leaves the copy as soon as no store can pass a load any more.
  void cut_off_idle_copies() {
    std::vector<size_t> work;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      if (nodes_[index].matters) {
        work.push_back(index);
      }
    }
    for (size_t done = 0; done < work.size(); ++done) {
      for (const size_t parent : nodes_[work[done]].parents) {
        if (!std::exchange(nodes_[parent].matters, true)) {
          work.push_back(parent);
        }
      }
    }
    for (const Node& node : nodes_) {
      if (!node.matters &&
          std::ranges::any_of(node.parents, [&](size_t from) { return nodes_[from].matters; })) {
        out_.resume(node.label);
        leave(node.place);
      }
    }
  }

  void offer_choice(Pc load, Pc late) {
    const Pc now = out_.label();
    out_.resume(now);
    out_.emit(code_[load]);
    // The choice takes the load's place, and its number.
    const Pc choice = out_.label();
    out_.resume(choice);
    out_.either("puts off a load", late, now, code_[load].where);
    thread_.code[load] = thread_.code[thread_.code[choice].next];
  }

  Program& program_;
  Thread& thread_;
  const std::vector<Instruction> code_;  // As it was.
  const Surroundings around_;
  Appender out_;
  std::vector<bool> store_follows_;  // By pc: a store that others see can come before the next fence.
  std::deque<Node> nodes_;
  std::map<Place, size_t> numbers_;
  size_t current_ = 0;
};

}  // namespace

void let_stores_pass_loads(Program& program) {
  if (program.cpu != Cpu::kArm || program.old.stores_follow_loads) {
    return;
  }
  for (Thread& thread : program.threads) {
    split_arrays(program, thread);
    LateLoads(program, thread).run();
  }
}

}  // namespace ringcheck::language
