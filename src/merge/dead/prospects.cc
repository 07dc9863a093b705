// One backward analysis over a thread's flow. A fact says that something may be used from a point on.
//
// - A variable, or an element of a thread's array: dead if no run of the flow uses it before setting it.
//   Computing a dead variable from it does not count, unless that can fail or wrap.
// - An array: dead if no load, source, read, atomic or property reads it.
// - An atomic's result: dead if it goes to such an array, which it must fit or which is `mod 1`. Its
//   acknowledgement then returns nothing.
// - A word of a private array: dead if no request has yet to fetch it, and no thread may read it before
//   writing it. A thread reads by a load, a CPU atomic or a `write_from`. Its buffered store hides the word
//   from all that it does later.
// - A word that peers write, and the writes on their way to it: dead if no thread may read it again, and each
//   end whose requests could is idle for good. So the mailbox of a rail that is given up forgets its last
//   message.
//
// An array is private if it has at most 1,024 words, is not device memory, and no peer, no property and no
// `srd` source names it. Under `arm`, it may have no old values and order no dependent loads. The same
// limits, but for peers and sources, hold for every other rule on words. Those that replace values have no
// limit of length.
//
// A value can linger on an end that can fail, or is `srd` or `ud`. Rules that only pay there are used only
// there: those for words that peers write, for passed values, and for delivered messages on their way.
//
// A result overwrites a private word too. Suppose that a thread is the only user of a send queue, and posts a
// signaled request while no other signaled one is unpolled, and posts nothing more there before it polls.
// Then `OK` from that poll means that the result has landed. A word that is read only after such an `OK` is
// dead until the result lands in it, and is dead again once the request can no longer succeed.
//
// Each thread's code is explored by itself, with every step free to give any result. Scalars are followed
// value by value, as far as a budget allows, and any other variable may have any value. So this *flow*
// includes every real run of the thread.
//
// A backward analysis over the flow gives a *live set* for each place and each value of the followed
// variables: the ends that the thread may yet use and how, the words that it may read before it writes them,
// and the variables that matter. Native code looks it up in a table, which gives the same entry whatever a
// dead variable holds.
//
// A crash moves threads to their ends, where nothing is live, so what was dead stays so. Persistent words are
// never blanked. A `recover` block would make values live again, so a variant with one forgets nothing.
#include "merge/dead/prospects.h"

#include <algorithm>
#include <boost/dynamic_bitset.hpp>

#include "language/intervals.h"
#include "language/traverse.h"
#include "merge/dead/awaited.h"
#include "merge/dead/lookup.h"

