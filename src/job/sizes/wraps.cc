// A copy with a small modulus and enough messages is an ordinary variant, in which every use of a counter
// meets the wrap. It cannot speak for a counter that no number of messages brings there, or for one that
// numbers the messages. Those are tried in a copy that starts them near their real wrap.
//
// Either copy may have a violation that is none of the wrap's. So each has a control, which differs only in
// that it does not wrap, and a violation counts only if that has none.
#include "job/sizes/wraps.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "job/final_progress.h"
#include "job/in_place.h"
#include "job/induction/copies.h"
#include "job/sizes/survey.h"
#include "language/lowering/narrowing.h"
#include "language/syntax/lexer.h"
#include "reference/checker/remainders.h"

namespace ringcheck {
namespace {

constexpr int64_t kLongLength = 1009;  // It tells a length from the other constants.
constexpr int64_t kAmpleFactor = 4;
constexpr uint64_t kStatesOfALook = 50'000;
constexpr uint64_t kStatesOfAUsualCopy = 200'000;
constexpr uint64_t kWordsOfAUsualState = 16;

Sizes with_size(Sizes sizes, std::string_view name, int64_t value) {
  sizes[std::string(name)] = value;
  return sizes;
}

int64_t longest_stream(const Program& program) {
  int64_t longest = 0;
  for (const Stream& stream : program.streams) longest = std::max<int64_t>(longest, stream.messages);
  return longest;
}

// The places at which a run of that `safe` has wrapped.
std::set<Location> wraps_of(const JobVerdict& safe) {
  const Points& points = safe.program->points;
  const std::vector<bool> reached = safe.reached();
  std::set<Location> wraps;
  for (uint32_t mod = 0; mod < points.mods.size(); ++mod) {
    if (reached[points.wrapped(mod)]) wraps.insert(points.mods[mod].where);
  }
  for (const uint32_t index : wrapping_remainders(*safe.program))
    wraps.insert(points.remainders[index].where);
  return wraps;
}

// A job at a fixed length, whose sizes can be set.
class Copies {
 public:
  // Throws InputError if it has no such length.
  explicit Copies(const Program& job) {
    const std::optional<Program> fixed = with_fixed_length(job);
    std::optional<Program> open = fixed ? program_at_sizes(*fixed, {{std::string(kWrapDefine), 1}}) : fixed;
    if (!open) throw InputError("no copy of it could be made");
    open_ = *std::move(open);
    open_.variant.defines.erase(std::string(kWrapDefine));
    find_lengths();
    if (has_any_length(job)) own_[length_name(job)] = value_of(length_name(job));
  }

  const Sizes& own() const { return own_; }
  int64_t own_length() const { return longest_stream(open_); }
  std::optional<Program> at(const Sizes& sizes) const { return program_at_sizes(open_, sizes); }

  WideCounters counters_at(const Sizes& sizes) const {
    Variant variant = open_.variant;
    for (const auto& [name, value] : with_size(sizes, kWrapDefine, 1))
      variant.defines[name] = std::to_string(value);
    return wide_counters(variant);
  }

  // With the least length from that one on which the variant allows.
  std::optional<Sizes> lengthened(Sizes sizes, int64_t least) const {
    constexpr int64_t kMostSkipped = 64;
    for (int64_t length = least; !lengths_.empty() && length <= least + kMostSkipped; ++length) {
      for (const std::string& name : lengths_) sizes[name] = length;
      if (at(with_size(sizes, kWrapDefine, 1))) return sizes;
    }
    return {};
  }

  WideCounters counters_of_long(const Sizes& sizes) const {
    return counters_at(lengthened(sizes, kLongLength).value_or(sizes));
  }

  // How far apart its counters can be. What grows with the length does not count.
  int64_t lap_at(const Sizes& sizes) const {
    return std::min(lap_of(lengthened(sizes, 1).value_or(sizes)),
                    lap_of(lengthened(sizes, kLongLength).value_or(sizes)));
  }

