#include "shard/shard.h"

#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

#include "base/memory_limit.h"
#include "shard/encoding/record_stream.h"
#include "shard/shard_impl.h"

namespace ringcheck {

using shard::Partition;
using shard::Source;

namespace {

constexpr size_t kStatesPerBatch = 256;
constexpr size_t kWordsPerBatch = 16 << 10;
constexpr size_t kWordsPerLoan = 256 << 10;
// A call of expand() stops sooner if its states prove much dearer than usual.
constexpr uint64_t kWorkPerState = 1024;
constexpr uint64_t kWorkPerSuccessorWord = 8;
constexpr double kNearlyFull = 0.9;
constexpr uint32_t kMostRefusals = 6;  // Of memory, for one batch.

void keep_least(LevelSummary& summary, const StateFinding& finding) {
  if (!summary.least_finding || finding < *summary.least_finding) summary.least_finding = finding;
}

void add_points(std::span<const uint8_t> flags, std::vector<uint8_t>& reached) {
  reached.resize(flags.size());
  std::ranges::transform(flags, reached, reached.begin(),
                         [](uint8_t flag, uint8_t known) { return (flag | known) != 0 ? kReached : 0; });
}

}  // namespace

double collision_probability(uint64_t states) {
  const auto count = static_cast<double>(states);
  // The walks that judge a state look up fingerprints of 128 bits, among at most 2^17 that they remember.
  // This allows for 2^24 look-ups a state, which would take a second, and counts them as so many pairs of
  // states.
  constexpr double kPairsOfWalks = 1 << (24 + 17 + kFingerprintBits - 128);
  return std::min(1.0, std::ldexp(std::max(0.0, count - 1) * (count / 2 + kPairsOfWalks), -kFingerprintBits));
}

std::strong_ordering StateFinding::operator<=>(const StateFinding& other) const {
  if ((step == 0) != (other.step == 0)) return step <=> other.step;
  return std::tie(state, kind, step) <=> std::tie(other.state, other.kind, other.step);
}

Shard::Impl::Impl(std::shared_ptr<const Model> model, const PartitionLayout& layout,
                  const ShardOptions& options)
    : model(std::move(model)), expander(this->model->expander()), partitions(*this->model, layout, options) {}

std::span<uint64_t> Shard::Impl::read_frontier(std::span<uint64_t> room) {
  const size_t stride = partitions.state_words();
  const std::span<Partition* const> all = partitions.all();
  size_t filled = 0;
  while (filled < room.size()) {
    const size_t words = opened_ == 0 ? 0 : reader_.read(room.subspan(filled)).size();
    if (words > 0) {
      all[opened_ - 1]->expanded += words / stride;
      filled += words;
    } else if (opened_ < all.size()) {
      reader_.open(all[opened_++]->frontier);
    } else {
      break;
    }
  }
  return room.first(filled);
}

// False if no state is left.
bool Shard::Impl::gather_batch(size_t max_states) {
  const size_t stride = partitions.state_words();
  const uint64_t kept = kept_states > level.expanded.count ? *kept_states - level.expanded.count : UINT64_MAX;
  const size_t most = std::min({max_states, singly ? 1 : kStatesPerBatch,
                                std::max<size_t>(kWordsPerBatch / stride, 1), unexpanded, kept});
  batch_room_.resize(std::max(batch_room_.size(), most * stride));
  batch_ = read_frontier(std::span(batch_room_).first(most * stride));
  if (batch_.empty()) {
    batch_ = std::span(batch_room_).first(std::min(most * stride, borrowed.size()));
    std::ranges::copy(std::span(borrowed).last(batch_.size()), batch_.begin());
    borrowed.resize(borrowed.size() - batch_.size());
  }
  return !batch_.empty();
}

void Shard::Impl::expand_frontier(size_t max_states) {
  const uint64_t first = unexpanded;
  for (uint64_t work = 0;
       unexpanded > 0 && first - unexpanded < max_states && work / kWorkPerState < max_states;) {
    if (batch_state_ == BatchState::kRefused && partitions.make_room()) return;
    check_own_work(batch_state_ != BatchState::kNone || gather_batch(max_states), shard::kChangedState);
    level_started = true;
    const std::optional<Expansion> expansion = expand_batch();
    if (!expansion) return;
    take_expansion(*expansion);
    work += expansion->work + kWorkPerSuccessorWord * expansion->records.size();
    unexpanded -= expansion->unfinished ? 0 : batch_.size() / partitions.state_words();
    check_frontier();
  }
}

void Shard::Impl::check_frontier() const {
  if (unexpanded > 0) return;
  Tally filed;
  for (const Partition* partition : partitions.all()) filed += partition->frontier.tally();
  check_own_work(level.expanded + lent == filed, shard::kChangedState);
}

// An error in the variant ends the job, so the state that met it must be one that was filed.
void Shard::Impl::check_before_giving_up() {
  do {
    level.expanded += partitions.fingerprinter().tally(batch_);
    unexpanded -= batch_.size() / partitions.state_words();
  } while (unexpanded > 0 && gather_batch(SIZE_MAX));
  unexpanded = 0;
  check_frontier();
}

// A step can take seconds to pass a limit, and every state may have one. In whatever order n states come,
// only about ln(n) have a lesser hash than all before them.
uint64_t Shard::Impl::batch_rank() const {
  return singly ? XXH3_64bits(batch_.data(), partitions.state_words() * sizeof(uint64_t)) : 0;
}

// A search for `stuck` can need much memory for a moment. If it is refused, states go to disk and the batch
// begins again, which repeats some successors and loses none.
std::optional<Expansion> Shard::Impl::expand_batch() {
  const bool only_checks = level.given_up && batch_rank() >= level.given_up->rank;
  try {
    const Refusable refusable;
    const Expansion expansion = batch_state_ == BatchState::kUnfinished ? expander->resume()
                                : only_checks                           ? expander->check_states(batch_)
                                                                        : expander->expand(batch_);
    batch_state_ = expansion.unfinished ? BatchState::kUnfinished : BatchState::kNone;
    refusals_ = expansion.unfinished ? refusals_ : 0;
    return expansion;
  } catch (const std::bad_alloc&) {
    if (!partitions.file.exists() || ++refusals_ == kMostRefusals) throw;
  } catch (const InputError& error) {
    if (only_checks) {
      check_before_giving_up();
      throw;
    }
    level.given_up = {batch_rank(), error.what()};
    ++level.alarms;
  }
  batch_state_ = BatchState::kRefused;
  return std::nullopt;
}

void Shard::Impl::count_frontier() {
  frontier_states = 0;
  for (const Partition* partition : partitions.all()) frontier_states += partition->frontier.tally().count;
  unexpanded = frontier_states;
}

void Shard::Impl::take_expansion(const Expansion& expansion) {
  const size_t stride = partitions.state_words();
  const bool keeps = level.expanded.count < kept_states;
  if (!expansion.unfinished) level.expanded += partitions.fingerprinter().tally(batch_);
  level.transitions += expansion.records.size() / stride;
  level.work += expansion.work;
  level.alarms += !expansion.findings.empty() || expander->suspect() ? 1 : 0;
  if (!expansion.unfinished) add_points(expander->coverage(), reached);
  StateFinding candidate;
  for (const Finding& finding : expansion.findings) {
    const auto state = batch_.subspan(finding.record * stride, stride);
    candidate.state.assign(state.begin(), state.end());
    candidate.kind = finding.kind;
    candidate.step = finding.step;
    keep_least(level, candidate);
  }
  check_own_work(kept_states ? partitions.claim(expansion.records, keeps)
                             : partitions.absorb(expansion.records, Source::kHere),
                 "a successor has less progress than its level");
  check_own_work(sum_of(expansion.records) == expansion.sum, "a successor changed in memory");
}

void Shard::Impl::ensure_level_done() const {
  ensure(unexpanded == 0, "a level was closed before its frontier was expanded");
  ensure(partitions.outbox.empty(), "a level was closed with records unsent");
  ensure(partitions.all_answered(), "a level was closed with claims unanswered");
  ensure(partitions.settled(), "a level was closed before it was settled");
  ensure(!partitions.out_of_memory, "a level was closed after it ran out of memory");
}

void Shard::Impl::start_level() {
  partitions.start_level(frontier_states);
  level_started = false;
  unexpanded = frontier_states;
  borrowed = {};
  lent = {};
  kept_states.reset();
  level = {};
  opened_ = 0;
  batch_state_ = BatchState::kNone;
  refusals_ = 0;
}

Shard::Shard(std::shared_ptr<const Model> model, const PartitionLayout& layout, const ShardOptions& options)
    : impl_(std::make_unique<Impl>(std::move(model), layout, options)) {}

Shard::~Shard() = default;

void Shard::set_routes(std::span<const Route> routes) {
  impl_->ensure_between_levels();
  impl_->partitions.set_routes(routes);
  impl_->count_frontier();
  impl_->start_level();
}

void Shard::seed() { seed(impl_->model->initial_state()); }

void Shard::seed(std::span<const uint64_t> records) {
  impl_->level_started = true;
  impl_->partitions.absorb(records, Source::kSeed);  // Only its owner takes it.
}

void Shard::expand(size_t max_states) { impl_->expand_frontier(std::max<size_t>(max_states, 1)); }

uint64_t Shard::unexpanded() const { return impl_->unexpanded; }

// A shard without partitions has nowhere to file states, and so goes on sending them.
void Shard::send_claims(uint64_t kept_states) {
  impl_->ensure_between_levels();
  if (impl_->partitions.all().empty()) return;
  impl_->kept_states = kept_states;
  impl_->partitions.claims.start_level(impl_->frontier_states);
}

std::optional<uint32_t> Shard::take_claims(Route from, std::string_view claims, bool may_forward) {
  impl_->level_started = true;
  return impl_->partitions.take_claims(from, claims, may_forward ? Source::kFeeder : Source::kLastHop);
}

std::optional<std::string> Shard::next_answer(Route to) { return impl_->partitions.next_answer(to); }
bool Shard::take_answer(Route from, std::string_view answer) {
  return impl_->partitions.take_answer(from, answer);
}

std::string Shard::lend(size_t max_states) {
  const size_t stride = impl_->partitions.state_words();
  std::vector<uint64_t> room(std::min(max_states, kWordsPerLoan / stride) * stride);
  const std::span<const uint64_t> records = impl_->read_frontier(room);
  shard::RecordWriter writer(stride);
  for (size_t at = 0; at < records.size(); at += stride) writer.add(&records[at]);
  impl_->level_started = true;
  impl_->unexpanded -= writer.records();
  impl_->lent += tally_of(records);
  impl_->check_frontier();
  return std::string(writer.bytes());
}

bool Shard::borrow(std::string_view bytes) {
  const size_t stride = impl_->partitions.state_words();
  impl_->level_started = true;
  return shard::RecordReader(bytes, stride).read([&](std::span<const uint64_t> records) {
    impl_->borrowed.insert(impl_->borrowed.end(), records.begin(), records.end());
    impl_->unexpanded += records.size() / stride;
    impl_->lent -= tally_of(records);
    return true;
  });
}

std::optional<uint32_t> Shard::receive(std::string_view bytes, bool may_forward) {
  shard::Partitions& partitions = impl_->partitions;
  const size_t stride = partitions.state_words();
  impl_->level_started = true;
  uint32_t count = 0;
  const bool taken = shard::RecordReader(bytes, stride).read([&](std::span<const uint64_t> records) {
    count += records.size() / stride;
    return partitions.absorb(records, may_forward ? Source::kFeeder : Source::kLastHop);
  });
  return taken ? std::optional(count) : std::nullopt;
}

std::optional<Batch> Shard::next_batch() { return impl_->partitions.outbox.next_batch(); }

void Shard::flush(Route to) { impl_->partitions.outbox.flush(to); }

bool Shard::settle() { return impl_->partitions.settle(); }
bool Shard::make_room() { return impl_->partitions.make_room(); }
bool Shard::near_overflow() const { return disk_bytes() > 0 || impl_->partitions.arena.fill() > kNearlyFull; }
bool Shard::out_of_memory() const { return impl_->partitions.out_of_memory; }

LevelSummary Shard::summary() const {
  ensure(!out_of_memory(), "a level that ran out of memory has no summary");
  LevelSummary summary = impl_->level;
  summary.probes = impl_->partitions.probes();
  summary.in_transit = impl_->partitions.in_transit();
  for (const Partition* partition : impl_->partitions.all()) {
    if (partition->found.tally().count == 0) continue;
    summary.found += partition->found.tally();
    summary.min_progress = std::min<uint64_t>(summary.min_progress, partition->found.min_progress());
  }
  return summary;
}

void Shard::expand_again_singly() {
  impl_->ensure_level_done();
  impl_->singly = true;
  impl_->start_level();
}

void Shard::advance() {
  impl_->ensure_level_done();
  impl_->partitions.advance();
  impl_->count_frontier();
  impl_->singly = false;
  impl_->start_level();
}

bool Shard::abandon_level(size_t states) {
  if (impl_->partitions.erase_found(states)) return true;
  impl_->partitions.outbox.clear();
  impl_->partitions.out_of_memory = false;
  impl_->start_level();
  return false;
}

void Shard::retire(uint64_t min_progress) {
  impl_->ensure_between_levels();
  impl_->partitions.retire(shard::capped_progress(min_progress));
}

uint64_t Shard::retired_below() const { return impl_->partitions.retired_below(); }

Tally Shard::tally(uint32_t partition) const {
  const shard::VisitedSet& visited = impl_->partitions.at(partition).visited;
  return visited.live() + visited.retired();
}

bool Shard::audit(uint32_t partition, Cursor& at, Tally& total) const {
  const shard::VisitedSet& visited = impl_->partitions.at(partition).visited;
  if (at == Cursor{}) total += visited.retired();
  return visited.visit_piece(at, [&](shard::Progress progress, std::span<const shard::Fingerprint> some) {
    for (const shard::Fingerprint fingerprint : some) total += fingerprint.tally(progress);
  });
}

Tally Shard::tally_of(std::span<const uint64_t> records) const {
  return impl_->partitions.fingerprinter().tally(records);
}

Tally Shard::frontier_tally(uint32_t partition) const {
  return impl_->partitions.at(partition).frontier.tally();
}

Tally Shard::retired_tally(uint32_t partition) const {
  return impl_->partitions.at(partition).visited.retired();
}

uint64_t Shard::frontier_bytes(uint32_t partition) const {
  return impl_->partitions.at(partition).frontier.bytes();
}

size_t Shard::memory_bytes() const { return impl_->partitions.arena.used_bytes(); }

uint64_t Shard::disk_bytes() const { return impl_->partitions.file.used_bytes(); }

size_t Shard::memory_bytes(uint32_t partition) const {
  const Partition& here = impl_->partitions.at(partition);
  return here.visited.bytes() + here.frontier.bytes() + here.found.bytes();
}

size_t Shard::fixed_bytes(uint32_t partition) const {
  return impl_->partitions.at(partition).visited.fixed_bytes();
}

void Shard::set_memory_budget(size_t bytes) { impl_->partitions.arena.set_budget(bytes); }

void Shard::be_frugal() { impl_->partitions.arena.is_frugal = true; }

Expander& Shard::expander() { return *impl_->expander; }

std::vector<uint8_t> Shard::coverage() const {
  std::vector<uint8_t> reached = impl_->reached;
  add_points(impl_->expander->coverage(), reached);
  return reached;
}

}  // namespace ringcheck
