#include "compiler/stubborn/dead_words.h"

#include <algorithm>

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
  for (uint32_t array = 0; array < buffers.size(); ++array) {
    for (uint32_t element = 0; buffers[array] && element < program.arrays[array].size; ++element) {
      words_.emplace_back(array, element);
      buffers_.resize(layout.words);
      layout.memory[array].mark(buffers_, element, element);
    }
  }
  for (uint32_t thread = 0; !words_.empty() && thread < program.threads.size(); ++thread) {
    const std::vector<std::vector<LiveWords>> live = live_words(plan, thread, buffers);
    Reader& reader = readers_.emplace_back(&layout.threads[thread]);
    for (const Pc pc : reader.layout->rests) {
      reader.positions.push_back(position_of(plan, thread, pc, live[pc]));
    }
    for (const Pc pc : plan.buffered_posts[thread]) {
      const Instruction& at = program.threads[thread].code[pc];
      Site& site = reader.sites.emplace_back(&at.post);
      const auto saved = saved_operands(program, at);
      for (size_t slot = 0; slot < saved.size(); ++slot) {
        if (saved[slot].first == &at.post.local.index) {
          site = {&at.post, &reader.layout->buffered.operands[slot], saved[slot].second.low};
        }
      }
    }
  }
}

// Weights can wrap, which only joins what different values leave live.
DeadWords::Position DeadWords::position_of(const Plan& plan, uint32_t thread, Pc pc,
                                           std::span<const LiveWords> points) const {
  const ThreadLayout& own = layout_.threads[thread];
  const std::vector<Variable>& variables = plan.program.threads[thread].variables;
  Position position;
  std::vector<uint64_t> sums(points.size());
  uint64_t weight = 1;
  for (uint32_t variable = 0; variable < variables.size(); ++variable) {
    if (own.scalar_of[variable] != kNone && plan.liveness.live(thread, pc, variable) &&
        std::ranges::all_of(points,
                            [&](const LiveWords& point) { return point.values.contains(variable); })) {
      const Type& type = variables[variable].type;
      position.weights.emplace_back(&own.scalars[own.scalar_of[variable]], weight);
      for (size_t index = 0; index < points.size(); ++index) {
        sums[index] += weight * (static_cast<uint64_t>(points[index].values.at(variable)) - type.low);
      }
      weight *= static_cast<uint64_t>(type.high) - type.low + 1;
    }
  }
  for (size_t index = 0; index < points.size(); ++index) {
    Bits& bits = position.live.try_emplace(sums[index], layout_.words).first->second;
    const WordSet& live = points[index].words;
    for (size_t word = live.find_first(); word != WordSet::npos; word = live.find_next(word)) {
      layout_.memory[words_[word].first].mark(bits, words_[word].second, words_[word].second);
    }
  }
  return position;
}

// Gives false if it does not know the thread's values.
bool DeadWords::mark_reader(const Reader& reader, const uint64_t* state, Bits& live) const {
  const Position& position = reader.positions[reader.layout->position.read(state)];
  uint64_t sum = 0;
  for (const auto& [column, weight] : position.weights) {
    sum += weight * column->read(state);
  }
  const auto found = position.live.find(sum);
  if (found == position.live.end()) {
    return false;
  }
  std::ranges::transform(live, found->second, live.begin(), std::bit_or());
  const Queue& posts = reader.layout->buffered.posts;
  for (uint32_t index = 0; index < posts.read_size(state); ++index) {
    if (const Site& site = reader.sites[posts.read(state, index, Part::kKind)]; has_source(site.post->verb)) {
      const int64_t first = site.source == nullptr ? 0 : site.source->read(state, index) + site.low;
      layout_.memory[site.post->local.array].mark(live, first, first + site.post->words - 1);
    }
  }
  return true;
}

void DeadWords::mark_unfetched(const DirectionLayout& direction, const uint64_t* state, Bits& live) const {
  const AddressSpace& sources = direction.sources;
  const Queue& items = direction.items;
  const uint32_t size = sources.size() == 0 ? 0 : items.read_size(state);
  const int64_t unread = size == 0 ? 0 : direction.item_kinds.code(Item::kSource);
  for (uint32_t index = direction.placing.read(state); index < size; ++index) {
    if (items.read(state, index, Part::kKind) == unread) {
      const auto source = static_cast<int64_t>(static_cast<uint64_t>(items.read(state, index, Part::kValue)) -
                                               items.low(Part::kValue));
      const uint32_t array =
          *std::ranges::find_if(sources.arrays().rbegin(), sources.arrays().rend(),
                                [&](uint32_t each) { return sources.base(each) <= source; });
      const uint32_t element = source - sources.base(array);
      layout_.memory[array].mark(live, element, element);
    }
  }
}

void DeadWords::forget(uint64_t* state, std::vector<uint64_t>& scratch) const {
  Bits& live = scratch;
  live.assign(buffers_.size(), 0);
  if (live.empty() || !std::ranges::all_of(
                          readers_, [&](const Reader& reader) { return mark_reader(reader, state, live); })) {
    return;
  }
  for (const DirectionLayout& direction : layout_.directions) {
    mark_unfetched(direction, state, live);
  }
  for (size_t word = 0; word < live.size(); ++word) {
    state[word] &= live[word] | ~buffers_[word];
  }
}

}  // namespace ringcheck::compiler
