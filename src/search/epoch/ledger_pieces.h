// A ledger has a row for each level, so in a deep search it is too large to send to, or take from, a whole
// group at once. An inventory or a plan carries one piece of it at most. Whoever lacks more asks for it, a
// piece at a time.
#pragma once

#include <cstdint>
#include <string_view>

#include "search/common/setup.h"
#include "search/links/links.h"

namespace ringcheck::search {

// For a receiver with `known_levels`, in a group of this size. If rows are left out, it has only the last.
News news_for(const MemberSetup& setup, const Knowledge& knowledge, uint32_t known_levels,
              size_t participants);

void ask_for_rows(const MemberSetup& setup, const Ledger& ledger, PeerLane& link, size_t participants);
void send_rows(const Ledger& ledger, PeerLane& link, std::string_view request);
// False if the ledger has gained nothing, so that it is of no use to ask that peer again.
bool take_rows(Ledger& ledger, PeerLane& link, std::string_view answer);

}  // namespace ringcheck::search
