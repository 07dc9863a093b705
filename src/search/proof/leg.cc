#include "search/proof/leg.h"

#include <algorithm>
#include <tuple>

namespace ringcheck::search {
namespace {

constexpr uint64_t kMostStatesForShortest = 1'000;
constexpr uint64_t kMostStatesOfLeg = 3'000;
constexpr size_t kMostWordsOfLeg = 1 << 20;
constexpr size_t kMostSuccessorsOfState = 64;

}  // namespace

// The greatest goes first.
auto Leg::order() const {
  return [is_random = is_random_](const Node& node) {
    return std::tuple(node.faults, node.delivers, is_random ? node.depth : ~node.depth, node.rank);
  };
}

void Leg::begin(const States& start, const BitField& stream, bool is_random) {
  steps_.check(start.records, start.tally);
  stream_ = stream;
  delivered_ = read_field(stream, start.records.data());
  is_random_ = is_random;
  expanded_ = 0;
  records_.clear();
  seen_.clear();
  met_.clear();
  end_.reset();
  meet(start.records, 0);
  queue_met();
}

void Leg::meet(std::span<const uint64_t> state, uint64_t depth) {
  if (met_.size() == kMostSuccessorsOfState || records_.size() >= kMostWordsOfLeg) return;
  const Tally tally = steps_.fingerprinter.tally(state);
  if (!seen_.insert(tally.digest).second) return;
  met_.push_back({steps_.faults_of(state.data()), read_field(stream_, state.data()) > delivered_, depth,
                  dice_(), records_.size(), tally});
  records_.insert(records_.end(), state.begin(), state.end());
}

void Leg::queue_met() {
  for (const Node& node : met_) {
    waiting_.push_back(node);
    std::ranges::push_heap(waiting_, {}, order());
  }
  met_.clear();
}

void Leg::advance() {
  const Node node = waiting_.front();
  if (!steps_.is_midway()) batch_.assign(state_of(node).begin(), state_of(node).end());
  steps_.check(batch_, node.tally);
  if (node.delivers) {
    end_ = {batch_, node.tally};
    length_ = node.depth;
    return abandon();
  }
  const std::span<const uint64_t> successors = steps_.successors_of(batch_);
  for (size_t at = 0; at < successors.size(); at += steps_.words)
    meet(successors.subspan(at, steps_.words), node.depth + 1);
  steps_.check_successors();
  steps_.check(batch_, node.tally);
  if (steps_.is_midway()) return;

  std::ranges::pop_heap(waiting_, {}, order());
  waiting_.pop_back();
  queue_met();
  if (++expanded_ == kMostStatesOfLeg) return abandon();
  if (is_random_ || (expanded_ < kMostStatesForShortest && records_.size() < kMostWordsOfLeg / 4)) return;
  is_random_ = true;
  std::ranges::make_heap(waiting_, {}, order());
}

}  // namespace ringcheck::search