  // The least sizes at which the same divisors leave a rest of the same moduli.
  std::optional<Sizes> smaller() const {
    const WideCounters own = counters_at({});
    // Each copy gets a length of its own, so the job's must not hold the other sizes to its remainders.
    const Sizes whole_laps = lengthened(own_, kAmpleFactor * lap_at(own_)).value_or(own_);
    for (SmallerSizes& copy : smaller_sizes(at(with_size(whole_laps, kWrapDefine, 1)).value())) {
      std::erase_if(copy.sizes, [&](const auto& size) {
        return !size.first.starts_with(kSettingPrefix) && std::ranges::count(lengths_, size.first) == 0 &&
               is_wide_constant(value_of(size.first));
      });
      if (!at(with_size(copy.sizes, kWrapDefine, 1)) || lap_at(copy.sizes) >= lap_at(own_)) continue;
      const WideCounters small = counters_at(copy.sizes);
      const auto divides_alike = [&](const auto& size) {
        if (size.first.starts_with(kSettingPrefix) || std::ranges::count(lengths_, size.first) != 0)
          return true;
        return std::ranges::all_of(own.moduli, [&](int64_t modulus) {
          return (modulus % size.second == 0) == (modulus % value_of(size.first) == 0);
        });
      };
      if (std::ranges::all_of(copy.sizes, divides_alike) && small.jumps == own.jumps &&
          small.types == own.types && small.moduli.size() == own.moduli.size()) {
        copy.sizes.insert(own_.begin(), own_.end());
        return copy.sizes;
      }
    }
    return {};
  }

 private:
  int64_t value_of(const std::string& name) const {
    const auto param = std::ranges::find(open_.params, name, &std::pair<std::string, std::string>::first);
    return language::parse_integer(param->second).value_or(0);
  }

  int64_t lap_of(const Sizes& sizes) const {
    const Program copy = at(with_size(sizes, kWrapDefine, 1)).value();
    int64_t lap = std::max<int64_t>(counters_at(sizes).reach, 2);
    for (const Array& array : copy.arrays) {
      for (const uint32_t dimension : array.shape) lap = std::max<int64_t>(lap, dimension);
    }
    for (const SharedQueue& pool : copy.pools) lap = std::max<int64_t>(lap, pool.size);
    return lap;
  }

  // The parameters that lengthen a stream. Those that are its very length come first.
  void find_lengths() {
    std::vector<std::string> factors;
    for (const auto& [name, text] : open_.params) {
      const int64_t value = value_of(name);
      if (value < 1 || value > INT32_MAX || name.starts_with(kSettingPrefix)) continue;
      const std::optional<Program> longer = at({{name, 2 * value}, {std::string(kWrapDefine), 1}});
      if (!longer || longer->threads.size() != open_.threads.size() ||
          longer->streams.size() != open_.streams.size() || final_progress(*longer) <= final_progress(open_))
        continue;
      const bool is_length = std::ranges::count(open_.streams, value, &Stream::messages) != 0;
      (is_length ? lengths_ : factors).push_back(name);
    }
    if (lengths_.empty() && !factors.empty()) lengths_ = {factors.back()};
  }

  Program open_;
  Sizes own_;
  std::vector<std::string> lengths_;
};

class WrapTrial {
 public:
  WrapTrial(const Copies& copies, Sizes sizes, uint64_t max_states)
      : copies_(copies),
        sizes_(std::move(sizes)),
        counters_(copies.counters_of_long(sizes_)),
        lap_(copies.lap_at(sizes_)),
        max_states_(max_states) {}

  WrapTry make() {
    std::optional<WrapTry> narrow = with_small_modulus();
    if (narrow && narrow->is_safe() && is_cut_short_) narrow.reset();
    if (narrow && narrow->violation && (!counters_.number_messages || counters_.have_sentinel))
      return *narrow;
    if (narrow && narrow->is_safe() && has_wrapped_all_ && counters_.checks.empty()) return *narrow;
    const std::optional<WrapTry> moved = with_moved_start();
    if (!narrow && moved && moved->is_safe() && needs_small_modulus())
      return {.undecided =
                  "one is tested for a constant, and no copy with a small modulus could run to its wrap (let "
                  "the length be a parameter that nothing limits, or give the counter a small modulus)"};
    if (!moved) return narrow.value_or(WrapTry{.undecided = "each copy has a violation without a wrap"});
    return narrow && !narrow->undecided.empty() && !moved->violation ? *narrow : *moved;
  }

