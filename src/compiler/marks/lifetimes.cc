// When marks come and go.
//
//  A mark may go only in a step that no run has in which the reader stands still. So it counts the reader's
// outputs that were under way before it: buffered stores, and words, atomics and notices on ends where only
// the reader posts. It goes once more than that many have arrived. Only an explicit step that was not taken
// at once counts.
//
// - An error or a reset can drop outputs. So none arrives on a queue pair in error, and one that can be reset
//   is not counted.
// - A notice arrives as it is received. That `recv` is explicit, unless it comes straight after a guard that
//   waited for the notice.
#include "compiler/marks/marker.h"

namespace ringcheck::compiler {

// Only an explicit step or an error takes one of these away.
uint32_t Marker::outputs_on(EndId end, const uint64_t* state) const {
  const DirectionLayout& direction = model_.layout.directions[end];
  const std::vector<Item>& kinds = model_.pulls.directions[end].item_kinds;
  if (kinds.size() == 1 && kinds[0] == Item::kWord) return direction.items.read_size(state);
  const bool notices = model_.plan.readers.tells_by_notices[end];
  uint32_t count = direction.unexecuted.read_size(state) + (notices ? direction.notices.read_size(state) : 0);
  for (uint32_t at = direction.items.read_size(state); at-- > 0;) {
    const Item kind = table_.kind_of(end, direction.items, state, at);
    const bool writes = kind == Item::kWord || kind == Item::kSource || kind >= Item::kAtomic;
    count += writes || (notices && (kind == Item::kNotice || kind == Item::kImmediate)) ? 1 : 0;
  }
  return count;
}

uint32_t Marker::unsent_outputs(uint32_t thread, const uint64_t* state) const {
  const Queue& posts = model_.layout.threads[thread].buffered.posts;
  uint32_t count = 0;
  for (uint32_t at = posts.read_size(state); at-- > 0;) {
    count += table_.threads[thread].buffered_outputs[posts.read(state, at, Part::kKind)];
  }
  return count;
}

// If the step commits the reader's oldest store, all else in its buffer comes after that.
uint32_t Marker::outputs_before_step(uint32_t thread) const {
  uint32_t count =
      commits_ ? 0 : model_.layout.threads[thread].stores.read_size(state_) + unsent_outputs(thread, state_);
  for (const EndId end : table_.threads[thread].channels) count += outputs_on(end, state_);
  return count;
}

// The reader rests before its step in `before`, and its loads gave what `values` has in memory.
void Marker::add_marks(uint32_t thread, const uint64_t* before, const uint64_t* values) {
  const uint32_t outputs = std::min(outputs_before_step(thread), Mark::kMostOutputs);
  const auto add = [&](Mark mark) {
    mark.outputs = outputs;
    after_.add(mark, table_.values_of(mark.word));
  };
  for (const Trial& load : outlooks_[thread].loads) {
    add(trials_.mark_of(load, before, table_.place_of(load.word).read(values)));
  }
  for (const uint32_t word : written_) {
    if (table_.contested[table_.array_of(word)] == 0 || !table_.trust.by_word[table_.array_of(word)])
      continue;
    Mark mark;
    mark.is_unread = 1;
    mark.reader = table_.threads[thread].reader;
    mark.word = word;
    add(mark);
  }
}

void Marker::guess_written(const uint64_t* next) {
  written_.clear();
  for (const Source& source : table_.sources) {
    if (source.bit == 0 || model_.plan.readers.has(source.thread) ||
        (source.end != kNone && table_.has_error(source.end, next)))
      continue;
    const int64_t gone = int64_t{source.queue->read_size(state_)} - source.queue->read_size(next);
    for (uint32_t at = 0; at < gone; ++at) {
      const Item kind =
          source.end == kNone ? Item::kWord : table_.kind_of(source.end, *source.queue, state_, at);
      if (kind != Item::kWord && kind != Item::kSource) continue;
      const uint32_t word = source.words[source.queue->read(state_, at, Part::kAddress)];
      if (word != kNone) written_.push_back(word);
    }
  }
}

// If more outputs have arrived than came before a mark, one of them came after it.
void Marker::age_marks(uint32_t thread, const uint64_t* next) {
  const Queue& stores = model_.layout.threads[thread].stores;
  int64_t left = stores.read_size(next);
  int64_t arrived = std::max<int64_t>(0, stores.read_size(state_) - left);
  int64_t gone = arrived;
  for (const EndId end : table_.threads[thread].channels) {
    const int64_t kept = outputs_on(end, next);
    const int64_t fewer = std::max<int64_t>(0, outputs_on(end, state_) - kept);
    left += kept;
    gone += fewer;
    arrived += table_.has_error(end, next) ? 0 : fewer;
  }
  if (gone == 0) return;
  left += unsent_outputs(thread, next);
  if (mover_ != kNone) arrived = 0;
  const uint32_t reader = table_.threads[thread].reader;
  const auto counts = [&](Mark mark) { return mark.reader == reader && mark.outputs != Mark::kMostOutputs; };
  std::erase_if(after_.all,
                [&](Mark mark) { return counts(mark) && arrived > static_cast<int64_t>(mark.outputs); });
  for (Mark& mark : after_.all) {
    if (counts(mark)) mark.outputs = std::min<int64_t>(static_cast<int64_t>(mark.outputs) - arrived, left);
  }
}

// The sources that have placed all that they had accepted, in any run that goes on from this step.
uint64_t Marker::barriers(const uint64_t* next) {
  uint64_t passed = 0;
  bool may_reset = false;
  for (const PullTable::OfThread& thread : model_.pulls.threads) {
    const PullTable::OfPosition& rest = thread.position_in(state_);
    may_reset = may_reset || rest.at->code == Code::kReset;
    if (rest.at->code == Code::kBeginSettle && &thread.position_in(next) != &rest) {
      passed |= table_.bit_of_end[peer_of(trials_.run(rest.action, state_).end)];
    }
  }
  for (const Source& source : table_.sources) {
    // An eager direction serves a flush with whatever step lets it, so no run can leave that out.
    if (source.end == kNone || model_.plan.directions[source.end].eager) continue;
    if (!may_reset && !table_.has_error(source.end, next) &&
        table_.flushes(source.end, next) < table_.flushes(source.end, state_)) {
      passed |= source.bit;
    }
  }
  return passed;
}

const Marks& Marker::marks_after(const uint64_t* next) {
  after_ = *marks_;
  for (const uint32_t thread : model_.plan.readers.threads) {
    if (thread == mover_) {
      add_marks(thread, before_.data(), before_.data());
    } else if (mover_ == kNone && outlooks_[thread].commutes && table_.has_moved(thread, state_, next)) {
      // Nothing rests on these marks. Without them a state would remember which steps were taken at once.
      guess_written(next);
      add_marks(thread, state_, next);
    }
    age_marks(thread, next);
  }
  if (mover_ != kNone) {
    after_.early |= early_;
  } else if (after_.early != 0) {
    after_.early &= ~barriers(next);
  }
  // Nor does anything rest on these bits.
  for (const Source& source : table_.sources) {
    if (source.queue->read_size(next) != 0 && (source.end == kNone || !table_.has_error(source.end, next))) {
      after_.early |= source.bit;
    }
  }
  return after_;
}

}  // namespace ringcheck::compiler
