#include "forms/whole_search.h"

#include <algorithm>
#include <unordered_set>

#include "compiler/expander/way_search.h"

namespace ringcheck {
namespace {

class Searcher {
 public:
  Searcher(const Model& model, const WholeSearchOptions& options, WholeSearch& result)
      : options_(options),
        result_(result),
        expander_(model.expander()),
        words_(model.state_words()),
        seen_(0, Keys{this}, Keys{this}) {
    add(model.initial_state());
  }

  void run() {
    for (size_t next = 0; next < seen_.size() && result_.finished;) {
      for (const size_t end = seen_.size(); next < end && seen_.size() <= options_.max_states;) {
        const size_t count = std::min(options_.batch, end - next);
        expand(std::exchange(next, next + count), count);
      }
      const std::optional<Suspect> suspect = expander_->suspect();
      if (suspect && suspect->stuck) note(ViolationKind::kStuck);
      expander_->begin_levels(false);
      result_.finished = seen_.size() <= options_.max_states && !suspect && !result_.violation;
    }
    result_.states = seen_.size();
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

  std::span<const uint64_t> state(size_t index) const { return {&records_[index * words_], words_}; }

  void add(std::span<const uint64_t> record) {
    records_.insert(records_.end(), record.begin(), record.end());
    seen_.insert(seen_.size());
    records_.resize(seen_.size() * words_);
  }

  void note(ViolationKind kind) { result_.violation = result_.violation.value_or(kind); }

  void expand(size_t first, size_t count) {
    const std::vector<uint64_t> batch(records_.begin() + first * words_,
                                      records_.begin() + (first + count) * words_);
    finish_batch(*expander_, expander_->expand(batch), [&](const Expansion& part) {
      for (const Finding& finding : part.findings) note(finding.kind);
      for (size_t at = 0; at < part.records.size(); at += words_) add(part.records.subspan(at, words_));
    });
  }

  const WholeSearchOptions& options_;
  WholeSearch& result_;
  std::unique_ptr<Expander> expander_;
  size_t words_;
  std::vector<uint64_t> records_;
  std::unordered_set<size_t, Keys, Keys> seen_;
};

}  // namespace

WholeSearch::WholeSearch(const Model& model, const WholeSearchOptions& options)
    : violation(model.initial_violation()) {
  if (!violation) {
    Searcher(model, options, *this).run();
  }
}

}  // namespace ringcheck