  // Of random runs alone.
  std::optional<SmallerViolation> look() const {
    const auto violation_at = [&](const Sizes& sizes) {
      const std::optional<Program> copy = copies_.at(sizes);
      return copy ? violation_of_runs(*copy, sizes) : std::nullopt;
    };
    const std::optional<Sizes> sizes =
        counters_.number_messages ? std::nullopt : narrowed(kAmpleFactor * lap_, 2);
    std::optional<SmallerViolation> found = sizes ? violation_at(*sizes) : std::nullopt;
    return found && violation_at(with_size(*sizes, kModulusDefine, kMostWideModulus)) ? std::nullopt : found;
  }

 private:
  // A moved start reads a counter from its start where it meets a small constant, and comes near no wide one
  // but those that shrink with the modulus. A level, or a message's number, keeps to its bounds.
  bool needs_small_modulus() const {
    if (copies_.own_length() == 0) return false;  // It has no length that could grow.
    if (counters_.have_sentinel) return true;
    const bool are_levels =
        !counters_.sources.empty() && std::ranges::all_of(counters_.sources, &WideCounters::Source::falls);
    const bool shrinks = language::Narrowing(counters_, 2 * lap_ + 1).largest() != 0;
    return !are_levels && !counters_.number_messages &&
           std::ranges::any_of(counters_.bounds,
                               [&](int64_t bound) { return !is_wide_constant(bound) || !shrinks; });
  }

  WrapTry decided(const Sizes& sizes, uint64_t max_states = UINT64_MAX) {
    const std::optional<Program> copy = copies_.at(sizes);
    if (!copy) return {.undecided = fmt::format("it does not compile with {}", options_of_sizes(sizes))};
    const JobVerdict verdict =
        decided_in_place(*copy, std::min(max_states, max_states_) / (1 + copy->words / kWordsOfAUsualState));
    if (verdict.is(Verdict::kSafe)) {
      const std::set<Location> wraps = wraps_of(verdict);
      has_wrapped_all_ = std::ranges::all_of(counters_.sources, [&](const WideCounters::Source& source) {
        return source.falls || wraps.contains(source.where);
      });
      is_cut_short_ = !verdict.program->has_progress && !verdict.reached()[Points::kDone];
      return {};
    }
    if (!verdict.violations.empty()) {
      const Violated& found = verdict.violations.front();
      return {SmallerViolation{sizes, found.kind, found.depth, found.message, found.summary}};
    }
    if (std::optional<SmallerViolation> found = violation_of_runs(*copy, sizes)) return {std::move(found)};
    return {.undecided = fmt::format("with {}, {}", options_of_sizes(sizes), verdict.outcome.reason),
            .is_worth_repeating = verdict.outcome.cause == Cause::kStateLimit};
  }

  // It goes so many laps beyond the last wrap.
  std::optional<Sizes> narrowed(int64_t least, int64_t laps) const {
    const int64_t largest = language::Narrowing(counters_, least).largest();
    std::optional<Sizes> sizes =
        largest == 0 ? std::nullopt : copies_.lengthened(sizes_, largest + laps * lap_);
    if (sizes) sizes = with_size(*sizes, kModulusDefine, least);
    return sizes && copies_.at(*sizes) ? sizes : std::nullopt;
  }

  // Its states can grow with a high power of the length. Then a lean copy will do, but a violation of that
  // may come of its tight modulus.
  WrapTry decided_or_lean(const Sizes& sizes) {
    WrapTry tried = decided(sizes, kStatesOfAUsualCopy);
    if (!tried.is_worth_repeating) return tried;
    const std::optional<Sizes> lean = narrowed(2 * lap_, 1);
    WrapTry of_lean = lean ? decided(*lean) : tried;
    return !lean || of_lean.violation ? decided(sizes) : of_lean;
  }

