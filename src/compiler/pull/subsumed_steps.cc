#include "compiler/pull/subsumed_steps.h"

namespace ringcheck::compiler {
namespace {

// A pull gives its shorter histories first. So only so many successors before each are looked at, and only
// so many of those are followed.
constexpr size_t kMostSiblingsSeen = 128;
constexpr size_t kMostSiblingsFollowed = 2;

uint64_t outline_of(const BitSet& bits, const uint64_t* state) {
  uint64_t hash = 0;
  for (const auto& [index, mask] : bits.words()) hash = 3 * hash + (state[index] & mask);
  return hash;
}

int64_t unaccepted_items(const DirectionLayout& direction, const uint64_t* state) {
  return direction.items.read_size(state) - direction.placing.read(state);
}

}  // namespace

SubsumedSteps::SubsumedSteps(const PullTable& table, Stepper& stepper)
    : table_(table),
      stepper_(stepper),
      unseen_(table.table, stepper.words, table.program.points.count),
      lasting_(table.thread_bits),
      scratch_(2 * stepper.words) {
  const Layout& layout = table.layout;
  for (const DirectionLayout& direction : layout.directions) lasting_.add(direction.error.bit_field());
  for (const StreamLayout& stream : layout.streams) lasting_.add(stream.delivered.bit_field());
  for (const Column& budget : {layout.loss, layout.link_failures}) lasting_.add(budget.bit_field());
}

size_t SubsumedSteps::keep_others(const uint64_t* state, std::span<uint64_t> successors) {
  const size_t words = stepper_.words;
  if (successors.size() <= words) return successors.size();
  const size_t count = successors.size() / words;
  outlines_.resize(count);
  kept_.clear();
  last_distance_ = 0;
  uint64_t seen = 0;  // A bit for some of each outline so far. Most successors are like no other.
  for (size_t index = 0; index < count; ++index) {
    const uint64_t* successor = &successors[index * words];
    outlines_[index] = outline_of(lasting_, successor);
    const uint64_t bit = uint64_t{1} << (outlines_[index] * 0x9e3779b97f4a7c15 >> 58U);
    if ((std::exchange(seen, seen | bit) & bit) == 0 || !table_.thread_bits.differ_in(state, successor) ||
        !is_subsumed(successors.data(), index))
      kept_.push_back(index);
  }
  if (kept_.size() == count) return successors.size();
  for (size_t place = 0; place < kept_.size(); ++place) {
    if (kept_[place] != place)
      std::copy_n(&successors[kept_[place] * words], words, &successors[place * words]);
  }
  return kept_.size() * words;
}

// An earlier one that is left out itself is subsumed by one that stays. The histories of a time-out form a
// grid, in which each is subsumed by the one a row before. So the distance of the last success is tried
// first.
inline bool SubsumedSteps::is_subsumed(const uint64_t* first, size_t index) {
  size_t followed = 0;
  const uint64_t* own = first + index * stepper_.words;
  const auto is_subsumed_by = [&](size_t back) {
    if (outlines_[index - back] != outlines_[index]) return false;
    const uint64_t* other = own - back * stepper_.words;
    if (std::equal(own, own + stepper_.words, other)) return true;
    if (lasting_.differ_in(other, own) || !has_no_less_under_way(other, own)) return false;
    ++followed;
    return leads_to(other, own);
  };
  const size_t likely = last_distance_;
  if (likely != 0 && is_subsumed_by(likely)) return true;
  for (size_t back = 1; back <= std::min(index, kMostSiblingsSeen) && followed < kMostSiblingsFollowed;
       ++back) {
    if (back != likely && is_subsumed_by(back)) {
      last_distance_ = back;
      return true;
    }
  }
  return false;
}

bool SubsumedSteps::has_no_less_under_way(const uint64_t* from, const uint64_t* to) const {
  const auto in_buffer = [&](uint32_t thread) {
    const Queue& stores = table_.layout.threads[thread].stores;
    return stores.read_size(from) >= stores.read_size(to);
  };
  const auto in_direction = [&](EndId end) {
    const DirectionLayout& direction = table_.layout.directions[end];
    return direction.items.read_size(from) >= direction.items.read_size(to) &&
           unaccepted_items(direction, from) >= unaccepted_items(direction, to) &&
           (direction.accepted.read(from) <= direction.accepted.read(to) ||
            table_.plan.directions[end].eager);
  };
  return std::ranges::all_of(table_.storers, in_buffer) &&
         std::ranges::all_of(table_.used_ends, in_direction);
}

// Gives false unless the step is taken, and moves no thread.
bool SubsumedSteps::take(uint32_t action) {
  stepper_.count_calls(2);
  unseen_.scan(reached_);
  if (!has_action(unseen_.candidates, action)) return false;
  uint64_t* next = scratch_.data() + (reached_ == scratch_.data() ? stepper_.words : 0);
  const uint64_t* before = std::exchange(reached_, next);
  return unseen_.take_keeping(action, 0, before, next) == kTaken &&
         !table_.thread_bits.differ_in(before, next);
}

bool SubsumedSteps::leads_to(const uint64_t* from, const uint64_t* to) {
  unseen_.kernel = stepper_.kernel;
  reached_ = from;
  for (const uint32_t thread : table_.storers) {
    const Queue& stores = table_.layout.threads[thread].stores;
    while (stores.read_size(reached_) > stores.read_size(to)) {
      if (!take(table_.threads[thread].commit.first)) return false;
    }
  }
  for (const EndId end : table_.used_ends) {
    const DirectionLayout& direction = table_.layout.directions[end];
    const auto has_more = [&] { return direction.items.read_size(reached_) > direction.items.read_size(to); };
    while (has_more() || unaccepted_items(direction, reached_) > unaccepted_items(direction, to)) {
      const bool places = has_more() && direction.placing.read(reached_) != 0;
      if (!take(table_.directions[end][places ? ActionKind::kPlace : ActionKind::kAccept].first))
        return false;
    }
  }
  if (reached_ == from) return false;
  uint64_t* last = scratch_.data() + (reached_ - scratch_.data());
  return unseen_.forget(last) == kTaken && std::equal(to, to + stepper_.words, last);
}

}  // namespace ringcheck::compiler