namespace ringcheck {
namespace {

constexpr uint32_t kUses = static_cast<uint32_t>(Use::kAnything) + 1;
constexpr uint32_t kMostElements = 64;  // A larger array of a thread is one fact.
constexpr size_t kMostProspects = 4096;
constexpr int64_t kStatusRefused = 3;
constexpr int64_t kMostRails = 16;  // A variable with more values counts messages, and picks no rail.

using Facts = boost::dynamic_bitset<>;

// The word that the instruction reads or writes on its own host.
const WordRef& own_word(const Instruction& at) { return at.code == Code::kPost ? at.post.local : at.word; }

bool gives_private_result(const Instruction& at, const std::vector<Followed>& arrays) {
  return at.code == Code::kPost && has_result(at.post.verb) &&
         arrays[at.post.local.array] == Followed::kPrivate;
}

std::array<std::vector<ExprId>, 3> wanted_values(const Thread& thread, const std::vector<Followed>& arrays) {
  const bool awaits = std::ranges::any_of(
      thread.code, [&](const Instruction& at) { return gives_private_result(at, arrays); });
  std::array<std::vector<ExprId>, 3> wanted;
  for (const Instruction& at : thread.code) {
    wanted[0].push_back(is_on_end(at.code) ? at.pick.index : kNone);
    wanted[1].push_back(own_word(at).array != kNone && arrays[own_word(at).array] == Followed::kPrivate
                            ? own_word(at).index
                            : kNone);
    wanted[2].push_back(awaits ? at.post.signaled : kNone);
  }
  return wanted;
}

// kNone if the step revokes no key.
uint32_t revoked_by(const Instruction& at) {
  return at.code == Code::kBeginRevoke                     ? at.number
         : at.code == Code::kPost && is_send(at.post.verb) ? at.post.region
                                                           : kNone;
}

// A thread that revokes needs its budget for the small variables that bound how often it does.
std::vector<ExprId> welcome_values(const Program& program, const Thread& thread,
                                   std::span<const ValueSource> sources) {
  const bool revokes =
      std::ranges::any_of(thread.code, [](const Instruction& at) { return revoked_by(at) != kNone; });
  return revokes ? std::vector<ExprId>() : compared_with(program, thread, sources);
}

class Analysis {
 public:
  Analysis(const Program& program, const Liveness& liveness, const Usage& usage,
           const std::vector<bool>& can_fail, const std::vector<Followed>& arrays,
           std::span<const ValueSource> sources, uint32_t thread)
      : program_(program),
        liveness_(liveness),
        can_fail_(can_fail),
        arrays_(arrays),
        id_(thread),
        thread_(program.threads[thread]),
        sources_(sources),
        flow_(program, liveness, thread, wanted_values(thread_, arrays),
              welcome_values(program, thread_, sources)) {
    number_facts();
    solve();
    if (std::ranges::any_of(thread_.code,
                            [&](const Instruction& at) { return gives_private_result(at, arrays); })) {
      awaited_ = find_awaited(program, usage, thread, flow_, representatives());
      number_awaited_facts();
      solve();
    }
  }

  Prospects result() const {
    Prospects found{.lookups = std::vector<Lookup>(thread_.code.size()),
                    .adapter_reads = adapter_reads(),
                    .passed_budget = flow_.passed_budget()};
    std::vector<std::vector<uint32_t>> points_at(thread_.code.size());
    for (uint32_t point = 0; point < facts_.size(); ++point) {
      points_at[flow_.points()[point].pc].push_back(point);
      add_used_ids(point, found.used_ids);
    }
    std::map<Facts, uint16_t> numbers;
    for (Pc pc = 0; pc < thread_.code.size(); ++pc) {
      if (can_rest_at(thread_.code[pc].code) && !tabulate(pc, points_at[pc], numbers, found)) {
        return knowing_nothing();
      }
    }
    found.all.resize(std::max<size_t>(found.all.size(), 1));
    const IsDead is_dead = [&](uint32_t point, uint32_t variable) {
      return !facts_[point][first_of_variable_[variable]];
    };
    for (const ValueSource& source : sources_) {
      if (auto classes =
              find_value_classes(program_, liveness_, id_, flow_, is_dead, source, found.passed_budget)) {
        found.classes.push_back(std::move(*classes));
      }
    }
    for (uint32_t region = 0; region < program_.regions.size(); ++region) {
      found.revocations.push_back(most_revocations(region));
    }
    return found;
  }

 private:
  void number_facts() {
    for (const Variable& variable : thread_.variables) {
      first_of_variable_.push_back(count_);
      count_ += elements(variable);
    }
    variable_facts_ = count_;
    for (const Instruction& at : thread_.code) {
      for (const EndId end : at.pick.ids) {
        if (is_on_end(at.code) && (can_fail_[end] || can_fail_[peer_of(end)]) &&
            first_of_end_.try_emplace(end, count_).second) {
          count_ += kUses;
        }
      }
      if (const uint32_t array = own_word(at).array; array != kNone && arrays_[array] != Followed::kNot &&
                                                     first_of_array_.try_emplace(array, count_).second) {
        count_ += program_.arrays[array].size;
      }
    }
  }

  // Only private words get these. The rules for shared ones ask only whether a thread may read them.
  void number_awaited_facts() {
    for (const auto& [point, result] : awaited_) {
      for (uint32_t address = result.first; address < result.first + result.words; ++address) {
        if (fact_of_private_word(address) != kNone &&
            awaited_facts_.try_emplace({result.end, address}, count_).second) {
          ++count_;
        }
      }
    }
  }

