#include "compiler/expander/short_walks.h"

#include "compiler/pull/deferred_polls.h"

namespace ringcheck::compiler {

ShortWalks::ShortWalks(const PullTable* table) {
  if (table == nullptr || !table->plan.reductions.applies(Reduction::kSureSteps) ||
      table->plan.cuts == Cuts::kJudged)
    return;
  headway_.emplace(*table);
  const DeferredPolls polls(*table);
  for (uint32_t action = 0; action < table->actions.size(); ++action)
    is_polling_arm_.push_back(polls.has_arm(action) ? 1 : 0);
}

}  // namespace ringcheck::compiler
