#include "compiler/stubborn/relevance.h"

#include <algorithm>

namespace ringcheck::compiler {
namespace {

constexpr Guards kSeenByCalls = of(Condition::kCompletion, Condition::kNotice, Condition::kInError);

uint64_t bit_of_pair(EndId end) { return uint64_t{1} << end / 2 % 64; }

}  // namespace

Relevance::Relevance(const Snapshot& snapshot)
    : now_(snapshot),
      regions_(snapshot.program.words + 1),
      matters_(snapshot.threads.size()),
      loaded_(matters_.size()) {
  const Program& program = now_.program;
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      for (const auto& [word, words] :
           {std::pair(at.word, 1U), {at.post.remote, at.post.words}, {at.post.local, at.post.words}}) {
        if (word.array != kNone) {
          const Span span = span_of(program, word, words);
          regions_[span.first] = regions_[span.last + 1] = 1;
        }
      }
    }
  }
  Mask region = 1;
  for (Mask& starts : regions_) {
    starts = region = std::rotl(region, static_cast<int>(starts));
  }
  for (const Thread& thread : program.threads) {
    Footprint& footprint = footprints_.emplace_back();
    for (const Instruction& at : thread.code) {
      footprint.loads |= reads_word(at.code) ? regions_of(at.word, 1) : 0;
      footprint.stores |= writes_word(at.code) ? regions_of(at.word, 1) : 0;
      footprint.delivers = footprint.delivers || is_on_stream(at.code);
      for (size_t index = 0; is_on_end(at.code) && index < at.pick.ids.size(); ++index) {
        add_call(at, at.pick.ids[index], footprint);
      }
    }
  }
}

Relevance::Mask Relevance::regions_of(const WordRef& word, uint32_t words) const {
  Mask mask = 0;
  if (word.array != kNone) {
    const Span span = span_of(now_.program, word, words);
    std::for_each(&regions_[span.first], &regions_[span.last + 1], [&](Mask region) { mask |= region; });
  }
  return mask;
}

void Relevance::add_call(const Instruction& at, EndId end, Footprint& footprint) const {
  const auto found = std::ranges::find(footprint.ends, end, &EndUse::end);
  EndUse& use = found != footprint.ends.end() ? *found : footprint.ends.emplace_back(EndUse{end});
  use.closes = use.closes || fails_end(at.code);
  if (at.code != Code::kPost) {
    footprint.pairs |= kInstructions[at.code].needs() != 0 ? bit_of_pair(end) : 0;
    return;
  }
  const Verb verb = at.post.verb;
  const Mask remote = regions_of(at.post.remote, at.post.words);
  use.posts = true;
  (has_source(verb) ? use.sources : use.results) |= regions_of(at.post.local, at.post.words);
  (replies(verb) ? use.served : use.targets) |= remote;
  use.updated |= is_atomic(verb) ? remote : 0;
}

// Also notes the words from which the thread's requests take values that matter.
bool Relevance::is_seen(uint32_t thread, const Watches& watches, std::span<const Guards> possible) {
  const Footprint& footprint = footprints_[thread];
  const bool commits = (now_.threads[thread].commit & frozen_) == 0;
  bool seen = loaded_[thread] != 0 || (commits && (footprint.stores & written_) != 0) ||
              (footprint.delivers && watches.watches_streams()) ||
              (!commits && watches.watches_buffer(thread));
  for (const EndUse& use : footprint.ends) {
    const Guards can = (use.posts && commits ? possible[use.end] : 0) |
                       (use.closes && !now_.directions[use.end].error ? of(Condition::kInError) : 0);
    const auto where = [&](auto step, Mask regions) { return (can & of(step)) != 0 ? regions : 0; };
    const Mask targets = where(StepKind::kPlace, use.targets) & written_;
    const Mask results =
        (where(StepKind::kAcknowledge, use.results) | where(StepKind::kExecute, use.updated)) & written_;
    written_ |= (targets != 0 ? use.sources : 0) | (results != 0 ? use.served : 0);
    seen = seen || (targets | results) != 0 ||
           ((where(StepKind::kFetch, use.sources) | where(StepKind::kSample, use.served)) & read_) != 0 ||
           watches.watches_calls(use.end) || (watches.watched_on(use.end) & can) != 0 ||
           (watches.watched_on(peer_of(use.end)) & can & of(Condition::kNotice, Condition::kInError)) != 0 ||
           ((pairs_ & bit_of_pair(use.end)) != 0 && (can & kSeenByCalls) != 0);
  }
  return seen;
}

void Relevance::find(const Watches& watches, Actors frozen, std::span<const Guards> possible) {
  frozen_ = frozen;
  written_ = read_ = pairs_ = 0;
  std::ranges::fill(loaded_, 0);
  watches.for_each_word([&](uint32_t address, const auto& matters_if_read_by) {
    written_ |= regions_[address];
    read_ |= matters_if_read_by(kNone) ? regions_[address] : 0;
    for (uint32_t thread = 0; thread < footprints_.size(); ++thread) {
      loaded_[thread] |= (footprints_[thread].loads & regions_[address]) != 0 && matters_if_read_by(thread)
                             ? regions_[address]
                             : 0;
    }
  });
  std::ranges::fill(matters_, 0);
  for (bool again = true; again;) {
    const std::pair before(written_, pairs_);
    for (const auto& [from, to] : copies_) {
      written_ |= (written_ & to) != 0 ? from : 0;
    }
    for (uint32_t thread = 0; thread < footprints_.size(); ++thread) {
      if ((now_.threads[thread].step & frozen) == 0 && is_seen(thread, watches, possible)) {
        matters_[thread] = 1;
        written_ |= footprints_[thread].loads;
        pairs_ |= footprints_[thread].pairs;
      }
    }
    again = before != std::pair(written_, pairs_);
  }
}

}  // namespace ringcheck::compiler
