// Under `cpu = arm`, a store can pass an earlier load. That is the same as the load running late, so this
// pass gives each such load a choice: to run now, or to be put off while the thread goes on through a copy of
// its code. There every load is put off, and so is what uses its value, if it can be. A test such as
// `has_notice` counts as a load.
//
// A load that was put off runs only in these ways, so nothing else can hold a store behind it:
//
// 1. Something is *wanted*, and needs it. A branch of a statement, an address, a post and an atomic want
//    their operands. What is wanted runs one instruction at a time, and each waits only for the scalars that
//    it names and for older steps on its own cell, which the run finds by comparing indices.
//    The end of an `atomic` block needs all before it, and the next lock wants that end.
// 2. No store can follow before the next fence, and the stores that were put off have run, in any order.
// 3. The thread chooses so, and can also choose otherwise.
// 4. The model cannot go on as Arm could. The run then reaches one of Points::held_loads, and no `safe`
//    stands.
//
// A load need never run sooner, since it can give an old value, and a test an old answer (early_tests.cc).
// Taking a lock can end those, so there the thread can choose to run any load first.
// The result is a program like any other, so no engine and no reduction knows of this. It has every run that
// it had, since each choice can be declined. It has no false hang: a guard that fails in a copy runs all that
// is left, each round of a loop can, and a post waits with no store left. docs/fabric/arm.md has
// the rules.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <deque>
#include <optional>
#include <set>
#include <span>
#include <utility>

#include "language/lowering/apart.h"
#include "language/passes/dependent_loads.h"
#include "language/passes/passes.h"
#include "language/passes/put_off.h"
#include "language/passes/surroundings.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

// Past these, the loads are held.
constexpr int kMostLateLoads = 8;
constexpr size_t kMostPlaces = 3'000;

class LateLoads {
 public:
  LateLoads(Program& program, Thread& thread)
      : program_(program),
        thread_(thread),
        code_(thread.code),
        around_(program, thread),
        out_(program, thread) {}

  void run() {
    std::vector<std::pair<Pc, size_t>> starts;
    for (Pc pc = 0; pc < code_.size(); ++pc) {
      if (around_.can_be_late(code_[pc]) && !code_[pc].in_guard && around_.store_can_pass(pc)) {
        starts.emplace_back(pc, node_of({.pc = pc, .phase = kStarting}));
      }
    }
    expand_new_nodes();
    cut_off_idle_copies();
    expand_new_nodes();
    for (const auto& [pc, node] : starts) {
      if (nodes_[node].matters) {
        offer_choice(pc, nodes_[node].label);
      }
    }
    simplify_flow(program_, thread_);
  }

 private:
  using Item = Backlog::Item;
  enum Phase : uint8_t {
    kStarting,  // At the first load that is put off.
    kPausing,   // The instruction may come again and again, or wait, so the thread can leave here.
    kArriving,
    kDecided,  // No store that was put off is to run before the instruction.
    kLeaving,  // All that is left runs in order.
  };
  struct Place {
    Pc pc = 0;
    Backlog backlog;
    Pc guard = kNone;  // Within a guard: its kAwait or kChoose.
    Phase phase = kArriving;
    bool is_in_doubt = false;  // Arm may not need the loads that the wanted item waits for.
    auto operator<=>(const Place&) const = default;
  };
  struct Node {
    Place place;
    Pc label = kNone;
    std::vector<size_t> parents;
    bool matters = false;  // Here or further on, a store passes a load, or a load is held.
  };

  // The graph of places.

  size_t node_of(const Place& place) {
    const auto [entry, is_new] = numbers_.try_emplace(place, nodes_.size());
    if (is_new) {
      nodes_.push_back({place, out_.label()});
    }
    return entry->second;
  }

  Pc label_of(Place place) {
    place.is_in_doubt = place.is_in_doubt && wanted(place);
    Node& node = nodes_[node_of(place)];
    node.parents.push_back(current_);
    return node.label;
  }

  void go(Place place) { out_.jump(label_of(std::move(place))); }

  Place after(Place from, Pc target) const {
    const Instruction& at = code_[target];
    from.guard = at.in_guard && at.code != Code::kAwait ? from.guard : kNone;
    from.phase = target <= from.pc || around_.may_wait_for_room(at) ? kPausing : kArriving;
    from.pc = target;
    return from;
  }

