// The versions of the fabric's rules. Every search uses the newest. Versions 1 to 7, the rules of 0.1.0 to
// 0.7.0, serve only to replay the traces that those releases wrote, so only the front end and the literal
// fabric need to follow them.
#pragma once

#include <cstdint>

namespace ringcheck {

inline constexpr uint32_t kFirstFabric = 1;
inline constexpr uint32_t kFabricVersion = 8;

// All that the versions differ in, but for defaults, which are in the rows of tables/settings.h. Each switch
// is off in the newest version. A rule that only adds violations needs none, since old traces still end in
// theirs.
struct OldRules {
  // On in version 1.
  bool post_is_fence = false;         // A post waits until the store buffer is empty.
  bool receives_are_endless = false;  // Only a full notice queue holds up a notice.
  bool fence_shows_results = false;   // A result is in memory once its request is acknowledged.
  // On in versions 1 and 2.
  bool faults_pass = false;   // Progress may count on a failed path.
  bool fewer_orders = false;  // Requests, results, revocations and completions keep stricter orders.
  // On in versions 1 to 3.
  bool progress_is_all = false;          // Beside `progress`, no delivery or end of a process is progress.
  bool records_hide_hosts = false;       // In `a.b`, a record named `a` wins over the host.
  bool atomics_are_strict = false;       // With `placement = any` too, an atomic waits for earlier words.
  bool stores_follow_loads = false;      // Under `cpu = arm` too, no store passes an earlier load.
  bool unlock_is_fence = false;          // No store passes the end of an `atomic` block.
  bool field_updates_load_once = false;  // `word.field += E` loads the word again only after a call.
  bool every_loop_goes_round = false;    // An `assume` in a loop is avoidable even where all paths break out.
  bool long_loops_are_endless = false;   // A loop is `endless` after 100,000 rounds without a step.
  bool errors_drop_atomics = false;      // An atomic that has not run at an error or a reset never runs.
  bool silence_is_at_death = false;      // An adapter falls silent as it dies, or never.
  bool stale_packets_are_extra = false;  // No packet is taken for a duplicate after a reset.
  bool srd_fails_whole = false;          // A time-out puts an `srd` end in error.
  bool receives_pass_stores = false;     // A `post_recv` takes effect at once, even ahead of buffered stores.
  bool trusts_signaled = false;          // `ownership` takes a computed `signaled` to be true.
  // On in versions 1 to 4.
  bool verbs_pass_stores = false;     // A `close` waits only behind a late receive, and no call is buffered.
  bool doorbells_are_prompt = false;  // No news outruns a receive on `srd` or `ud`.
  bool receives_are_depth = false;    // `notices` counts only at an end with a pool.
  bool lock_is_fence = false;         // Under `cpu = arm` too, entering an `atomic` block is an `mfence`.
  bool loads_have_no_dates = false;   // Only fences order loads, and a comparison is a dependency.
  bool errors_complete_at_once = false;  // An error completion comes with its error, or with its post.
  bool refusals_are_final = false;       // Nothing arrives after a refusal, even on a failed path.
  bool stale_packets_mix = false;        // Under `reuse = same`, they arrive in any order.
  // On in versions 1 to 5.
  bool signals_fence_as_written = false;  // An `arm` can be a fence, and dead code decides which calls are.
  bool receives_pass_calls = false;       // A `post_recv` can show ahead of the `poll` or `recv` before it.
  bool depth_states_receives = false;     // A stated `depth` also fixes the receives of an end with no pool.
  bool gaps_end_discards = false;         // Under `arrival = any` too, a packet in order ends the discards.
  bool stale_packets_help = false;        // Under `reuse = same` too, progress may count on a stale packet.
  bool half_resets_help = false;          // Under `reuse = same`, progress may count on a disconnected pair.
  bool loans_ignore_buffers = false;      // A post may lend a word that another store buffer holds.
  bool errors_keep_fences = false;        // No late acknowledgement lifts a fence.
  bool connections_keep_order = false;    // A fresh connection stays behind what the old one has accepted.
  bool death_stops_requests = false;      // A dead adapter fetches, lands and acknowledges nothing more.
  bool resets_start_low = false;          // A responder that resets first discards no old request.
  bool timers_hold_for_ever = false;      // One that nobody stops still holds back those that outlast it.
  bool ends_have_one_duty = false;        // In a fair run, newer requests can go on in place of late work.
  bool code_counts_as_written = false;    // No constant is followed through a variable.
  bool processes_never_idle = false;      // A process puts off its `abort` only by serving its goals.
  bool ends_are_sure = false;  // The end of a service is a way out for its goals, however optional.
  bool records_mix = false;    // One can stand where another belongs.
  // On in versions 1 to 6.
  bool infers_intent = false;            // No line says when a thread may give up, or what it owes.
  bool death_ends_service = false;       // A dead adapter accepts nothing, and loses all at once or never.
  bool giving_up_drops_results = false;  // None lands after a time-out, a refusal or an `ACCESS`.
  bool errors_end_reads = false;         // A responder forgets an accepted read as its requester fails.
  bool old_writes_split_atomics =
      false;  // After a fresh reset, an update holds up none of its own connection.
  // On in versions 1 to 7.
  bool asks_who_looks =
      false;  // Orphans, strays and buffered calls exist only where the text seems to see them.
  bool arm_shows_calls = false;  // Under `cpu = arm`, other threads see each call at once.
  bool silence_spares_requests =
      false;                          // An end that falls silent after the death completes all that it has.
  bool denials_ignore_order = false;  // An orphan's waits for all atomics, and a late packet's for none.
  bool sends_take_places = false;     // Under `arrival = any` too, at an end that posts no write.
  bool threads_own_their_goals =
      false;                          // `progress(NAME)` does not serve the goal of the thread of that name.
  bool lifted_goals_vanish = false;   // An `abort for` a goal that constants exempt is a plain `abort`.
  bool finish_awaits_clocks = false;  // `fair finish` takes a timer's clock for a process.
  bool exempt_runs_hang = false;      // A run puts off an `abort` even once its duty is exempt.
  bool early_notices_are_prompt = false;  // Under `landing = ordered`, one is raised as it is accepted.
  bool updates_hold_all_reads = false;    // Under `atomics = any`, even those before their atomic.
};

constexpr OldRules old_rules_of(uint32_t version) {
  OldRules old;
  old.post_is_fence = old.receives_are_endless = old.fence_shows_results = version <= 1;
  old.faults_pass = old.fewer_orders = version <= 2;
  old.progress_is_all = old.records_hide_hosts = version <= 3;
  old.field_updates_load_once = old.long_loops_are_endless = old.every_loop_goes_round = version <= 3;
  old.atomics_are_strict = old.stores_follow_loads = old.unlock_is_fence = version <= 3;
  old.errors_drop_atomics = old.silence_is_at_death = old.stale_packets_are_extra = version <= 3;
  old.srd_fails_whole = old.receives_pass_stores = old.trusts_signaled = version <= 3;
  old.verbs_pass_stores = old.doorbells_are_prompt = version <= 4;
  old.receives_are_depth = old.stale_packets_mix = version <= 4;
  old.lock_is_fence = old.loads_have_no_dates = version <= 4;
  old.errors_complete_at_once = old.refusals_are_final = version <= 4;
  old.signals_fence_as_written = old.receives_pass_calls = old.depth_states_receives = version <= 5;
  old.gaps_end_discards = old.stale_packets_help = old.errors_keep_fences = version <= 5;
  old.connections_keep_order = old.timers_hold_for_ever = old.ends_have_one_duty = version <= 5;
  old.code_counts_as_written = old.records_mix = version <= 5;
  old.processes_never_idle = old.half_resets_help = old.loans_ignore_buffers = version <= 5;
  old.death_stops_requests = old.resets_start_low = old.ends_are_sure = version <= 5;
  old.infers_intent = old.death_ends_service = version <= 6;
  old.giving_up_drops_results = old.errors_end_reads = old.old_writes_split_atomics = version <= 6;
  old.asks_who_looks = old.arm_shows_calls = old.silence_spares_requests = version <= 7;
  old.denials_ignore_order = old.sends_take_places = version <= 7;
  old.threads_own_their_goals = old.lifted_goals_vanish = version <= 7;
  old.finish_awaits_clocks = old.exempt_runs_hang = version <= 7;
  old.early_notices_are_prompt = old.updates_hold_all_reads = version <= 7;
  return old;
}

}  // namespace ringcheck