  static uint32_t elements(const Variable& variable) {
    return variable.size <= kMostElements ? variable.size : 1;
  }

  uint32_t fact_of_private_word(uint32_t address) const {
    for (const auto& [array, first] : first_of_array_) {
      if (const uint32_t element = address - program_.arrays[array].first;
          element < program_.arrays[array].size && arrays_[array] == Followed::kPrivate) {
        return first + element;
      }
    }
    return kNone;
  }

  // The facts of `count` elements from `index`, among `size`; or nothing if the index is not known.
  std::optional<uint32_t> known_element(uint32_t point, ExprId index, uint32_t count, uint32_t size) const {
    const std::optional<int64_t> value = flow_.value(point, index);
    return value && *value >= 0 && *value <= int64_t{size} - count ? std::optional<uint32_t>(*value)
                                                                   : std::nullopt;
  }

  // The facts that an access to a variable may touch, and whether it surely touches all of them.
  std::tuple<uint32_t, uint32_t, bool> span_of(uint32_t point, uint32_t variable, ExprId index) const {
    const Variable& declared = thread_.variables[variable];
    const std::optional<uint32_t> element = index == kNone || declared.size > kMostElements
                                                ? std::nullopt
                                                : known_element(point, index, 1, declared.size);
    return {first_of_variable_[variable] + element.value_or(0), element ? 1 : elements(declared),
            element || index == kNone};
  }

  void read(uint32_t point, ExprId id, Facts& facts) const {
    if (id == kNone) {
      return;
    }
    const Expr& expr = program_.exprs[id];
    read(point, expr.a, facts);
    if (expr.op == Op::kVar) {
      const auto [first, count, sure] = span_of(point, expr.value, expr.a);
      facts.set(first, count, true);
    }
    const bool picks = expr.op == Op::kAnd || expr.op == Op::kOr || expr.op == Op::kCond;
    const std::optional<int64_t> first = picks ? flow_.value(point, expr.a) : std::nullopt;
    read(point, !first || (*first != 0) != (expr.op == Op::kOr) ? expr.b : kNone, facts);
    read(point, !first || *first == 0 ? expr.c : kNone, facts);
  }

  // Gives whether the old value of the variable would have been used.
  bool overwrite(uint32_t point, uint32_t variable, ExprId index, Facts& facts) const {
    if (variable == kNone) {
      return false;
    }
    const auto [first, count, sure] = span_of(point, variable, index);
    const bool used = (first == 0 ? facts.find_first() : facts.find_next(first - 1)) < first + count;
    if (sure) {
      facts.reset(first, count);
    }
    return used;
  }

  // Coverage tells whether a value wrapped.
  bool has_effect(ExprId id) const {
    bool found = false;
    for_each_part(program_, id,
                  [&](const Expr& part) { found = found || part.may_fail || part.op == Op::kWrap; });
    return found;
  }

  // It goes only by the small variables, since each slot of a last lap would make prospects of its own.
  Type range_at(uint32_t point, ExprId id) const {
    if (id == kNone) {
      return {};
    }
    const Expr& expr = program_.exprs[id];
    if (expr.op != Op::kVar) {
      return language::range_of(expr, range_at(point, expr.a), range_at(point, expr.b),
                                range_at(point, expr.c));
    }
    const Type& type = thread_.variables[expr.value].type;
    const std::optional<int64_t> known = flow_.variable(point, expr.value);
    return known && type.high - type.low < kMostRails ? Type{*known, *known} : type;
  }

  // The first and last element that a span of shared words may touch.
  Type elements_at(uint32_t point, const WordRef& word, uint32_t words) const {
    const Type all{0, program_.arrays[word.array].size - 1};
    const Type starts = language::clamp(range_at(point, word.index), all);
    return language::clamp({starts.low, starts.high + words - 1}, all);
  }

