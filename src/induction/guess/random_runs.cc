#include "induction/guess/random_runs.h"

#include <array>
#include <map>
#include <numeric>

#include "induction/check/obligations.h"
#include "induction/guess/templates.h"

namespace ringcheck::induction {
namespace {

constexpr size_t kMostControls = 6000;
constexpr size_t kMostNews = 2000;
constexpr size_t kSnapshotsOfAControl = 6;
constexpr uint64_t kAlwaysSampled = 100;
constexpr uint64_t kEffortOfMove = 2;
constexpr uint64_t kEffortOfSample = 20;

}  // namespace

class RandomRuns::Walk {
 public:
  Walk(const System& system, RunPlan plan, Effort& effort, Sample sample)
      : system_(system),
        plan_(std::move(plan)),
        effort_(effort),
        sample_(std::move(sample)),
        runner_(system, [this](uint64_t last) { return choice(last); }),
        is_shunned_(system.moves.size()) {
    for (const Move& move : system.moves) weights_.resize(std::max<size_t>(weights_.size(), move.actor + 1));
  }

  uint64_t run(uint64_t moves) {
    const uint64_t scale = plan_.scale;
    moves_ = found_ = 0;
    while (moves_ < moves) {
      moves_ += 10;
      follows_news_ = !news_.empty() && !dice_.one_in(8);
      if (follows_news_) {
        std::swap(news_[dice_.below(news_.size())], news_.back());
        runner_.restore(news_.back());
        if (dice_.one_in(3)) news_.pop_back();
        go_on(any_of({5, 15, 40}), any_of({0, 3, 1}));
      } else if (order_.empty() || dice_.one_in(40)) {
        start(any_of({dice_.below(2 * scale), dice_.below(5 * scale), 10 * scale, 10 * scale}));
        go_on(any_of({40 * scale, 130 * scale}), any_of({0, 0, 3000, 300}));
      } else if (dice_.one_in(4)) {
        start(any_of({1, 1 + dice_.below(4), 10 * scale}));
        go_on(any_of({30, 100}), any_of({10, 3, 1}));
      } else {
        const Met& met = seldom_met();
        runner_.restore(met.snapshots[dice_.below(met.snapshots.size())]);
        go_on(any_of({20, 20, 60, 200, 4 * scale, 12 * scale}), any_of({0, 50, 3, 1}));
      }
    }
    return found_;
  }

 private:
  // A control, with the moves and hazards that it does not rule out.
  struct Met {
    uint64_t visits = 0;
    std::vector<Snapshot> snapshots;
    std::vector<std::vector<uint32_t>> moves;  // By actor.
    std::vector<const Hazard*> hazards;
  };

  uint64_t any_of(std::initializer_list<uint64_t> numbers) {
    return numbers.begin()[dice_.below(numbers.size())];
  }

  void start(uint64_t length) { runner_.start(std::max<int64_t>(length, system_.length->low)); }

  // A run leans to one end of each range, or to none.
  uint64_t choice(uint64_t last) {
    if (last == 0) return 0;
    const uint64_t end = leaning_ < 2 ? leaning_ : dice_.below(3);
    return end == 0 ? 0 : end == 1 ? last : dice_.below(last);
  }

  const Met& seldom_met() {
    if (dice_.one_in(4)) return *order_[dice_.below(std::min<size_t>(order_.size(), 12))];
    const Met* least = nullptr;
    for (uint64_t draws = any_of({1, 1, 4, 30}); draws > 0; --draws) {
      const Met* const drawn = order_[dice_.below(order_.size())];
      if (least == nullptr || drawn->visits < least->visits) least = drawn;
    }
    return *least;
  }

  // One in `fault_odds` of the faults that are tried is taken, or none if that is 0.
  void go_on(uint64_t moves, uint64_t fault_odds) {
    Met* met = &visit();
    uint64_t steady = 0;
    for (int idle = 0; moves > 0 && idle < 4; --moves) {
      if (steady == 0) steady = change_pace();
      ++moves_;
      effort_.spend(kEffortOfMove);
      if (take_move(*met, fault_odds)) {
        met = &visit();
        idle = 0;
        --steady;
      } else {
        ++idle;
        steady = 0;
      }
    }
  }

