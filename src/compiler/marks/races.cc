// What makes early writes sound. marker.cc says what else is a race.
//
//  A reader that waits for a word or a notice may take the writes that it needs with it, from one source.
// That is a placement queue that keeps its order, cannot be lost and is not seen by
// `drained`; or under `tso`, the buffer of a thread that is no reader, and buffers no call or post whose time
// could show. They must leave the words of its other arms alone. A reader also commits its own oldest store
// at once, if that holds up its fence or its post. Only accepted words are taken, so a reader still lags by
// the window where packets can be lost. No adapter, invariant or open cover may read them.
//
// Those words are marked too, and their source is noted. It is then a race if another thread is about to load
// a marked word of that source, or would keep its old value under `arm`, or if another source has any write
// for one. Where that raises no alarm, all words of the array count as marked, so that a state does not
// remember what a replay wrote. The note goes where every run has placed those words: at the start of a
// `settle`, which is a step of its own for that purpose, and when a later `flush` is served, unless that is
// eager. A run must be able to leave either out.
//
// Under `reuse = fresh`, what comes after the responder's `reset` can pass the words that it had accepted. So
// it is a race too if a thread is about to reset that end while the source is noted. And no write is taken
// early from a queue that still holds words of an earlier connection.
#include "compiler/marks/races.h"

#include <boost/container/small_vector.hpp>

namespace ringcheck::compiler {
namespace {

class RaceSearch {
 public:
  RaceSearch(const MarkTable& table, const uint64_t* state, const Marks& marks)
      : table_(table), model_(table.model), state_(state), marks_(marks) {
    for (const Mark mark : marks.all) marked_ |= bit_of_word(mark.word);
  }

  void check_packets(EndId end, const Queue& queue) {
    const std::vector<uint32_t>& targets = model_.pulls.directions[end].targets;
    const uint32_t size = queue.read_size(state_);
    if (size == 0) return;
    const Column addresses = queue.column(Part::kAddress);
    for (uint32_t at = size; at-- > 0;) {
      const uint32_t word = targets[addresses.read(state_, at)];
      if (word == kNone || !may_race(word, table_.bit_of_end[end])) continue;
      const Item kind = table_.kind_of(end, queue, state_, at);
      const bool is_known = kind == Item::kWord || kind == Item::kUpdate;
      if (!is_known && kind != Item::kSource && kind < Item::kAtomic) continue;
      if (!table_.is_marked[table_.array_of(word)] || is_denied(end, queue, at)) continue;
      const int64_t value = queue.read(state_, at, Part::kValue);
      check_order(word, table_.bit_of_end[end], kNone);
      if (kind == atomic_item(Verb::kFetchAdd) && static_cast<uint64_t>(value) < Mark::kValues) {
        changes_of(word).added += value;
      } else {
        check_value(word, is_known ? std::optional(value) : std::nullopt, kNone);
      }
    }
  }

  void check_thread(uint32_t id, Trials& trials) {
    const MarkTable::OfThread& facts = table_.threads[id];
    const PullTable::OfThread& pulled = model_.pulls.threads[id];
    const Queue& stores = model_.layout.threads[id].stores;
    for (uint32_t at = stores.read_size(state_); at-- > 0;) {
      const uint32_t word = pulled.stored[stores.read(state_, at, Part::kAddress)];
      if (word == kNone || !may_race(word, facts.bit) || !table_.is_marked[table_.array_of(word)]) continue;
      check_order(word, facts.bit, facts.reader);
      check_value(word, stores.read(state_, at, Part::kValue), facts.reader);
    }
    const int64_t position = pulled.position.read(state_);
    if (const uint64_t parted = facts.parts_from[position] & marks_.early; parted != 0) {
      const auto array =
          std::ranges::find_if(table_.contested, [&](uint64_t sources) { return (sources & parted) != 0; });
      race = race.value_or(Race{model_.program.arrays[array - table_.contested.begin()].first, kNone});
    }
    for (const uint32_t remembered : facts.remembered[position]) {
      const Array& array = model_.program.arrays[remembered];
      for (uint32_t word = array.first; word < array.first + array.size; ++word)
        check_order(word, 0, facts.reader);
    }
    for (uint32_t index = facts.may_race[position] ? facts.actions[position] : 0; index-- > 0;) {
      const Trial trial = trials.run(pulled.positions[position].action + index, state_);
      if (trial.word == kNone) continue;
      check_order(trial.word, facts.bit, facts.reader);
      if (trial.status == kTaken && writes_memory(model_.program, pulled.steps[trial.pc].at->code)) {
        check_value(trial.word, table_.place_of(trial.word).read(trials.result()), facts.reader);
      }
    }
  }

