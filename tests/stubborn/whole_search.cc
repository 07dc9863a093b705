#include "stubborn/whole_search.h"

#include <algorithm>
#include <unordered_set>

#include "compiler/expander/way_search.h"
#include "merge/action.h"

namespace ringcheck {
namespace {

class Searcher {
 public:
  Searcher(const Model& model, const WholeSearchOptions& options, WholeSearch& result)
      : options_(options),
        result_(result),
        expander_(model.expander()),
        stride_(model.state_words() + 1),
        seen_(0, Keys{this}, Keys{this}) {
    const std::span<const uint64_t> from = options.from.empty() ? model.initial_state() : options.from;
    std::vector<uint64_t> first(from.begin(), from.end());
    first.push_back(0);
    add(first, 0);
  }

  void run() {
    for (size_t next = 0; next < parents_.size() && result_.finished; ++result_.depth) {
      for (const size_t end = parents_.size(); next < end && parents_.size() <= options_.max_states;) {
        const size_t count = std::min(options_.batch, end - next);
        expand(std::exchange(next, next + count), count);
      }
      const std::optional<Suspect> suspect = expander_->suspect();
      if (suspect && suspect->stuck) {
        std::ranges::copy(suspect->state, std::back_inserter(records_));
        const size_t index = *seen_.find(parents_.size());
        records_.resize(parents_.size() * stride_);
        note(index, {.kind = ViolationKind::kStuck});
      }
      expander_->begin_levels(false);
      result_.finished = parents_.size() <= options_.max_states && (!suspect || suspect->stuck) &&
                         (options_.thorough || !result_.violation);
    }
    result_.states = parents_.size();
    result_.coverage.assign(expander_->coverage().begin(), expander_->coverage().end());
    if (first_) {
      walk_back(first_->first, first_->second);
    }
    result_.records = std::move(records_);
  }

 private:
  // Hashes and compares states by their indices.
  struct Keys {
    size_t operator()(size_t index) const { return compiler::StateHash(searcher->state(index)).rank; }
    bool operator()(size_t a, size_t b) const {
      return std::ranges::equal(searcher->state(a), searcher->state(b));
    }
    const Searcher* searcher;
  };

  std::span<const uint64_t> state(size_t index) const { return {&records_[index * stride_], stride_ - 1}; }

  void add(std::span<const uint64_t> record, size_t parent) {
    records_.insert(records_.end(), record.begin(), record.end());
    if (seen_.insert(parents_.size()).second) {
      parents_.push_back(parent);
    }
    records_.resize(parents_.size() * stride_);
  }

  void note(size_t index, const Finding& finding) {
    if (!first_) {
      first_ = {index, finding.step};
      result_.violation = finding.kind;
    }
  }

  void expand(size_t first, size_t count) {
    const std::vector<uint64_t> batch(records_.begin() + first * stride_,
                                      records_.begin() + (first + count) * stride_);
    std::vector<bool> moves(count);
    finish_batch(*expander_, expander_->expand(batch), [&](const Expansion& part) {
      for (const Finding& finding : part.findings) {
        note(first + finding.record, finding);
        moves[finding.record] = moves[finding.record] || finding.step != 0;
      }
      for (size_t at = 0; at < part.records.size(); at += stride_) {
        add(part.records.subspan(at, stride_), first);
      }
    });
    if (options_.thorough) {
      finish_batch(*expander_, expander_->take_steps(batch), [&](const Expansion& part) {
        for (const Origin& origin : part.origins) {
          moves[origin.record] =
              moves[origin.record] || !is_fault(static_cast<ActionKind>((origin.step >> 56U) - 1));
        }
      });
    }
    for (size_t index = 0; options_.thorough && index < count; ++index) {
      if (!moves[index]) {
        result_.dead_ends.emplace(state(first + index).begin(), state(first + index).end());
      }
    }
  }

  void walk_back(size_t index, StepId failing) {
    result_.path.assign(failing != 0 ? 1 : 0, failing);
    while (index != 0) {
      const size_t first = parents_[index];
      const size_t count = std::min(options_.batch, index - first);
      const std::vector<Origin> steps =
          steps_to(*expander_, {&records_[first * stride_], count * stride_}, state(index));
      const Origin origin = std::ranges::min(steps, {}, &Origin::record);
      result_.path.push_back(origin.step);
      index = first + origin.record;
    }
    std::ranges::reverse(result_.path);
  }

  const WholeSearchOptions& options_;
  WholeSearch& result_;
  std::unique_ptr<Expander> expander_;
  size_t stride_;
  std::vector<uint64_t> records_;
  std::vector<size_t> parents_;  // The first record of the batch that gave each state.
  std::unordered_set<size_t, Keys, Keys> seen_;
  std::optional<std::pair<size_t, StepId>> first_;
};

}  // namespace

WholeSearch::WholeSearch(const Model& model, const WholeSearchOptions& options)
    : violation(model.initial_violation()) {
  if (!violation) {
    Searcher(model, options, *this).run();
  }
}

}  // namespace ringcheck
