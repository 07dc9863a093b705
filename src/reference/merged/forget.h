// The rules for dead values that merge/dead/dead_values.h chooses, on literal states.
//
// A state keeps its dead values, so that it stays one that literal steps reach, and only its key loses them.
// So that states with one key have the same steps, the steps that only dead values allow are taken eagerly or
// left out.
#pragma once

#include <optional>

#include "merge/plan.h"
#include "reference/fabric/fabric.h"

namespace ringcheck::merged {

// The result is good only for a key.
State without_dead_values(const Plan& plan, const Fabric& fabric, State state);

// An eager step that only does away with dead packets of this end, if it may have one.
std::optional<Step> step_that_forgets(const Plan& plan, const Fabric& fabric, const State& state, EndId id);

// Whether all that the end has yet to get accepted will be dropped before its peer serves again.
bool a_reset_will_drop_packets(const Plan& plan, const State& state, EndId end);

// The items of the placement queue that the end fills, in the order of their key and of the choices that
// place them.
std::vector<uint32_t> placement_order(const Plan& plan, const Fabric& fabric, const State& state, EndId end);

// Likewise for steps of one kind and end, if it sends datagrams.
void sort_by_datagram(const Plan& plan, const Fabric& fabric, const State& state, std::vector<Step>& steps);

// The parts of without_dead_values().
uint16_t look_up(const Plan& plan, const Fabric& fabric, const State& state, uint32_t thread,
                 std::span<const Lookup> by_pc);
const Prospect& prospect_of(const Plan& plan, const Fabric& fabric, const State& state, uint32_t thread);
bool may_use(const Plan& plan, const Fabric& fabric, const State& state, EndId end, Use use);
bool may_post(const Plan& plan, const Fabric& fabric, const State& state, EndId end);
bool completions_are_dead(const Plan& plan, const Fabric& fabric, const State& state, EndId end);
void forget_values(const Plan& plan, const Fabric& fabric, State& state);
void forget_leftovers(const Plan& plan, const Fabric& fabric, State& state);
void forget_orders(const Plan& plan, State& state, EndId end);
void forget_words(const Plan& plan, const Fabric& fabric, State& state);
void forget_service(const Plan& plan, const Fabric& fabric, State& state,
                    EndId id);  // Of the end's dead responder.
void forget_packets(const Plan& plan, const Fabric& fabric, State& state, EndId id);
void forget_faults(const Plan& plan, const Fabric& fabric, State& state);

}  // namespace ringcheck::merged