  std::set<AdapterRead> adapter_reads() const {
    std::set<AdapterRead> reads;
    for (uint32_t point = 0; point < facts_.size(); ++point) {
      const Instruction& at = flow_.instruction(point);
      const WordRef& word = has_source(at.post.verb) ? at.post.local : at.post.remote;
      if (at.code != Code::kPost || !(has_source(at.post.verb) || has_result(at.post.verb)) ||
          arrays_[word.array] != Followed::kShared) {
        continue;
      }
      const Type touched = elements_at(point, word, at.post.words);
      const uint32_t first = program_.arrays[word.array].first;
      for (const EndId end : flow_.picked(point)) {
        reads.insert(
            {end, static_cast<uint32_t>(first + touched.low), static_cast<uint32_t>(first + touched.high)});
      }
    }
    return reads;
  }

  void step_back_on_word(uint32_t point, bool result_used, Facts& facts) const {
    const Instruction& at = flow_.instruction(point);
    const auto first = first_of_array_.find(own_word(at).array);
    if (first == first_of_array_.end()) {
      return;
    }
    const Array& array = program_.arrays[first->first];
    const uint32_t words = at.code == Code::kPost ? at.post.words : 1;
    const bool reads = at.code == Code::kPost   ? has_source(at.post.verb)
                       : at.code == Code::kLoad ? result_used
                                                : reads_word(at.code);
    if (arrays_[first->first] == Followed::kShared) {
      const Type touched = elements_at(point, own_word(at), words);
      facts.set(first->second + touched.low, reads ? touched.high - touched.low + 1 : 0, true);
      return;
    }
    const std::optional<uint32_t> element = known_element(point, own_word(at).index, words, array.size);
    if (at.code == Code::kStore && element) {
      facts.reset(first->second + *element);
      for (const auto& [word, fact] : awaited_facts_) {
        facts[fact] = facts[fact] && word.second != array.first + *element;
      }
    }
    if (reads) {
      facts.set(first->second + element.value_or(0), element ? words : array.size, true);
    }
  }

  void step_back_on_ends(uint32_t point, Facts& facts) const {
    const Code code = flow_.instruction(point).code;
    const std::span<const uint32_t> ends = flow_.picked(point);
    for (const EndId end : ends) {
      const bool changes_queue = code == Code::kPost || code == Code::kPoll || code == Code::kReset;
      for (const auto& [word, fact] : awaited_facts_) {
        facts[fact] = facts[fact] && !(changes_queue && word.first == end);
      }
      if (const auto first = first_of_end_.find(end); first != first_of_end_.end()) {
        const auto fact = [&](Use use) { return facts[first->second + static_cast<uint32_t>(use)]; };
        if (code == Code::kReset && ends.size() == 1) {
          fact(Use::kSendQueue) = fact(Use::kNotices) = false;
        }
        fact(Use::kSendQueue) |= needs(code, kOfSendQueue);
        fact(Use::kNotices) |= needs(code, of(Condition::kNotice));
        fact(Use::kPost) |= code == Code::kPost;
        fact(Use::kAnything) = true;
      }
    }
  }

  // Takes the facts at `next` to those that they give at `point`.
  void step_back(uint32_t point, uint32_t next, Facts& facts) const {
    const Instruction& at = flow_.instruction(point);
    const bool used = overwrite(point, at.variable, at.index, facts);
    overwrite(point, at.id_variable, kNone, facts);
    overwrite(point, at.which_variable, kNone, facts);
    if (at.code != Code::kAssign || used || has_effect(at.value) || has_effect(at.index)) {
      for_each_operand(at, [&](ExprId operand) { read(point, operand, facts); });
    }
    read(point, at.index, facts);  // With another index, a store to a dead element would hit a live one.
    step_back_on_word(point, used, facts);
    if (is_on_end(at.code)) {
      step_back_on_ends(point, facts);
    }
    if (const auto result = awaited_.find(point); result != awaited_.end() && next != kNone) {
      const auto [end, first, words] = result->second;
      const bool succeeds = !can_fail_[end] || flow_.variable(next, at.variable) == 0;
      for (uint32_t address = first; succeeds && address < first + words; ++address) {
        if (const uint32_t word = fact_of_private_word(address); word != kNone) {
          facts[awaited_facts_.at({end, address})] = facts.test_set(word, false);
        }
      }
    }
    if (is_undeclared(at.code)) {
      facts.set(variable_facts_, count_ - variable_facts_, true);
    }
  }