  // Gives for how many moves it holds.
  uint64_t change_pace() {
    for (uint64_t& weight : weights_) weight = any_of({1, 200, 5000, 5000, 100'000});
    for (auto&& is_shunned : is_shunned_) is_shunned = dice_.one_in(7);
    leaning_ = dice_.below(5);
    const uint64_t scale = plan_.scale;
    return any_of({5, 30, 4 * scale, 12 * scale});
  }

  bool take_move(const Met& met, uint64_t fault_odds) {
    left_ = weights_;
    for (size_t actor = 0; actor < left_.size(); ++actor) left_[actor] *= met.moves[actor].empty() ? 0 : 1;
    for (uint64_t total = std::reduce(left_.begin(), left_.end()); total > 0;) {
      size_t actor = 0;
      for (uint64_t drawn = dice_.below(total); drawn >= left_[actor]; ++actor) drawn -= left_[actor];
      total -= std::exchange(left_[actor], 0);
      const std::vector<uint32_t>& moves = met.moves[actor];
      for (size_t tried = 0, first = dice_.below(moves.size()); tried < moves.size(); ++tried) {
        const uint32_t number = moves[(first + tried) % moves.size()];
        const Move& move = system_.moves[number];
        if (move.spends_fault && (fault_odds == 0 || !dice_.one_in(fault_odds))) continue;
        if ((is_shunned_[number] && !dice_.one_in(200)) || !runner_.enables(move.guard)) continue;
        runner_.apply(move);
        return true;
      }
    }
    return false;
  }

  Met& visit() {
    control_.clear();
    for (const Term split : plan_.splits) control_.push_back(runner_.value(split));
    const auto [found, is_new] = met_.try_emplace(control_);
    Met& met = found->second;
    if (is_new) add_control(met);
    ++met.visits;
    if (met.visits > kAlwaysSampled && !follows_news_ &&
        !dice_.one_in(std::min<uint64_t>(met.visits / kAlwaysSampled + 1, 12)))
      return met;
    effort_.spend(kEffortOfSample);
    for (const Hazard* hazard : met.hazards) {
      if (runner_.enables(hazard->guard))
        throw Unproved(Obstacle::kRun, "a run of induction's counters meets " + hazard->what);
    }
    if (sample_(control_, runner_, dice_)) {
      ++found_;
      (news_.size() < kMostNews ? news_.emplace_back() : news_[dice_.below(kMostNews)]) = runner_.save();
    }
    if (met.snapshots.size() < kSnapshotsOfAControl) {
      met.snapshots.push_back(runner_.save());
    } else if (dice_.one_in(30)) {
      met.snapshots[dice_.below(kSnapshotsOfAControl)] = runner_.save();
    }
    return met;
  }

  void add_control(Met& met) {
    if (order_.size() == kMostControls)
      throw Unproved(Obstacle::kEffort, "induction meets too many control states");
    order_.push_back(&met);
    effort_.foresee(order_.size(), system_.moves.size(), features_);
    Substitution constants;
    for (const StateVariable& variable : system_.variables) {
      if (variable.is_control) constants.bind(variable.symbol, runner_.value(variable.symbol));
    }
    const auto is_possible = [&](const Guard& guard) {
      effort_.spend(1);
      return std::ranges::none_of(guard,
                                  [&](const Premise& premise) { return constants(premise.holds).is(false); });
    };
    met.moves.resize(weights_.size());
    for (uint32_t number = 0; number < system_.moves.size(); ++number) {
      if (is_possible(system_.moves[number].guard)) met.moves[system_.moves[number].actor].push_back(number);
    }
    for (const Hazard& hazard : system_.hazards) {
      if (plan_.heeds_hazards && is_possible(hazard.guard)) met.hazards.push_back(&hazard);
    }
  }

  const System& system_;
  RunPlan plan_;
  Effort& effort_;
  const size_t features_ = count_features(system_);
  Sample sample_;
  walking::Dice dice_{1};
  Runner runner_;
  std::map<Control, Met> met_;
  std::vector<const Met*> order_;
  uint64_t moves_ = 0;
  std::vector<Snapshot> news_;
  uint64_t found_ = 0;
  bool follows_news_ = false;

  std::vector<uint64_t> weights_;  // By actor.
  std::vector<bool> is_shunned_;   // By move.
  uint64_t leaning_ = 0;
  std::vector<uint64_t> left_;
  Control control_;
};

RandomRuns::RandomRuns(const System& system, RunPlan plan, Effort& effort, Sample sample)
    : walk_(std::make_unique<Walk>(system, std::move(plan), effort, std::move(sample))) {}

RandomRuns::~RandomRuns() = default;

uint64_t RandomRuns::run(uint64_t moves) { return walk_->run(moves); }

}  // namespace ringcheck::induction
