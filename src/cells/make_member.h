// Chooses the engine of a search: levels or cells.
#pragma once

#include <memory>

#include "compiler/model.h"
#include "search/search_member.h"

namespace ringcheck {

// It depends on the variant alone. If so, the outcome is `unordered`, even if levels had to take over.
inline bool goes_by_cells(const MemberConfig& config) {
  return config.limits.any_order &&
         (config.final_progress >= config.tuning.long_progress || !config.limits.max_depth);
}

std::unique_ptr<SearchMember> make_member(std::shared_ptr<const Model> model, MemberConfig config,
                                          MemberEnvironment environment);

}  // namespace ringcheck
