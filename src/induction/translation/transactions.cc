#include "induction/translation/transactions.h"

#include <fmt/format.h>

#include "base/error.h"
#include "induction/translation/path.h"
#include "induction/translation/quiet.h"
#include "language/guards.h"

namespace ringcheck::induction {
namespace {

constexpr size_t kMostPlaces = 400;
constexpr size_t kMostMoves = 8000;
constexpr size_t kLongestTransaction = 400;
constexpr uint64_t kEffortOfEdge = 100;
constexpr uint64_t kHazardsOfAUnit = 200;  // Each new one is compared with all.

bool takes_entry(Code code) { return code == Code::kPoll || code == Code::kRecv; }

class Transactions {
 public:
  Transactions(const Counters& counters, uint32_t thread, const std::vector<Spot>& flow, System& system,
               Effort& effort)
      : counters_(counters),
        id_(thread),
        thread_(counters.program.threads[thread]),
        flow_(flow),
        system_(system),
        effort_(effort),
        place_(system.add_control(thread_.name + ".place")) {}

  std::vector<uint32_t> add() {
    begin();
    for (uint32_t place = 0; place < spots_.size(); ++place) {
      Transaction start{.path = Path(system_, &system_.hazards), .from = spots_[place]};
      start.path.run(Command().assume(equal(place_, place)));
      extend(start, spots_[place]);
    }
    SystemThread added{place_};
    for (const uint32_t spot : spots_) added.waits.push_back(wait_at(spot));
    system_.threads.push_back(std::move(added));
    return spots_;
  }

 private:
  struct Transaction {
    Path path;
    uint32_t from = 0;
    std::vector<uint32_t> passed;  // Spots.
    bool is_committed = false;     // It has taken a step that cannot be moved later.
    bool retries = false;
    std::vector<std::pair<Code, EndId>> promised;
    std::vector<TakenStep> steps;
    std::set<uint32_t> goals;
  };

  // The local instructions at the start are part of the initial state, if they can go only one way.
  void begin() {
    const std::vector<Edge>& edges = flow_[0].branches[0].edges;
    std::vector<Hazard> hazards;
    Path path(system_, &hazards);
    const bool is_certain = edges.size() == 1 && edges[0].to != kNone && path.run(edges[0].command) &&
                            path.guard().empty() && !path.has_records() && hazards.empty();
    place_of(is_certain ? edges[0].to : 0);
    for (StateVariable& variable : system_.variables) {
      if (variable.thread == id_) variable.initial = path.now(variable.symbol);
    }
  }

  uint32_t place_of(uint32_t spot) {
    const uint32_t place = std::ranges::find(spots_, spot) - spots_.begin();
    if (place < spots_.size()) return place;
    if (place == kMostPlaces) refuse(fmt::format("as many places as {} has", thread_.name));
    spots_.push_back(spot);
    for (const Term variable : flow_[spot].live) {
      if (std::ranges::count(system_.variables, variable, &StateVariable::symbol) != 0) continue;
      system_.variables.push_back(
          {.symbol = variable, .is_finite = modulus_of(variable) == 0, .thread = id_});
    }
    return place;
  }

  const Alternatives& alternatives(const Action& action) {
    const auto [found, is_new] = rules_.try_emplace(&action);
    if (is_new) found->second = rule_of(counters_, action);
    return found->second;
  }

  // Calls `go_on` with each path through the step and the local instructions behind it.
  void for_each_way(Path path, const Branch& branch, const Alternatives& ways, const auto& go_on) {
    if (!path.run(branch.before)) return;
    for (const Alternative& way : ways) {
      Path stepped = path;
      if (!stepped.run(way.command)) continue;
      for (const Edge& edge : branch.edges) {
        effort_.spend(kEffortOfEdge + system_.hazards.size() / kHazardsOfAUnit);
        if (Path next = stepped; next.run(edge.command) && edge.to != kNone)
          go_on(std::move(next), way, edge);
      }
    }
  }

  void extend(const Transaction& sofar, uint32_t spot) {
    if (!sofar.passed.empty() && ends_before(sofar, spot)) return finish(sofar, spot);
    for (const Branch& branch : flow_[spot].branches) {
      const Code code = branch.action.at->code;
      const auto go_on = [&](Path path, const Alternative& way, const Edge& edge) {
        Transaction next{std::move(path), sofar.from,     sofar.passed, sofar.is_committed,
                         edge.retries,    sofar.promised, sofar.steps,  sofar.goals};
        next.goals.insert(edge.goals.begin(), edge.goals.end());
        const Term result = code == Code::kChoose ? &branch - flow_[spot].branches.data()
                                                  : next.path.now(counters_.results.value);
        if (is_step(code)) next.steps.push_back({branch.action.at, result});
        next.passed.push_back(spot);
        next.is_committed = next.is_committed || way.mover == Mover::kEarlier || way.mover == Mover::kNeither;
        ensure(next.is_committed || counters_.sites.site_of(branch.action) == kNone,
               "a step is moved past the fabric's move for its own entry");
        std::erase(next.promised, std::pair(code, branch.action.picked));
        if (way.promises)
          next.promised.emplace_back(code == Code::kHasNotice ? Code::kRecv : Code::kPoll,
                                     branch.action.picked);
        extend(next, edge.to);
      };
      for_each_way(sofar.path, branch, alternatives(branch.action), go_on);
    }
  }

