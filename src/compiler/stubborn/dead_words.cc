#include "compiler/stubborn/dead_words.h"

#include <algorithm>

#include "compiler/stubborn/word_liveness.h"
#include "language/traverse.h"

namespace ringcheck::compiler {

std::vector<bool> find_buffers(const Plan& plan) {
  const Program& program = plan.program;
  std::vector<bool> buffers(program.arrays.size());
  for (uint32_t array = 0; array < buffers.size(); ++array) {
    buffers[array] =
        !plan.usage.arrays[array].fabric_writes &&
        std::ranges::any_of(plan.usage.ends, [&](const EndUsage& end) { return end.reads_source(array); });
  }
  for (const EndUsage& end : plan.usage.ends) {
    for (const Post* post : end.posts) {
      if (post->remote.array != kNone) {
        buffers[post->remote.array] = false;
      }
    }
  }
  for (const auto* properties : {&program.invariants, &program.finals, &program.covers}) {
    for (const Property& property : *properties) {
      for_each_part(program, property.holds, [&](const Expr& part) {
        if (part.op == Op::kWord) {
          buffers[part.value] = false;
        }
      });
    }
  }
  return buffers;
}

DeadWords::DeadWords(const Plan& plan, const Layout& layout) : layout_(layout) {
  const Program& program = plan.program;
  const std::vector<bool> buffers = find_buffers(plan);
  std::vector<std::pair<uint32_t, uint32_t>> words;  // Array and element, as live_words() numbers them.
  for (uint32_t array = 0; array < buffers.size(); ++array) {
    for (uint32_t element = 0; buffers[array] && element < program.arrays[array].size; ++element) {
      words.emplace_back(array, element);
      buffers_.resize(layout.words);
      mark(buffers_, array, element);
    }
  }
  for (uint32_t thread = 0; !words.empty() && thread < program.threads.size(); ++thread) {
    const std::vector<WordSet> live = live_words(plan, thread, buffers);
    Reader& reader = readers_.emplace_back(thread);
    for (const Pc pc : layout.threads[thread].rests) {
      Bits& bits = reader.live.emplace_back(layout.words);
      for (size_t word = live[pc].find_first(); word != WordSet::npos; word = live[pc].find_next(word)) {
        mark(bits, words[word].first, words[word].second);
      }
    }
  }
}

void DeadWords::forget(uint64_t* state, std::vector<uint64_t>& scratch) const {
  if (buffers_.empty()) {
    return;
  }
  Bits& live = scratch;
  live.assign(buffers_.size(), 0);
  for (const Reader& reader : readers_) {
    const ThreadLayout& thread = layout_.threads[reader.thread];
    if (thread.buffered.posts.read_size(state) != 0) {
      return;
    }
    std::ranges::transform(live, reader.live[thread.position.read(state)], live.begin(), std::bit_or());
  }
  for (const DirectionLayout& own : layout_.directions) {
    const uint32_t items = own.sources.size() == 0 ? 0 : own.items.read_size(state);
    const int64_t unread = items == 0 ? 0 : own.item_kinds.code(Item::kSource);
    for (uint32_t index = 0; index < items; ++index) {
      if (own.items.read(state, index, Part::kKind) == unread) {
        const auto source = static_cast<int64_t>(
            static_cast<uint64_t>(own.items.read(state, index, Part::kValue)) - own.items.low(Part::kValue));
        const uint32_t array =
            *std::ranges::find_if(own.sources.arrays().rbegin(), own.sources.arrays().rend(),
                                  [&](uint32_t each) { return own.sources.base(each) <= source; });
        mark(live, array, source - own.sources.base(array));
      }
    }
  }
  for (size_t word = 0; word < live.size(); ++word) {
    state[word] &= live[word] | ~buffers_[word];
  }
}

}  // namespace ringcheck::compiler
