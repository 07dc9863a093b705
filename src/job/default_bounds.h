// The bounds that hardware lacks and a variant has not stated. Where one makes a step wait, it must decide
// nothing. docs/design/methods.md has the rule. Thread-safe.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "language/families.h"
#include "merge/reductions.h"
#include "report/verdict.h"

namespace ringcheck {

inline constexpr std::string_view kStoresName = "stores";

inline std::string_view kind_of(std::string_view bound) { return bound.substr(0, bound.find('.')); }

// The setting by which a variant states it.
std::string_view setting_of(std::string_view bound);

Variant with_bounds(Variant variant, const Bounds& bounds);

// Leaves out the bounds of queue pairs that `written` lacks, as one length of a variant can.
Program with_bounds(const Program& written, Bounds bounds);

// Those of `raised` that `searched` has.
Bounds raised_in(const Program& searched, Bounds raised);

// Whether those bounds keep it within the limits of the language.
bool can_be_searched(const Program& written, const Bounds& raised);

struct DefaultBound {
  std::string name;  // As in Bounds.
  uint32_t value = 0;
  uint32_t pair = kNone;  // kNone for `stores`.
  Points::Queue queue = Points::kQueues;
  uint32_t point = 0;  // That a step reaches if it finds the queue full.
  // A step that finds the queue full fails, and does not wait. So a violation there stands, but no `safe`.
  bool refuses = false;
  // A thread can find the queue full, by a refusal or by `has_room`. More room then takes runs away too, so
  // no size speaks for another. It is never raised, and if it fills, the job asks for its size.
  bool is_visible = false;

  bool holds_notices() const { return queue == Points::kNoticeQueue || queue == Points::kPooledNotices; }
};

// Those of `searched`, which is `written` with raised bounds, or a part of that.
std::vector<DefaultBound> default_bounds(const Program& written, const Program& searched);

// What a search leaves open.
struct Needs {
  Bounds waiting;  // The default bounds that made a step wait, with the values at which they did.
  Bounds late_receives;
  Bounds unsized;  // The visible bounds that were full. Only the user can close these.

  bool empty() const { return !wants_room() && unsized.empty(); }
  bool wants_room() const { return !waiting.empty() || !late_receives.empty(); }
  void add(const Needs& more);
  void add(const DefaultBound& full);
};

// What stands between a search, which has reached these points, and a `safe` or a shortest trace.
Needs needs_of(const Program& written, const Program& searched, const std::vector<bool>& reached);

// The default bounds that made a write or a store wait which nothing reads. That hides no violation, but
// making room can be one more step, unless these reductions always pull it.
Bounds unwatched_waits(const Program& written, const Program& searched, Reductions reductions,
                       const std::vector<bool>& reached);

// The late receives that could end a hang, from which these points can be reached.
Bounds late_receives_for_hang(const Program& searched, const std::vector<bool>& reached, bool awaits_stores);

// What makes every `post_recv` of `searched` late, with a larger default `stores`, since they then fill store
// buffers.
Bounds all_late_receives(const Program& searched);
// Only those for the receives that `recv` gives back.
Bounds all_late_recvs(const Program& searched);
// Of those, the ones for which a notice has lacked a receive.
Bounds missed_recvs(const Program& searched, const std::vector<bool>& reached);

// Whether every run of `searched` is still one with late receives, in which each is committed at once. That
// holds if no other store can be in its way, or have to make way for it.
bool late_receives_lose_no_run(const Program& searched);

// No hidden bound is raised to less, since a smaller `stores` would count as stated, and give other code.
inline constexpr uint32_t kLeastRaisedBound = 8;

// How far a job raises the bound of that name by itself, from `value`.
uint32_t most_of(std::string_view name, uint32_t value);

// The value to try next for it. Nothing, if it is at that limit.
std::optional<uint32_t> larger_value(std::string_view name, uint32_t value);

// `raised`, with a larger value for one bound: twice as much, or as much as a state has room for. Nothing, if
// there is none.
std::optional<Bounds> with_larger(const Program& written, Bounds raised, const std::string& name,
                                  uint32_t value);

// `raised`, with the late receives, or else with a larger value for each bound that is waiting. Nothing, if
// one has none.
std::optional<Bounds> raise_bounds(const Program& written, Bounds raised, const Needs& needs);

// How to accept the first of these bounds, as a clause.
std::string how_to_state(const Program& written, const Bounds& waiting);

// Why a job is undecided, and what to state.
std::string undecided_by(const Program& written, const Needs& needs);

}  // namespace ringcheck
