// The gate's messages on the peer port. A field that a message lacks has its default.
#pragma once

#include <nlohmann/json.hpp>

#include "coordinator/common/standing_json.h"
#include "coordinator/gate/gate.h"
#include "coordinator/gate/tether.h"

namespace ringcheck::coordinator {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DiskReport, cluster, term, index, damaged, restored_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Sighting, cluster, restored_ms, index)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(GateOrder, kind, member, ticket, partner, seed, spends_word,
                                                warm, stamp, round_ms, restored_ms, asked_ms, cold_ms,
                                                moved_ms, went_back, compares, wanted, sets_aside, gives_up,
                                                cluster)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(GateReport, ticket, running, leader, disk, failing, opening,
                                                restore_ms, found_ms, asked_ms, new_keys, standing,
                                                log_length, seen, end, saved, unsettled, lacked, can_rebuild,
                                                usable_length, held_entries)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Tether, number, partner, panel, earlier, unproven)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(TetherNotes, tether, ended)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(TetherView, takes_part, notes)

}  // namespace ringcheck::coordinator
