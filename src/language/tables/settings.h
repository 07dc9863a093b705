// The settings of `fabric { }` and `qp { }`. Parsing, the defaults, a result's `bounds` and the verdict's
// text all follow from these rows, in their order. A queue pair's setting may also stand in `fabric { }`.
#pragma once

#include <array>
#include <map>
#include <string>
#include <string_view>

#include "language/limits.h"
#include "language/program.h"

namespace ringcheck {

// `-D fabric.NAME=VALUE` overrides a setting, wherever the variant gives it.
inline constexpr std::string_view kSettingPrefix = "fabric.";
// Only -D has it. See passes/near_wrap.cc.
inline constexpr std::string_view kWrapDefine = "fabric.wrap";
// Likewise. Under `any`, all counts are then of one class. See job/length/plan.cc.
inline constexpr std::string_view kOneClassDefine = "fabric.one_class";
inline constexpr int64_t kLeastWideModulus = 1 << 16;

// Takes out each `-D fabric.NAME.PAIR` that would overrule a new value of `setting` for all queue pairs.
inline void forget_bounds_of_pairs(std::map<std::string, std::string>& defines, std::string_view setting) {
  std::erase_if(defines, [&](const auto& define) {
    const std::string_view name = define.first;
    const size_t dot = name.find('.', kSettingPrefix.size());
    if (!name.starts_with(kSettingPrefix) || dot == name.npos) return false;
    const std::string_view bound = name.substr(kSettingPrefix.size(), dot - kSettingPrefix.size());
    return bound == setting || (setting == "depth" && (bound == "notices" || bound == "receives" ||
                                                       bound == "stale" || bound == "posts"));
  });
}

// How `--assumptions` weakens a setting, and what a variant must have for that to matter.
struct Weaker {
  enum Needs : uint8_t {
    kLeftAlone,
    kLoadsOrStores,
    kFaults,
    kDeaths,
    kClosesOfDead,
    kResets,
    kPosts,
    kWrites,
    kRelaxedWrites,
    kNotices,
    kAtomics
  };
  Needs needs = kLeftAlone;
  std::string_view choice;   // The weakest. A number gains one instead.
  std::string_view assumed;  // What a result says that it assumes, if the setting is stronger.
};

// `Owner` is the Program or the QueuePair that holds the value.
template <typename Owner>
struct SettingRow {
  // kNames names things that hosts own, one for each end at most. Its value has a bit for each.
  enum Kind : uint8_t { kNumber, kFlag, kChoice, kNames };
  struct Field {
    int64_t (*get)(const Owner&);
    void (*set)(Owner&, int64_t);
  };