  void solve() {
    const size_t points = flow_.points().size();
    facts_.assign(points, Facts(count_));
    std::vector<uint32_t> work(points);
    std::vector<bool> waiting(points, true);
    for (uint32_t point = 0; point < points; ++point) {
      step_back(work[point] = point, kNone, facts_[point]);
    }
    for (Facts more; !work.empty();) {
      const uint32_t point = work.back();
      work.pop_back();
      waiting[point] = false;
      for (const uint32_t earlier : flow_.before(point)) {
        step_back(earlier, point, more = facts_[point]);
        if (!more.is_subset_of(facts_[earlier])) {
          facts_[earlier] |= more;
          if (!waiting[earlier]) {
            waiting[earlier] = true;
            work.push_back(earlier);
          }
        }
      }
    }
  }

  // For each point, the first that differs from it only in dead variables.
  std::vector<uint32_t> representatives() const {
    std::map<std::pair<Pc, uint32_t>, uint32_t> firsts;
    std::vector<uint32_t> found;
    for (const ThreadFlow::Point& point : flow_.points()) {
      uint32_t valuation = point.valuation;
      for (const auto [variable, weight, span] : flow_.digits(point.pc)) {
        valuation -=
            facts_[found.size()][first_of_variable_[variable]] ? 0 : valuation / weight % span * weight;
      }
      found.push_back(firsts.try_emplace({point.pc, valuation}, found.size()).first->second);
    }
    return found;
  }

  void add_used_ids(uint32_t point, std::set<std::pair<EndId, Ending>>& used) const {
    const Instruction& at = flow_.instruction(point);
    for (const uint32_t next : flow_.next(point)) {
      if (at.id_variable == kNone || !facts_[next][first_of_variable_[at.id_variable]]) {
        continue;
      }
      const std::optional<int64_t> status = flow_.variable(next, at.variable);
      for (const EndId end : flow_.picked(point)) {
        const Ending ending = status == 0 ? Ending::kOk
                              : status == kStatusRefused && program_.queue_pair_of(end).is_srd()
                                  ? Ending::kRefused
                                  : Ending::kError;
        for (const Ending each : {Ending::kOk, Ending::kRefused, Ending::kError}) {
          if (!status || each == ending) {
            used.emplace(end, each);
          }
        }
      }
    }
  }

  // In `facts`, those of the variables are the ones that are dead.
  Prospect prospect_of(const Facts& facts) const {
    Prospect prospect;
    for (uint32_t variable = 0; variable < thread_.variables.size(); ++variable) {
      const Variable& declared = thread_.variables[variable];
      for (uint32_t element = 0; declared.size <= kMostElements && element < declared.size; ++element) {
        if (facts[first_of_variable_[variable] + element]) {
          prospect.dead_variables.emplace(variable, element);
        }
      }
    }
    for (const auto& [end, first] : first_of_end_) {
      for (uint32_t use = 0; use < kUses; ++use) {
        if (facts[first + use]) {
          prospect.uses.emplace(end, static_cast<Use>(use));
        }
      }
    }
    for (const auto& [array, first] : first_of_array_) {
      for (uint32_t element = 0; element < program_.arrays[array].size; ++element) {
        if (facts[first + element]) {
          prospect.words.insert(program_.arrays[array].first + element);
        }
      }
    }
    for (const auto& [word, fact] : awaited_facts_) {
      if (facts[fact]) {
        prospect.awaited.insert(word);
      }
    }
    return prospect;
  }