  // A guard changes nothing, so one that is under way is tried afresh.
  static Place leaving(Place place) {
    for (size_t index = 0; index < place.backlog.items().size(); ++index) {
      place.backlog[index].is_wanted = false;
      place.backlog.move_on(index, place.backlog[index].pc);
    }
    return {place.guard == kNone ? place.pc : place.guard, std::move(place.backlog), kNone, kLeaving};
  }

  static Place wanting(Place place, size_t index) {
    place.backlog[index].is_wanted = true;
    return place;
  }

  void expand_new_nodes() {
    for (; current_ < nodes_.size(); ++current_) {
      out_.resume(nodes_[current_].label);
      expand(nodes_[current_].place);
    }
  }

  // Leaves the copy as soon as no store can pass a load any more.
  void cut_off_idle_copies() {
    std::vector<size_t> work;
    const size_t count = nodes_.size();
    for (size_t index = 0; index < count; ++index) {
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
    for (size_t index = 0; index < count; ++index) {
      const Node& node = nodes_[index];
      if (!node.matters && node.place.phase != kLeaving &&
          std::ranges::any_of(node.parents, [&](size_t from) { return nodes_[from].matters; })) {
        out_.resume(node.label);
        out_.jump(nodes_[node_of(leaving(node.place))].label);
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

  // Questions about a place.

  std::span<const Instruction> rest_of(const Item& item) const {
    return std::span(code_).subspan(item.pc, item.last - item.pc + 1);
  }
  Touched cell(const Instruction& at) const { return cell_of(program_, thread_, at); }
  std::vector<uint32_t> scalars(const Instruction& at) const { return scalars_read(program_, thread_, at); }

  bool has_late_load(const Item& item) const {
    return std::ranges::any_of(rest_of(item), [&](const Instruction& at) { return around_.can_be_late(at); });
  }
  int64_t late_loads(const Place& place) const {
    return std::ranges::count_if(place.backlog.items(),
                                 [&](const Item& item) { return has_late_load(item); });
  }

  static std::optional<size_t> wanted(const Place& place) {
    const std::vector<Item>& items = place.backlog.items();
    const auto found = std::ranges::find_if(items, &Item::is_wanted);
    return found == items.end() ? std::nullopt : std::optional<size_t>(found - items.begin());
  }

  std::vector<size_t> items_with(const Place& place, Code code) const {
    std::vector<size_t> found;
    for (size_t index = 0; index < place.backlog.items().size(); ++index) {
      if (code_[place.backlog.items()[index].pc].code == code) {
        found.push_back(index);
      }
    }
    return found;
  }

  bool may_clash(const Item& item, const Touched& touched) const {
    return std::ranges::any_of(
        rest_of(item), [&](const Instruction& at) { return clash(program_, cell(at), touched) != false; });
  }

  // Whether it surely need not wait for the first `older` items, apart from its operands. A `deliver` lets
  // the checks before it go first, unless it is wanted. An unlock waits for all. A store behind one waits for
  // it unless it is wanted, since the unlock could not pass that store in the store buffer.
  bool is_unhindered(const Place& place, const Instruction& at, size_t older) const {
    const auto hinders = [&](const Item& item) {
      const Code code = code_[item.pc].code;
      return may_clash(item, cell(at)) || around_.is_unlock(at) ||
             (around_.is_unlock(code_[item.pc]) && (at.code == Code::kStore || around_.is_seen_store(at))) ||
             (at.code == Code::kDeliver && (code == Code::kDeliver || code == Code::kAssert));
    };
    return !around_.can_be_late(at) &&
           std::ranges::none_of(std::span(place.backlog.items()).first(older), hinders);
  }

  // The oldest item that has no reason to wait. So a check of an operand runs before the step that has it.
  std::optional<size_t> idle_item(const Place& place) const {
    for (size_t index = 0; index < place.backlog.items().size(); ++index) {
      const Item& item = place.backlog.items()[index];
      const Instruction& at = code_[item.pc];
      if (!item.is_selection && !place.backlog.owing(scalars(at), item) && is_unhindered(place, at, index)) {
        return index;
      }
    }
    return std::nullopt;
  }

  // The rest of the selection to which the branch belongs, if it only computes and loads.
  std::optional<Item> selection_from(Pc branch) const {
    using enum Code;
    constexpr std::array kCodes = {kBranch, kAssign, kEvaluate, kLoad};
    const Item rest{.pc = branch, .last = end_of_selection(code_, branch), .is_selection = true};
    const auto computes = [&](const Instruction& at) {
      return (std::ranges::count(kCodes, at.code) != 0 || is_test(at.code)) &&
             (at.variable == kNone || thread_.variables[at.variable].name.empty());
    };
    return rest.last != kNone && std::ranges::all_of(rest_of(rest), computes) ? std::optional(rest)
                                                                              : std::nullopt;
  }

  // No compiler can do without the branch of a selection that decides whether to poll or to receive.
  bool only_selects(Pc branch) const {
    if (code_[branch].code != Code::kBranch || code_[branch].text != kSelects) {
      return false;
    }
    const Pc last = end_of_selection(code_, branch);
    std::set<Pc> reached = {branch};
    for (Pc pc = branch; last != kNone && pc < last; ++pc) {
      if (!reached.contains(pc)) {
        continue;
      }
      if (code_[pc].code == Code::kPoll || code_[pc].code == Code::kRecv) {
        return false;
      }
      for_each_target(code_[pc], [&](Pc next) { reached.insert(next); });
    }
    return true;
  }

  // What happens at a place.

  void expand(Place place) {
    const size_t items = place.backlog.items().size();
    if (place.phase == kStarting) {
      return put_off(place, {place.pc, place.pc});
    }
    if (place.phase == kLeaving) {
      return items == 0 ? out_.jump(place.pc) : run_item(place, 0);
    }
    const bool store_follows = around_.store_follows(place.pc);
    if (late_loads(place) == 0 ||
        (!store_follows && items_with(place, Code::kStore).empty() && !wanted(place))) {
      return go(leaving(place));
    }
    if (current_ > kMostPlaces || items == Backlog::kMostItems || late_loads(place) > kMostLateLoads) {
      return give_up(place);
    }
    if (const std::optional<size_t> idle = idle_item(place)) {
      return run_item(place, *idle);
    }
    if (const std::optional<size_t> index = wanted(place)) {
      return bring_forward(place, *index);
    }
    if (!store_follows) {
      return offer_stores(place, true);
    }
    if (place.phase == kPausing) {
      place.phase = kArriving;
      return out_.either("keeps a load waiting", label_of(place), label_of(leaving(place)),
                         code_[place.pc].where, true);
    }
    take(place);
  }

  // A run that comes here may miss a store that passes this load.
  void note_held(Location load) {
    out_.note_held(load);
    nodes_[current_].matters = true;
  }

  void give_up(const Place& place) {
    for (const Item& item : place.backlog.items()) {
      if (has_late_load(item)) {
        note_held(code_[item.pc].where);
      }
    }
    go(leaving(place));
  }

  // Any store that was put off can run next. Unless all `must`, the thread can also go on with none.
  void offer_stores(const Place& place, bool must) { offer(place, items_with(place, Code::kStore), must); }

  void offer(Place place, const std::vector<size_t>& items, bool must) {
    for (const size_t index : items) {
      if (must && index == items.back()) {
        return go(wanting(place, index));
      }
      const Instruction& at = code_[place.backlog[index].pc];
      const Pc otherwise = out_.label();
      out_.either(fmt::format("runs a {} that it has put off", at.code == Code::kStore ? "store" : "load"),
                  label_of(wanting(place, index)), otherwise, at.where);
      out_.resume(otherwise);
    }
    place.phase = kDecided;
    go(place);
  }

  bool is_undecided(const Place& place) const {
    return place.phase != kDecided && !items_with(place, Code::kStore).empty();
  }

  // Another thread may answer a store before the loads of that item run.
  void wait_for(Place place, size_t index, bool is_in_doubt = false) {
    if (is_undecided(place)) {
      return offer_stores(place, false);
    }
    place.is_in_doubt = is_in_doubt;
    go(wanting(place, index));
  }

  void acquire(const Place& place) {
    std::vector<size_t> accesses;
    for (size_t index = 0; index < place.backlog.items().size(); ++index) {
      const Item& item = place.backlog.items()[index];
      if (around_.is_unlock(code_[item.pc])) {
        return wait_for(place, index);
      }
      if (has_late_load(item) || code_[item.pc].code == Code::kStore) {
        accesses.push_back(index);
      }
    }
    place.phase == kDecided ? take_now(place) : offer(place, accesses, false);
  }

  // The instruction at the place's pc.
  void take(Place place) {
    using enum Code;
    const Instruction& at = code_[place.pc];
    if (at.code == kAcquire) {
      return acquire(place);
    }
    if (Surroundings::orders_stores(at.code) && !items_with(place, kStore).empty()) {
      return offer_stores(place, true);
    }
    // A message that is delivered has been copied, by stores that a post's barrier orders.
    if (const std::vector<size_t> delivers = items_with(place, kDeliver);
        at.code == kPost && !delivers.empty()) {
      return wait_for(place, delivers.front());
    }
    // No store passes a load from which an address is computed.
    if (const std::optional<size_t> giver = place.backlog.owing(scalars({.index = cell(at).index}))) {
      return wait_for(place, *giver);
    }
    // A post writes what `has_room` reads.
    for (size_t index = 0; at.code == kPost && index < place.backlog.items().size(); ++index) {
      const Item& item = place.backlog.items()[index];
      const Touched room = tested_cell(program_, kHasRoom, at);
      if (may_clash(item, room)) {
        return wait_for(place, index,
                        item.is_selection || clash(program_, cell(code_[item.pc]), room) != true);
      }
    }
    if (around_.cannot_wait(at) && is_undecided(place)) {
      return offer_stores(place, false);
    }
    const std::optional<size_t> giver = place.backlog.owing(scalars(at));
    if (!giver && is_unhindered(place, at, place.backlog.items().size())) {
      return take_now(place);
    }
    constexpr std::array kCanWait = {kAssign, kEvaluate, kAssert, kLoad, kStore, kDeliver};
    if (std::ranges::count(kCanWait, at.code) != 0 || is_test(at.code) || is_cpu_atomic(at.code)) {
      place.is_in_doubt = around_.cannot_wait(at) && around_.can_be_passed(place.pc);
      return put_off(
          place,
          {.pc = place.pc, .last = place.pc, .is_wanted = around_.cannot_wait(at) || is_cpu_atomic(at.code)});
    }
    // A compiler needs no branch for a selection, and the test of the range of an `any` is only the model's.
    const bool selects = only_selects(place.pc);
    if (const std::optional<Item> rest = selects ? selection_from(place.pc) : std::nullopt) {
      return put_off(place, *rest);
    }
    const bool picks = at.code == kBranch && code_[at.next].code == kAny && code_[at.other].code == kFail;
    wait_for(place, giver.value(), selects || picks);
  }

  void put_off(Place place, const Item& item) {
    place.backlog.put_off(out_, item);
    go(after(place, code_[item.last].next));
  }

  // `at` runs ahead of the first `older` items.
  void note_passing(Place& place, const Instruction& at, size_t older) {
    if (around_.is_seen_store(at) && place.phase != kLeaving) {
      nodes_[current_].matters = true;
      for (size_t index = 0; index < older; ++index) {
        place.backlog[index].is_passed = true;
      }
    }
  }

  void take_now(Place place) {
    Instruction at = code_[place.pc];
    note_passing(place, at, place.backlog.items().size());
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
    for_each_target(at, [&](Pc& target) { target = label_of(after(place, target)); });
    out_.emit(std::move(at));
  }

  // Does one thing that the next instruction of the item needs, or runs it.
  void bring_forward(Place place, size_t index) {
    const Item& item = place.backlog.items()[index];
    const Instruction& at = code_[item.pc];
    if (around_.is_unlock(at) && index > 0) {
      return bring_forward(place, 0);
    }
    if (const std::optional<size_t> giver = place.backlog.owing(scalars(at), item)) {
      place.is_in_doubt = place.is_in_doubt || at.text == kPacks;
      return bring_forward(place, *giver);
    }
    for (size_t older = index; older-- > 0;) {
      const Item& other = place.backlog.items()[older];
      if (at.code == Code::kDeliver && code_[other.pc].code == Code::kDeliver) {
        return bring_forward(place, older);
      }
      if (!may_clash(other, cell(at))) {
        continue;
      }
      if (other.is_selection) {  // Only its run tells which words it loads.
        place.is_in_doubt = true;
        return bring_forward(place, older);
      }
      if (!item.clashes.contains(older) && !clash(program_, cell(at), cell(code_[other.pc])).has_value()) {
        return compare_indices(place, index, older);
      }
      if (!item.clashes.contains(older) || item.clashes.at(older)) {
        return follow(place, index, older);
      }
    }
    run_item(place, index);
  }

  ExprId both_indices(const Place& place, size_t index, size_t older, Op op) {
    const Location where = code_[place.backlog.items()[index].pc].where;
    const auto index_of = [&](size_t each) {
      const Item& item = place.backlog.items()[each];
      const Touched touched = cell(code_[item.pc]);
      const ExprId first = out_.constant(touched.first, where);
      return touched.index == kNone ? first
                                    : out_.add({.op = Op::kAdd,
                                                .a = out_.renamed(touched.index, item.names),
                                                .b = first,
                                                .where = where});
    };
    return out_.add({.op = op, .a = index_of(older), .b = index_of(index), .where = where});
  }

  void compare_indices(Place place, size_t index, size_t older) {
    const Location where = code_[place.backlog[index].pc].where;
    const auto knowing = [&](bool is_same) {
      place.backlog[index].clashes[older] = is_same;
      return label_of(place);
    };
    const ExprId equal = both_indices(place, index, older, Op::kEq);
    const Pc same = knowing(true);
    out_.branch(equal, same, knowing(false), where);
  }

  // `older` is the newest item on the same cell. If that writes it, a read needs only the value. A load may
  // also wait for the store, and then see what others write behind it. A value that is forwarded depends
  // on both indices too, which its `last` tells dates.cc.
  void follow(Place place, size_t index, size_t older) {
    const Item& item = place.backlog.items()[index];
    const Item& other = place.backlog.items()[older];
    const Instruction& at = code_[item.pc];
    const Instruction& write = code_[other.pc];
    const auto precedes_write = [&](const Item& each) {
      return may_clash(each, cell(write)) || around_.is_unlock(code_[each.pc]);
    };
    if (cell(at).is_written || !cell(write).is_written || item.forwards == false ||
        (cell(at).is_word &&
         std::ranges::none_of(std::span(place.backlog.items()).first(older), precedes_write))) {
      return bring_forward(place, older);
    }
    if (around_.can_be_late(at) && !item.forwards.has_value()) {
      const auto having = [&](bool forwards) {
        place.backlog[index].forwards = forwards;
        return label_of(place);
      };
      const Pc yes = having(true);
      return out_.either("loads the value of a store that it has put off", yes, having(false), at.where);
    }
    if (const std::optional<size_t> giver = place.backlog.owing(scalars(write), other)) {
      return bring_forward(place, *giver);
    }
    const ExprId value = out_.renamed(write.value, other.names);
    const bool is_dated = !program_.old.loads_have_no_dates;
    place.backlog.run(out_, index,
                      {.code = Code::kAssign,
                       .where = at.where,
                       .next = at.next,
                       .variable = at.variable,
                       .value = value,
                       .last = is_dated ? both_indices(place, index, older, Op::kAdd) : kNone});
    go(place);
  }

  void run_item(Place place, size_t index) {
    Instruction at = code_[place.backlog[index].pc];
    if (place.is_in_doubt && around_.can_be_late(at)) {
      note_held(at.where);
    }
    for_each_operand(at,
                     [&](ExprId& operand) { operand = out_.renamed(operand, place.backlog[index].names); });
    if (at.code == Code::kBranch) {
      for_each_target(at, [&](Pc& target) {
        place.backlog.move_on(index, target);
        target = label_of(place);
      });
      return out_.emit(std::move(at));
    }
    note_passing(place, at, index);
    place.backlog.run(out_, index, std::move(at));
    go(place);
  }

  Program& program_;
  Thread& thread_;
  const std::vector<Instruction> code_;  // As it was.
  const Surroundings around_;
  Appender out_;
  std::deque<Node> nodes_;
  std::map<Place, size_t> numbers_;
  size_t current_ = 0;
};

}  // namespace

void let_stores_pass_loads(Program& program) {
  for (Thread& thread : program.threads) {
    order_dependent_loads(program, thread);
    LateLoads(program, thread).run();
  }
}

}  // namespace ringcheck::language
