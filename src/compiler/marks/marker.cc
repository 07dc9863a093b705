// Which step is taken at once.
//
// A thread's step is a state's only one if it is the only step that the thread has, it makes headway, and
// each arm that the thread could try begins with one of these:
//
// - None, or a load of an array that nothing else writes. Only the thread decides it.
// - An enabled step that would be eager, but for its loop or for those that end marks. It stays enabled, and
// takes
//   nothing from others.
// - A true `has_notice` or `failed` that no other thread can make false, and that takes no `post_recv` with
//   it. It stays true.
// - A reader's load of a word that is not in its own store buffer. It leaves a mark, even if its guard fails.
//
// A mark has a word, and a range of values that give the same view. A race is a write of another value that
// is in any queue or in another thread's buffer, or is that thread's next step. A source that is not yet
// fetched and a `compare_swap` may write anything. The `fetch_add`s under way may add any part of their sum.
// So a word is marked only if all its writes show there: not if it gets results, CPU atomics or pieces, is
// device memory, or orders dependent loads. No value of it is dead, since blanking could hide a race.
//
// Why nothing is missed. Take a run from the state to a violation, and its part before the thread's next
// step. If that part writes only marked values, the step moves to the front. If it has no such step, add one:
// a violation stays, and so does a hang. Otherwise cut the run where it first writes another value. It needs
// nothing that the thread does, so it is still there after the step, and ends in a race if it keeps the mark.
// Either run is no longer than the first, and headway cannot go on for ever, so the search comes to a
// violation or a race. The same holds for a run to a statement or a cover.
#include "compiler/marks/marker.h"

