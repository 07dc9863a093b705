#include "compiler/pull/short_walks.h"

#include "compiler/pull/deferred_polls.h"

namespace ringcheck::compiler {

ShortWalks::ShortWalks(const PullTable& table) : headway_(table) {
  const DeferredPolls polls(table);
  for (uint32_t action = 0; action < table.actions.size(); ++action)
    is_polling_arm_.push_back(polls.has_arm(action) ? 1 : 0);
}

}  // namespace ringcheck::compiler
