// A guess at an invariant: for each control that has been met, the hulls of its states and their records.
#pragma once

#include <map>
#include <optional>

#include "induction/check/invariant.h"
#include "induction/guess/random_runs.h"
#include "induction/guess/templates.h"

namespace ringcheck::induction {

class Candidate {
 public:
  Candidate(const System& system, Templates templates, Effort& effort)
      : system_(system), templates_(std::move(templates)), effort_(effort) {}
  Candidate(const Candidate&) = delete;
  Candidate& operator=(const Candidate&) = delete;

  // Takes in the runner's state, and some of its records.
  // Gives whether that has weakened a fact, once the families are found.
  bool add_sample(const Control& control, Runner& runner, walking::Dice& dice);

  // Call each once: the first amid the samples, and the second after them. It guesses what the runs have
  // missed.
  void find_families(int64_t scale);
  void generalise();

  const std::vector<Term>& splits() const { return templates_.splits; }
  // The control with its places left out. Most other splits only rise.
  Control phase_of(Control control) const;

  // What the next two need to know of a state or of a record.
  const std::vector<Term>& state_terms() const { return templates_.state.features; }
  std::vector<Term> record_terms(uint32_t view) const;
  void add_state(const Control& control, std::span<const int64_t> values);
  void add_record(const Control& control, uint32_t view, std::span<const int64_t> values);

  // Drops the bounds that z3 has shown to be of no use in the control's phase. Gives whether it had any.
  bool catch_up(const Control& control);

  const std::vector<bool>& shared_views() const { return templates_.is_shared; }
  std::vector<Control> controls() const;
  // All are false for a control that has not been met.
  Formula state_facts(const Control& control);
  Formula record_facts(const Control& control, uint32_t view);
  Facts facts(const Control& control);

 private:
  struct Hulls {
    Hull state;
    std::vector<std::vector<Hull>> views;
    std::optional<Formula> state_facts;
    std::vector<std::optional<Formula>> record_facts;
    uint64_t drops = 0;  // Those of its phase that it has caught up with.
  };

  bool add_to(Hull& hull, Hull::Point point);  // As Hull::add().
  void for_each_hull(const std::function<void(const Control&, const Shape&, Hull&)>& visit);
  void widen(const Control& control, const Shape& shape, Hull& hull, std::span<const int64_t> point);
  bool is_shared(uint32_t view) const { return templates_.is_shared[view]; }
  Hulls empty_hulls() const;
  Hulls& hulls_of(const Control& control);
  Hulls& hulls_of(const Control& control, uint32_t view) {
    return is_shared(view) ? shared_ : hulls_of(control);
  }
  bool add_sampled_record(Hulls& hulls, uint32_t view, size_t record, Runner& runner);

  const System& system_;
  Templates templates_;
  Effort& effort_;
  std::map<Control, Hulls> hulls_;
  Hulls shared_ = empty_hulls();  // It counts as of the first phase.
  Control first_ = Control(templates_.splits.size());
  std::map<std::pair<Control, uint32_t>, std::vector<int32_t>> ceilings_;  // By phase and shape.
  std::map<Control, uint64_t> drops_;                                      // By phase.
  size_t hull_bytes_ = 0;
  std::vector<int64_t> state_;
  std::vector<int64_t> point_;
};

}  // namespace ringcheck::induction