  bool has_adds() const { return !changes_.empty(); }
  // Any of the adds found so far can come on top of any value that the word has or will get.
  void begin_sums() {
    for (Changes& changes : changes_) {
      changes.sum = changes.added;
      // A reader's own store can hide the value that the adds would have found.
      const bool is_stored = !model_.plan.usage.arrays[table_.array_of(changes.word)].storers.empty();
      check_value(changes.word,
                  is_stored ? std::nullopt : std::optional(table_.place_of(changes.word).read(state_)),
                  kNone);
    }
  }

  std::optional<Race> race;

 private:
  struct Changes {
    uint32_t word = 0;
    uint64_t added = 0;
    uint64_t sum = 0;
  };

  static uint64_t bit_of_word(uint32_t word) { return uint64_t{1} << word % 64; }

  bool has_early_rival(uint32_t word, uint64_t source) const {
    return (marks_.early & table_.contested[table_.array_of(word)] & ~source) != 0;
  }

  // False only if neither check below could find a race.
  bool may_race(uint32_t word, uint64_t source) const {
    return (marked_ & bit_of_word(word)) != 0 || has_early_rival(word, source);
  }

  Changes& changes_of(uint32_t word) {
    const auto found = std::ranges::find(changes_, word, &Changes::word);
    return found != changes_.end() ? *found : changes_.emplace_back(Changes{word});
  }

  // Such a packet is never accepted, and what it carried may have been blanked.
  bool is_denied(EndId end, const Queue& queue, uint32_t at) const {
    const DirectionLayout& direction = model_.layout.directions[end];
    const int64_t region = queue.read(state_, at, Part::kRegion) - 1;
    return region >= 0 && &queue == &direction.items && at >= direction.placing.read(state_) &&
           model_.plan.dead().keys_rise[region] &&
           queue.read(state_, at, Part::kKey) < model_.layout.keys[region].read(state_);
  }

  // `reader` is the one that touches the word, if any. What it does itself is ordered with its marks.
  void check_order(uint32_t word, uint64_t source, uint32_t reader) {
    if (has_early_rival(word, source) &&
        (table_.trust.by_word[table_.array_of(word)]
             ? std::ranges::any_of(marks_.on(word), [&](Mark mark) { return mark.reader != reader; })
             : reader == kNone)) {
      race = race.value_or(Race{word, kNone});
    }
  }

  void check_value(uint32_t word, std::optional<int64_t> value, uint32_t reader) {
    const auto changes = std::ranges::find(changes_, word, &Changes::word);
    const uint64_t sum = changes == changes_.end() ? 0 : changes->sum;
    const auto values = static_cast<int64_t>(table_.values_of(word));  // A source's value has yet to wrap.
    for (const Mark mark : marks_.on(word)) {
      if (mark.reader != reader && mark.is_unread == 0 &&
          !(value && mark.allows((*value - table_.type_of(word).low) % values + values, sum, values))) {
        race = {word, static_cast<uint32_t>(mark.reader)};
      }
    }
  }

  const MarkTable& table_;
  const NativeModel& model_;
  const uint64_t* state_;
  const Marks& marks_;
  uint64_t marked_ = 0;  // The bit_of_word() each mark.
  boost::container::small_vector<Changes, 4> changes_;
};

}  // namespace

std::optional<Race> find_race(const MarkTable& table, Trials& trials, const uint64_t* state,
                              const Marks& marks) {
  if (marks.all.empty() && marks.early == 0) return std::nullopt;
  RaceSearch search(table, state, marks);
  const auto check_all = [&] {
    for (const EndId end : table.writing_ends) {
      const DirectionLayout& direction = table.model.layout.directions[end];
      for (const Queue* queue : {&direction.items, &direction.stale, &direction.unexecuted}) {
        search.check_packets(end, *queue);
      }
    }
    for (uint32_t id = 0; id < table.threads.size(); ++id) search.check_thread(id, trials);
  };
  check_all();
  if (search.has_adds()) {
    search.begin_sums();
    check_all();
  }
  return search.race;
}

}  // namespace ringcheck::compiler