  // These two give nothing if their copy cannot speak for the variant.
  std::optional<WrapTry> with_small_modulus() {
    const int64_t least = 2 * lap_ + 1;
    for (const int64_t laps : {0, 2}) {  // Some bugs need the last message to come at the wrap.
      const std::optional<Sizes> sizes = narrowed(least, laps);
      if (!sizes) return {};
      WrapTry tried = laps == 0 ? decided(*sizes, kStatesOfALook) : decided_or_lean(*sizes);
      if (!tried.violation && laps == 0) continue;
      if (!tried.violation) return tried;
      if (decided(with_size(*sizes, kModulusDefine, kMostWideModulus), kStatesOfAUsualCopy).violation)
        return {};
      // Its counters may get further apart than the text shows.
      const std::optional<Sizes> ample = narrowed(kAmpleFactor * least, laps);
      if (!ample || !decided(*ample).is_safe()) return tried;
    }
    return WrapTry();
  }

  // Half way, the ring may be full at the wrap. But some counters rise only once in many messages, and signed
  // ones wrap half way round.
  std::optional<WrapTry> with_moved_start() {
    constexpr int64_t kLaps = 3;
    if (counters_.moduli.empty()) return WrapTry();
    const int64_t length = std::min(kLaps * lap_, kLongLength);
    const std::optional<Sizes> longer = copies_.lengthened(sizes_, length);
    const Sizes sizes = longer.value_or(sizes_);
    const int64_t half_way =
        std::clamp<int64_t>((longer ? length : copies_.own_length()) / 2, 2, kLongLength);
    const int64_t modulus = *counters_.moduli.begin();
    std::set<int64_t> wraps;
    for (const int64_t start : {*counters_.starts.begin(), *counters_.starts.rbegin()}) {
      for (const int64_t wrap : {half_way, int64_t{1}, modulus / 2 + half_way})
        wraps.insert(((start + wrap - 1) % modulus + modulus) % modulus + 1);
    }
    WrapTry all;
    for (const int64_t wrap : wraps) {
      WrapTry tried = decided(with_size(sizes, kWrapDefine, wrap));
      // The control begins at the same place of its lap.
      const int64_t unreached = (wrap + modulus / 4 - 1) % modulus + 1;
      if (tried.violation && decided(with_size(sizes, kWrapDefine, unreached)).violation) return {};
      if (tried.violation) return tried;
      if (all.is_safe()) all = std::move(tried);
    }
    return all;
  }

  const Copies& copies_;
  const Sizes sizes_;
  const WideCounters counters_;
  const int64_t lap_;
  const uint64_t max_states_;
  bool has_wrapped_all_ = false;  // In the last copy that was safe.
  bool is_cut_short_ = false;     // None of its runs got to the end, as under an `assume` on the length.
};

}  // namespace

bool owes_try_of_wrap(const Program& job) {
  if (!may_have_wide_counters(job) || is_near_wrap(job.variant)) return false;
  return wide_counters(job.variant).feel_wrap;
}

// Smaller sizes may lose a bug, so the job's own get at least a look. They take long, so the job goes first.
WrapTry try_wraps(const Program& job, uint64_t max_states, bool is_last) try {
  const Copies copies(job);
  if (!copies.counters_of_long(copies.own()).feel_wrap) return {};
  const std::optional<Sizes> smaller = copies.smaller();
  WrapTry small = WrapTrial(copies, smaller.value_or(copies.own()), max_states).make();
  if (!smaller || small.violation) return small;
  WrapTrial own(copies, copies.own(), max_states);
  if (small.is_safe()) return {own.look()};
  if (is_last) return own.make();
  small.is_worth_repeating = true;
  return small;
} catch (const InputError& error) {
  return {.undecided = error.what()};
}

// A counter that starts at its top wraps at once, and may still fail when it comes round again.
bool has_own_wraps(const JobVerdict& safe, const WrapTry& tried) {
  const WideCounters counters = wide_counters(safe.program->variant);
  const bool is_long =
      safe.program->has_progress ||
      (!counters.moduli.empty() && longest_stream(*safe.program) >= *counters.moduli.begin());
  const std::set<Location> wraps = wraps_of(safe);
  const auto has_wrapped = [&](const WideCounters::Source& source) { return wraps.contains(source.where); };
  return (is_long || (!tried.violation && !counters.sources.empty())) &&
         std::ranges::all_of(counters.sources, has_wrapped);
}

}  // namespace ringcheck