  std::string_view name;
  Field field;
  Kind kind = kNumber;
  int64_t fallback = 0;                                 // The default.
  int64_t (*derived_fallback)(const Owner&) = nullptr;  // For one that follows from the rows above.
  // The default in the fabric's versions from the first to `changed_after`, if it was another.
  int64_t (*first_fallback)(const Owner&) = nullptr;
  uint32_t changed_after = kFirstFabric;
  int64_t low = INT64_MIN;
  int64_t high = INT64_MAX;
  std::array<std::string_view, 4> choices;  // By value.
  bool reported = true;                     // A verdict rests on it.
  bool reported_if_zero = true;
  Weaker weaker;
  bool Owner::* stated = nullptr;  // Set to whether the variant gives a value.
};

namespace setting_rows {

template <auto Member>
inline constexpr auto kField = []<typename Owner, typename Value>(Value Owner::*) {
  return typename SettingRow<Owner>::Field{
      [](const Owner& owner) { return static_cast<int64_t>(owner.*Member); },
      [](Owner& owner, int64_t value) { owner.*Member = static_cast<Value>(value); }};
}(Member);

using Fabric = SettingRow<Program>;
using Pair = SettingRow<QueuePair>;

template <int64_t Value>
inline constexpr auto kAlways = [](const auto&) { return Value; };

// A full send queue of later writes must not push a write into memory. Under `frees = ack`, only this bound
// paces a sender of unsignaled writes, so it is kept small.
constexpr int64_t usual_unplaced(const QueuePair& pair) {
  return pair.frees_on_ack ? pair.depth : std::max<int64_t>(pair.depth, 4) + 1;
}

inline void make_room_for_posts(QueuePair& pair, int64_t posts) {
  pair.added_posts = std::max<int64_t>(posts - pair.depth, 0);
  pair.depth += pair.added_posts;
}

// A real post never waits. Under `frees = ack`, waiting stands for a sender that paces itself.
constexpr int64_t usual_when_full(const QueuePair& pair) { return pair.frees_on_ack ? 0 : 1; }
constexpr int64_t usual_rnr(const QueuePair& pair) { return pair.transport == Transport::kSrd ? 1 : 0; }
constexpr int64_t usual_arrival(const QueuePair& pair) { return pair.placement == Placement::kAny ? 1 : 0; }

// clang-format off
inline constexpr std::array kFabricSettings = {
    Fabric{.name = "loss", .field = kField<&Program::loss>, .low = 0, .high = limits::kFaults, .weaker = {Weaker::kFaults}},
    Fabric{.name = "link_failures", .field = kField<&Program::link_failures>, .low = 0, .high = limits::kFaults, .weaker = {Weaker::kFaults}},
    Fabric{.name = "nic_failures", .field = kField<&Program::nic_failures>, .low = 0, .high = limits::kFaults, .weaker = {Weaker::kFaults}},
    Fabric{.name = "crashes", .field = kField<&Program::crashes>, .low = 0, .high = limits::kFaults, .reported_if_zero = false},
    Fabric{.name = "dead_adapter", .field = kField<&Program::dead_adapters_flush>, .kind = Fabric::kChoice, .first_fallback = kAlways<1>, .changed_after = 2, .choices = {"silent", "flushes"}, .reported = false, .weaker = {Weaker::kDeaths, "silent",
           "with `dead_adapter = flushes`, an adapter that has died still gives every completion"}},
    // `ignored` gains the runs in which a dead adapter goes on serving an end that was closed. Off, since no
    // verb ends those runs, so a ring that takes its slots back after a death has no mend. Turn it on for a ring
    // that claims to need no `close`. See journal/late-runs.md.
    Fabric{.name = "dead_close", .field = kField<&Program::dead_adapters_ignore_close>, .kind = Fabric::kChoice, .choices = {"stops", "ignored"}, .reported = false, .weaker = {Weaker::kClosesOfDead, "ignored",
           "with `dead_close = stops`, a dead adapter accepts nothing once its end is closed"}},
    Fabric{.name = "cpu", .field = kField<&Program::cpu>, .kind = Fabric::kChoice, .choices = {"tso", "sc", "arm"}, .weaker = {Weaker::kLoadsOrStores, "arm"}},
    Fabric{.name = "stores", .field = kField<&Program::stores>, .fallback = 2, .low = 1, .high = limits::kStores, .stated = &Program::states_stores},
    // Gains a violation at each store to a word that the adapter may still read; its cost in states was not
    // measured. Off, since such a store can be harmless, as with a counter that only grows. Turn it on if the
    // real code must not touch a posted buffer. See journal/cpus-and-devices.md.
    Fabric{.name = "ownership", .field = kField<&Program::ownership>, .kind = Fabric::kFlag, .reported = false},
};

inline constexpr std::array kQueuePairSettings = {
    Pair{.name = "path", .field = kField<&QueuePair::path_number>},
    Pair{.name = "transport", .field = kField<&QueuePair::transport>, .kind = Pair::kChoice, .choices = {"rc", "srd", "uc", "ud"}, .reported = false},
    Pair{.name = "reliable", .field = kField<&QueuePair::reliable>, .kind = Pair::kFlag},
    Pair{.name = "depth", .field = kField<&QueuePair::depth>, .fallback = 4, .low = 1, .high = limits::kDepth, .stated = &QueuePair::states_depth},
    Pair{.name = "frees", .field = kField<&QueuePair::frees_on_ack>, .kind = Pair::kChoice, .first_fallback = kAlways<1>, .choices = {"poll", "ack"}, .weaker = {Weaker::kPosts, "poll",
         "with `frees = ack`, an unsignaled request frees its place when it is acknowledged"}},
    Pair{.name = "when_full", .field = kField<&QueuePair::overflows>, .kind = Pair::kChoice, .derived_fallback = usual_when_full, .first_fallback = kAlways<0>, .changed_after = 2, .choices = {"wait", "overflow"}},
    Pair{.name = "unplaced", .field = kField<&QueuePair::unplaced>, .derived_fallback = usual_unplaced, .low = 1, .high = limits::kUnplaced, .stated = &QueuePair::states_unplaced},
    Pair{.name = "notices", .field = kField<&QueuePair::notices>, .low = 1, .high = limits::kUnplaced, .reported = false, .stated = &QueuePair::states_notices},
    Pair{.name = "stale", .field = kField<&QueuePair::stale_requests>, .low = 1, .high = limits::kUnplaced, .reported = false, .stated = &QueuePair::states_stale},
    Pair{.name = "placement", .field = kField<&QueuePair::placement>, .kind = Pair::kChoice, .choices = {"message", "word", "any"}, .weaker = {Weaker::kWrites, "any"}},
    Pair{.name = "notice", .field = kField<&QueuePair::early_notice>, .kind = Pair::kChoice, .choices = {"ordered", "early"}, .weaker = {Weaker::kNotices, "early",
         "with `notice = ordered`, a notice comes after the data before it"}},
    Pair{.name = "arrival", .field = kField<&QueuePair::any_arrival>, .kind = Pair::kChoice, .derived_fallback = usual_arrival, .first_fallback = kAlways<0>, .choices = {"ordered", "any"}, .weaker = {Weaker::kRelaxedWrites, "any",
         "with `arrival = ordered`, a failure leaves no hole among the writes"}},
    Pair{.name = "atomics", .field = kField<&QueuePair::ordered_atomics>, .kind = Pair::kChoice, .first_fallback = kAlways<1>, .choices = {"any", "ordered"}, .weaker = {Weaker::kAtomics, "any",
         "with `atomics = ordered`, an atomic runs before later requests"}},
    Pair{.name = "landing", .field = kField<&QueuePair::ordered_landing>, .kind = Pair::kChoice, .first_fallback = kAlways<1>, .changed_after = 2, .choices = {"any", "ordered"}, .weaker = {Weaker::kPosts, "any",
         "with `landing = ordered`, nothing takes effect ahead of an earlier `ordered` notice or completion"}},
    Pair{.name = "signaled", .field = kField<&QueuePair::signaled>, .kind = Pair::kFlag, .fallback = 1, .reported = false},
    Pair{.name = "reuse", .field = kField<&QueuePair::reuses>, .kind = Pair::kChoice, .fallback = 1, .first_fallback = kAlways<0>, .changed_after = 2, .choices = {"fresh", "same"}, .reported = false, .weaker = {Weaker::kResets, "same",
         "with `reuse = fresh`, a reset queue pair gets a new number"}},
    Pair{.name = "rnr", .field = kField<&QueuePair::rnr_fails>, .kind = Pair::kChoice, .derived_fallback = usual_rnr, .choices = {"wait", "fail"}, .weaker = {Weaker::kNotices, "fail",
        "with `rnr = wait`, a notice waits for a receive as long as it takes"}},
    Pair{.name = "receives", .field = kField<&QueuePair::receives>, .kind = Pair::kNames, .reported = false},
    Pair{.name = "completions", .field = kField<&QueuePair::completions>, .kind = Pair::kNames, .reported = false},
};

// `-D fabric.NAME.PAIR=VALUE` sets one of these for one queue pair. For `notices`, `receives`, `stale` and `posts`, that
// states no bound, but gives the value from which it is raised.
inline constexpr Pair kUnplacedOfPair{.name = "unplaced", .field = kField<&QueuePair::unplaced>, .low = 1, .high = limits::kUnplaced, .stated = &QueuePair::states_unplaced};
inline constexpr Pair kNoticesOfPair{.name = "notices", .field = kField<&QueuePair::notices>, .low = 1, .high = limits::kUnplaced};
inline constexpr Pair kReceivesOfPair{.name = "receives", .field = kField<&QueuePair::own_receives>, .low = 1, .high = limits::kUnplaced};
inline constexpr Pair kStaleOfPair{.name = "stale", .field = kField<&QueuePair::stale_requests>, .low = 1, .high = limits::kUnplaced};
inline constexpr Pair kPostsOfPair{.name = "posts", .field = {[](const QueuePair& pair) -> int64_t { return pair.depth; }, make_room_for_posts}, .low = 1, .high = limits::kDepth};
// Gains the runs in which a notice misses a receive that is still in a store buffer. Off, since it multiplies states.
// A job turns it on by itself wherever it can matter. See journal/bugs/core-06-executions-that-the-fabric-lacks.md.
inline constexpr Pair kLateReceivesOfPair{.name = "late_receives", .field = kField<&QueuePair::late_receives>, .low = 1, .high = 1, .stated = &QueuePair::late_receives};
// Gains the runs in which a stray outlives a reset. Off, since it multiplies states. A job turns it on by itself
// wherever it can matter. See journal/following-strays.md.
inline constexpr Pair kCopiesOfPair{.name = "copies", .field = kField<&QueuePair::copies>, .low = 1, .high = 64};
inline constexpr std::array kBoundsOfPair = {kUnplacedOfPair, kNoticesOfPair, kReceivesOfPair, kStaleOfPair, kPostsOfPair, kLateReceivesOfPair, kCopiesOfPair};
// clang-format on

}  // namespace setting_rows

using setting_rows::kBoundsOfPair;
using setting_rows::kCopiesOfPair;
using setting_rows::kFabricSettings;
using setting_rows::kLateReceivesOfPair;
using setting_rows::kNoticesOfPair;
using setting_rows::kPostsOfPair;
using setting_rows::kQueuePairSettings;
using setting_rows::kReceivesOfPair;
using setting_rows::kStaleOfPair;
using setting_rows::kUnplacedOfPair;

}  // namespace ringcheck