  bool ends_before(const Transaction& sofar, uint32_t spot) {
    const Code code = flow_[spot].at->code;
    if (code == Code::kEnd || opens_guard(code) || std::ranges::count(sofar.passed, spot) != 0 ||
        sofar.passed.size() == kLongestTransaction || is_judged_midway(counters_.program, thread_)) {
      return true;
    }
    const auto moves_earlier = [](const Alternative& way) {
      return way.mover == Mover::kBoth || way.mover == Mover::kEarlier;
    };
    return std::ranges::any_of(flow_[spot].branches, [&](const Branch& branch) {
      const bool may_wait =
          takes_entry(code) && std::ranges::count(sofar.promised, std::pair(code, branch.action.picked)) == 0;
      return may_wait ||
             (sofar.is_committed && !std::ranges::all_of(alternatives(branch.action), moves_earlier));
    });
  }

  // A variable is 0 wherever it is dead.
  Move move_between(const Path& path, uint32_t from, uint32_t to) const {
    Move move = path.move();
    const auto is_live = [&](uint32_t spot, Term variable) {
      return std::ranges::count(flow_[spot].live, variable) != 0;
    };
    for (const StateVariable& variable : system_.variables) {
      if (variable.thread != id_ || is_live(to, variable.symbol)) continue;
      std::erase_if(move.updates, [&](const Update& update) { return update.variable == variable.symbol; });
      if (is_live(from, variable.symbol)) move.updates.push_back({variable.symbol, 0});
    }
    return move;
  }

  void finish(const Transaction& transaction, uint32_t spot) {
    const uint32_t place = place_of(spot);
    Move move = move_between(transaction.path, transaction.from, spot);
    if (spot != transaction.from) move.updates.push_back({place_, place});
    move.steps = transaction.steps;
    move.name = thread_.name + counters_.values.at(flow_[transaction.from].at->where);
    move.actor = id_;
    move.retries = transaction.retries;
    move.serves = transaction.goals;
    for (const Update& update : move.updates) {
      if (std::ranges::count(counters_.delivered, update.variable) != 0) move.serves = {0};
      move.spends_fault = move.spends_fault || update.variable == counters_.errors.faults();
    }
    effort_.foresee(spots_.size(), system_.moves.size());
    if (system_.moves.size() + system_.idle_moves.size() >= kMostMoves)
      throw Unproved(Obstacle::kEffort, fmt::format("{} has too many moves for induction", thread_.name));
    (move.changes_nothing() ? system_.idle_moves : system_.moves).push_back(std::move(move));
  }

  // A thread that has ended has no arm, and so always waits. One that is amid a guard never does.
  Wait wait_at(uint32_t spot) {
    const Instruction& at = *flow_[spot].at;
    Wait wait;
    for (const Branch& branch : flow_[spot].branches) {
      if (wait.arms.empty() || at.code == Code::kChoose) wait.arms.emplace_back();
      Path path(system_, nullptr);
      if (takes_entry(at.code)) {
        if (path.run(Command(branch.before).assume(may_wait_when_quiet(counters_, branch.action)))) {
          wait.arms.back().push_back(path.guard());
        }
      } else if (!at.in_guard || opens_guard(at.code)) {
        add_idle_ways(path, branch, {spot}, wait.arms.back());
      }
    }
    return wait;
  }

  // The ways on which a thread that runs alone finds its guard false, or comes back with nothing changed.
  void add_idle_ways(const Path& sofar, const Branch& branch, const std::vector<uint32_t>& passed,
                     std::vector<Guard>& idle) {
    const auto go_on = [&](const Path& path, const Alternative&, const Edge& edge) {
      const Code code = flow_[edge.to].at->code;
      if (edge.retries) return idle.push_back(path.guard());
      if (path.has_records()) return;
      if (edge.to == passed[0]) {
        Guard guard = path.guard();
        for (const Update& update : move_between(path, edge.to, edge.to).updates) {
          guard.push_back({.holds = equal(update.variable, update.value)});
        }
        return idle.push_back(std::move(guard));
      }
      // The front end unrolls each, and wait_at() counts on that.
      if (flow_[edge.to].at->in_guard && std::ranges::count(passed, edge.to) != 0)
        refuse("a loop in a guard");
      if (opens_guard(code) || takes_entry(code) || code == Code::kDeliver ||
          std::ranges::count(passed, edge.to) != 0)
        return;
      if (passed.size() == kLongestTransaction) return idle.push_back(path.guard());
      std::vector<uint32_t> longer = passed;
      longer.push_back(edge.to);
      for (const Branch& next : flow_[edge.to].branches) add_idle_ways(path, next, longer, idle);
    };
    for_each_way(sofar, branch, quiet_rule_of(counters_, branch.action).value_or(alternatives(branch.action)),
                 go_on);
  }

  const Counters& counters_;
  uint32_t id_;
  const Thread& thread_;
  const std::vector<Spot>& flow_;
  System& system_;
  Effort& effort_;
  Term place_;
  std::vector<uint32_t> spots_;  // By place.
  std::map<const Action*, Alternatives> rules_;
};

}  // namespace

std::vector<uint32_t> add_transactions(const Counters& counters, uint32_t thread,
                                       const std::vector<Spot>& flow, System& system, Effort& effort) {
  return Transactions(counters, thread, flow, system, effort).add();
}

}  // namespace ringcheck::induction