namespace ringcheck::compiler {

Marker::Marker(const MarkTable& table)
    : table_(table),
      model_(table.model),
      stepper_(model_.table, model_.state_words(), model_.program.points.count),
      puller_(model_.pulls, stepper_, false),
      trials_(table, stepper_),
      headway_(model_.pulls),
      outrun_(model_.pulls),
      used_(Trust::none(model_)),
      outlooks_(table.threads.size()),
      before_(stepper_.words),
      scratch_(stepper_.words) {
  used_.by_word = table.trust.by_word;
}

std::optional<Race> Marker::open(const uint64_t* state, const Marks& marks) {
  constexpr uint64_t kWorkOfAThread = 64;
  stepper_.kernel = &model_.kernel();
  stepper_.count_work(kWorkOfAThread * outlooks_.size() + 4 * marks.all.size());
  state_ = state;
  marks_ = &marks;
  mover_ = kNone;
  commits_ = false;
  return find_race(table_, trials_, state, marks);
}

std::span<const uint64_t> Marker::take_at_once() {
  for (uint32_t thread = 0; thread < outlooks_.size(); ++thread) {
    commits_ = commit_for(thread);
    if (!commits_ && !take_step_of(thread)) continue;
    mover_ = thread;
    for (const Trial& load : outlooks_[thread].loads) {
      used_.loads[table_.threads[thread].reader][table_.array_of(load.word)] = true;
    }
    for (const uint32_t word : written_) used_.early[table_.array_of(word)] = true;
    const std::span<const uint64_t> next = commits_ ? before_ : puller_.steps().records();
    successors_.assign(next.begin(), next.end());
    for (size_t at = 0; outrun_.can_apply() && at < successors_.size(); at += stepper_.words) {
      outrun_.blank(&successors_[at]);
    }
    return successors_;
  }
  return {};
}

void Marker::begin_writes() {
  std::copy_n(state_, before_.size(), before_.begin());
  written_.clear();
  early_ = 0;
}

// A store that holds up a reader's fence or post is needed by all that the reader does after it.
bool Marker::commit_for(uint32_t thread) {
  const ThreadLayout& layout = model_.layout.threads[thread];
  if (table_.threads[thread].reader == kNone || layout.stores.read_size(state_) == 0) return false;
  const auto source = std::ranges::find(table_.sources, thread, &Source::thread);
  const Code next = model_.pulls.threads[thread].position_in(state_).at->code;
  const bool holds_up = layout.buffered.posts.read_size(state_) != 0
                            ? layout.buffered.posts.read(state_, 0, Part::kAhead) != 0
                            : next == Code::kFence || next == Code::kPost;
  if (source == table_.sources.end() || !holds_up) return false;
  begin_writes();
  outlooks_[thread].loads.clear();
  return write_early(thread, *source, 0);
}

bool Marker::take_step_of(uint32_t thread) {
  Outlook& outlook = outlooks_[thread];
  trials_.look_ahead(thread, state_, outlook);
  if (!outlook.commutes) return false;
  begin_writes();
  if (outlook.enabled == 0 && (table_.threads[thread].reader == kNone || !enable(thread, outlook))) {
    return false;
  }
  if (outlook.enabled != 1) return false;
  puller_.take_at_once(before_.data(), outlook.action);
  const Runs& steps = puller_.steps();
  for (size_t step = 0; step < steps.size(); ++step) {
    if (steps.status(step) != kTaken || !headway_.is_made(thread, state_, steps.state(step))) return false;
  }
  return steps.size() != 0;
}

// How many of the first entries are writes that are sure to happen.
uint32_t Marker::ready_writes(const Source& source) const {
  const uint64_t* state = before_.data();
  if (source.end == kNone) return source.queue->read_size(state);
  if (table_.has_error(source.end, state) || table_.flushes(source.end, state) != 0) return 0;
  const int64_t accepted = model_.layout.directions[source.end].placing.read(state);
  for (uint32_t at = 0; model_.plan.directions[source.end].mixes_connections && at < accepted; ++at) {
    if (source.queue->read(state, at, Part::kEndsConnection) != 0) return 0;
  }
  uint32_t count = 0;
  while (count < accepted && table_.kind_of(source.end, *source.queue, state, count) == Item::kWord) ++count;
  return count;
}

uint32_t Marker::find_write(const Source& source, uint32_t word) const {
  for (uint32_t at = 0, ready = ready_writes(source); at < ready; ++at) {
    if (source.words[source.queue->read(before_.data(), at, Part::kAddress)] == word) return at;
  }
  return kNone;
}

// 0, unless the next notice to be received waits only for words.
uint32_t Marker::words_before_notice(const Source& source) const {
  const DirectionLayout& direction = model_.layout.directions[source.end];
  const uint32_t ready = ready_writes(source);
  const bool is_next = ready < direction.placing.read(before_.data()) &&
                       direction.notices.read_size(before_.data()) == 0 &&
                       table_.kind_of(source.end, direction.items, before_.data(), ready) == Item::kNotice;
  return is_next && !model_.program.queue_pair_of(source.end).early_notice ? ready : 0;
}

bool Marker::write_early(uint32_t thread, const Source& source, uint32_t index) {
  const uint32_t word = source.words[source.queue->read(before_.data(), index, Part::kAddress)];
  if (word != kNone) {
    const uint32_t array = table_.array_of(word);
    if (!table_.trust.early[array] ||
        (source.thread != thread && table_.buffers(thread, word, before_.data()))) {
      return false;
    }
    written_.push_back(word);
  }
  const uint32_t action = source.take.of(index);
  if (action == kNone || stepper_.take(action, index, before_.data(), scratch_.data()) != kTaken)
    return false;
  before_.swap(scratch_);
  early_ = source.bit;
  return true;
}

// Takes just those writes of one source without which the waiting reader has no step.
bool Marker::enable(uint32_t thread, Outlook& outlook) {
  uint32_t word = kNone;
  const auto source = std::ranges::find_if(table_.sources, [&](const Source& each) {
    if (outlook.awaited != kNone) return each.end == peer_of(outlook.awaited);
    return !model_.plan.readers.has(each.thread) &&
           std::ranges::any_of(outlook.loads, [&](const Trial& load) {
             word = load.word;
             return find_write(each, word) != kNone;
           });
  });
  if (source == table_.sources.end()) return false;
  while (outlook.commutes && outlook.enabled == 0) {
    const uint32_t last = word != kNone ? find_write(*source, word) : words_before_notice(*source) - 1;
    if (last == kNone) return false;
    // A word does not need the others of its own request.
    uint32_t passed = 0;
    while (word != kNone && source->end != kNone && passed < last &&
           source->queue->read(before_.data(), last - passed - 1, Part::kLast) == 0) {
      ++passed;
    }
    for (uint32_t left = last - passed; left > 0; --left) {
      if (!write_early(thread, *source, 0)) return false;
    }
    if (!write_early(thread, *source, passed)) return false;
    trials_.look_ahead(thread, before_.data(), outlook);
  }
  // Another arm was not tried after each write to its word.
  return outlook.commutes && std::ranges::none_of(outlook.loads, [&](const Trial& load) {
           return load.word != word && std::ranges::count(written_, load.word) != 0;
         });
}

}  // namespace ringcheck::compiler
