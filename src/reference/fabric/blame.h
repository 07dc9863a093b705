// Whether a fault or the protocol caused a queue pair's latest error, and so what excuses an `abort`.
//
// A fault *strikes* both ends of a queue pair when it times out a request there, or kills an adapter of it.
// An end stays struck until a `reset` of its own mends it. A queue pair has *erred* from a mistake of the
// protocol until the next strike. What only follows from either changes nothing: a flush, a time-out because
// the peer has failed, and a `close` or `reset` once a fault has fired. Nor does any look of a thread.
//
// An end that is closed while it is not struck is *retired*, until a strike or its `reset`. A post there is a
// mistake if its own thread may have closed it (Instruction::reuses). Any other may just have met a teardown.
//
// An `abort` needs one fault for each queue pair that it *gives up for*, but none for those of a host that
// has crashed. Those are the ones that it names, and those of Thread::failover. Each named end must be struck
// and not have erred. For a plain one, some struck end of its ring must have failed, and none may have erred.
// Each of its rails must also have been struck at some time, or else two faults on one would pay for two.
#pragma once

#include <optional>
#include <string>

#include "reference/fabric/rules.h"

namespace ringcheck::rules {

// Both concern the end's whole queue pair.
void note_strike(const Move& move, EndId end);
void note_mistake(const Move& move, EndId end);

void note_death(const Move& move, uint32_t host);  // Of one of its adapters.

// Call these before the step has any effect on the end.
void note_time_out(const Move& move, EndId end, StepKind kind);
void note_call(const Move& move, const Instruction& at, EndId end);

// An end whose queue pair has erred, and so takes the excuse from the `abort` at which the thread is; or
// kNone.
EndId end_to_blame(const Fabric& fabric, const State& state, uint32_t thread);

// Why that `abort` would be a violation, as in "aborts, though ..."; nothing if it is excused.
std::optional<std::string> lack_of_excuse(const Fabric& fabric, const State& state, uint32_t thread);

}  // namespace ringcheck::rules
