#include "stretch/make_member.h"

#include <utility>

#include "search/member.h"

namespace ringcheck {

std::unique_ptr<SearchMember> make_member(std::shared_ptr<const Model> model, MemberConfig config,
                                          MemberEnvironment environment) {
  return std::make_unique<Member>(std::move(model), std::move(config), environment);
}

}  // namespace ringcheck