  // A dead variable is blanked, so the table must give the same for any value of it. Gives false if there are
  // too many prospects.
  bool tabulate(Pc pc, std::span<const uint32_t> points, std::map<Facts, uint16_t>& numbers,
                Prospects& found) const {
    Facts seem_live(count_);
    for (uint32_t variable = 0; variable < thread_.variables.size(); ++variable) {
      seem_live.set(first_of_variable_[variable], elements(thread_.variables[variable]),
                    liveness_.live(id_, pc, variable));
    }
    LookupBuilder lookup(flow_.digits(pc), flow_.valuations(pc));
    for (const uint32_t point : points) {
      const Facts facts = facts_[point] ^ seem_live;
      const auto [number, is_new] = numbers.try_emplace(facts, numbers.size());
      if (is_new) {
        found.all.push_back(prospect_of(facts));
      }
      if (numbers.size() > kMostProspects) {
        return false;
      }
      std::set<uint32_t> dead;
      for (const auto& [variable, element] : found.all[number->second].dead_variables) {
        dead.insert(variable);
      }
      lookup.add(flow_.points()[point].valuation, dead, number->second);
    }
    found.lookups[pc] = lookup.finish();
    return true;
  }

  Prospects knowing_nothing() const {
    Prospects found = no_prospects(program_, thread_);
    found.all = {prospect_of(Facts(count_).set().reset(0, variable_facts_))};
    found.adapter_reads = adapter_reads();
    found.passed_budget = true;
    return found;
  }

  uint32_t most_revocations(uint32_t region) const {
    const auto own = [&](uint32_t point) { return revoked_by(flow_.instruction(point)) == region ? 1U : 0U; };
    std::vector<uint32_t> most(facts_.size());  // From each point on.
    std::vector<uint32_t> work;
    for (uint32_t point = 0; point < most.size(); ++point) {
      work.insert(work.end(), most[point] = own(point), point);
    }
    while (!work.empty()) {
      const uint32_t point = work.back();
      work.pop_back();
      if (most[point] >= Region::kKeys) {
        return Region::kKeys;
      }
      for (const uint32_t earlier : flow_.before(point)) {
        if (most[point] + own(earlier) > most[earlier]) {
          most[earlier] = most[point] + own(earlier);
          work.push_back(earlier);
        }
      }
    }
    return most[0];
  }

  const Program& program_;
  const Liveness& liveness_;
  const std::vector<bool>& can_fail_;
  const std::vector<Followed>& arrays_;
  uint32_t id_;
  const Thread& thread_;
  std::span<const ValueSource> sources_;
  ThreadFlow flow_;
  std::map<uint32_t, Awaited> awaited_;  // By point.

  // The numbers of the facts. Those of the variables come first.
  uint32_t count_ = 0;
  uint32_t variable_facts_ = 0;
  std::vector<uint32_t> first_of_variable_;
  std::map<EndId, uint32_t> first_of_end_;
  std::map<uint32_t, uint32_t> first_of_array_;
  std::map<std::pair<EndId, uint32_t>, uint32_t> awaited_facts_;

  std::vector<Facts> facts_;  // By point.
};

}  // namespace

Prospects no_prospects(const Program& program, const Thread& thread) {
  Prospects found{.all = {Prospect{}},
                  .lookups = {thread.code.size(), {{}, {0}}},
                  .revocations = std::vector<uint32_t>(program.regions.size(), Region::kKeys)};
  for (EndId end = 0; end < program.ends(); ++end) {
    found.all[0].uses.insert(
        {{end, Use::kSendQueue}, {end, Use::kNotices}, {end, Use::kPost}, {end, Use::kAnything}});
    found.used_ids.insert({{end, Ending::kOk}, {end, Ending::kRefused}, {end, Ending::kError}});
  }
  return found;
}

Prospects find_prospects(const Program& program, const Liveness& liveness, const Usage& usage,
                         const std::vector<bool>& can_fail, const std::vector<Followed>& arrays,
                         std::span<const ValueSource> sources, uint32_t thread) {
  return Analysis(program, liveness, usage, can_fail, arrays, sources, thread).result();
}

}  // namespace ringcheck
